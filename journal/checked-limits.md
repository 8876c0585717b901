# Arguments that no design could fix a bug

A bug becomes a limit only once a reader who did not write the argument has failed to refute it. The reader here is a model that wrote none of the code.
Its designs are on paper: none was built or measured. A design that costs availability, air or a new format still refutes an argument, which then shows only a price.
Each bug whose argument fails stays in the README's known issues.

## Arguments that hold

| case | what was tried against it |
|---|---|
| [A sensor over its rate, or one that keeps restarting, overdraws its window while unheard](bugs/K11a-over-rate-unheard.md) | A reading counts once it is offered, so refusing it at the device changes nothing. A larger reserve covers a second restart, but no reserve covers every number |
| [A trial of 8 s, and no third mark in a minute](bugs/second-mark-waits-30s.md) | Probes see nothing in a clean spell. Either aim can be had, but not both |
| [A forged acknowledgement costs a message with no time for a repeat](attacks-on-the-air.md#acknowledgements) | Blind copies can be jammed by the same radio |
| [The loop of a flow that 0.3.0 removed](bugs/loop-omits-flow-removed-earlier.md) | Old files of devices or backups might name it, but need not exist. History says that it can't tell |
| [Every gateway has another plant's store of 0.1.0](witnesses.md#what-is-left) | Serials above the devices' boot counts would expose some such stores, but not those of a younger plant |
| [Only lost disks saw their clocks be wrong](witnesses.md#what-is-left) | To warn at every date is never silent, but is a needless warning after every other loss. No design gives both |
| [A returning copy takes back only part of a loss](bugs/loss-stays-after-copy-returns.md) | A gateway that ran throughout can't tell the original's stop from a partition. A note from the original would be in the copy either way |
| [A valve that lost its flash can't know of a takeover beyond a partition](fencing.md#the-valve-alone-puts-controllers-in-order) | To the earlier controller, that looks like a dead gateway. It takes the valve again and tells its application, as a new controller could. So the valve does obey it again |
| A valve must refuse a command of another meaning | Converting needs known units, and the valve's program may have its own built in |
| [A q above 0.999, and a gateway's return, break no promise](states-that-stay-late.md#argued-to-break-no-promise) | Both follow from the promises' words. Both could still be fixed |

## Arguments that fail

| case | a design | what still holds |
|---|---|---|
| [Respelling a valve's units stops it](labelled-payloads.md#costs) | The operator says that the edit is a respelling, and `Fillings` joins the two as it joins a blank and its filling. Or the valve gets its file first, and the row follows on its report. That this is new work is a reason to put it off | The two strings alone can't tell: `mbar` and `Mbar` differ, and `bar` and `Bar` don't |
| [`admitted` is retained for up to 2 s](bugs/known-k16-stale-good-after-broker-stall.md) | Never retain it. Let the retained mark run out, or replace it with a short-lived status that parses and promises nothing | A late subscriber then briefly sees an old mark, or no state |
| [A stalled broker passes on old `good` readings](bugs/known-k16-stale-good-after-broker-stall.md) | QoS 2, which that file's own table shows to pass on none after a long stall of mosquitto | A stall after the broker's last check, or a broker that passes messages on at the first packet |
| [A reading from just before `close` is dropped](bugs/close-drops-promised-readings.md) | Mark the flow at the call, and close it one band later. A reading within the band is then neither promised nor forbidden | A closing that takes no time |
| [One miss keeps a sensor with q = 0.999 out](bugs/K22-one-real-miss-keeps-a-detector-out.md) | A lease shorter than `min_period_ms` risks one reading. The argument's second reading comes sooner than that, which the fault model rules out | The first miss, and applications that do send at once as they restart |
| [A slow valve is readmitted on a link that is still weak](states-that-stay-late.md) | Probes | A link that really is clean during the lull |
| [A heartbeat that waits at a relay makes its device silent](states-that-stay-late.md) | Room that is reserved for admitted flows' heartbeats | Heartbeats that a lossy link delays |
| [Loss inside a relay is marked late](states-that-stay-late.md) | Probes, or counts of what enters and leaves the relay | Loss that strikes only the flow's own messages, and that no count sees |
| [A blackout passes for a cold start](bugs/pending-long-after-a-blackout.md) | Refuse 9 s after opening in both cases | Refusals that soon end, at each cold start |
| [Another sender's acknowledgement costs a message](attacks-on-the-air.md#acknowledgements) | Senders that can share a slot get sequence numbers that differ | Forged ones, above |
| [A relay with the hop key makes messages late](attacks-on-the-air.md#the-age-of-proofs-and-commands) | Charge a round trip, as that file says, or seal a step of time into readings | No design is cheaper than the round trip and exact |
| [A revoked commander lasts across a partition](revoking-without-a-witness.md) | The lease, which was tried and worked | No design also serves sound commanders there |
| [Gateways that are all restored serve a revoked client](revoking-without-a-witness.md) | They know that they are copies, and can wait for the operator | The same, if the state folder went back too |
| [Two hasty renames spend every budget](custody-by-store-id.md) | The two histories have the same gateways' disks, but not the same devices. Each could note the last controller that promised its flow | Devices that went back too |
| [Replacing the only gateway that has run is a loss](witnesses.md#what-is-left) | Devices as witnesses, likewise | The same |
| [An unmet store is lost in silence, or warned of needlessly](bugs/unmet-store-leaves-silently.md) | A new store takes rows only once a majority has it on record | The loss of that whole majority |
| [A death at the end of a removal warns needlessly](bugs/disk-lost-after-removal-taints-history.md) | A leaver stops taking rows, and says so, before it goes off the lists | |
| [Equal readings merge if a step explains their dates](bugs/reading-twice-after-clock-step.md) | Seal the device's random life into each reading, and store it in the row | |
| A [drill](bugs/backup-drill-taints-the-real-plant.md) or [rehearsal](bugs/older-folder-forgets-revocation.md) looks like a plant that moved and went back | The operator says which it is as the copy starts | A copy that is started without saying |

The other rows of the fault model were not argued anew, and were not checked here.

## Since then

These designs have been built: `admitted` is never retained, restored gateways wait, a new store is enrolled, a leaver is released, and drills are declared. Devices as witnesses and the shorter lease were built and undone.

Another model read the later arguments. Two hold: nothing can tell when every disk of every kind goes back, and a drill has to be declared. Three fail:

| case | a design |
|---|---|
| A sensor whose period and D exceed 2 s is marked late | Probes |
| A cut-off controller's power cut loses its last marks | Sync a note beforehand |
| A new plant with half of its gateways is never ready | The operator's word |

## From 1f756eb5 to 53178ee2

The reader is again a model that wrote none of this, and its designs are on paper.

| case | verdict | why |
|---|---|---|
| [Only the operator can say that a founder never ran](bugs/second-provision-spends-budgets.md) | Fails | Its own table has a design: a plant begins only once all its gateways have met. Then one disk that has met nobody proves that nothing was confirmed. The price is that a new plant waits for its last gateway. The argument holds if any majority may found the plant, and only gateways' disks and the state folder are asked. So `--never-ran` is a fair choice, and the bug stays open |
| [A cut-off controller that is killed during a slow write loses its marks](bugs/slow-client-disk-delays-mark.md) | Fails | Shared memory outlives a kill, and waits for no disk. It holds for a power cut while the disk stalls |
| [No design catches a short stall of the broker](bugs/known-k16-stale-good-after-broker-stall.md) | Holds | The bridge can't change what it has sent, and MQTT's expiry is in whole seconds. Longer stalls can still be caught, as that file says |
| [The first Modbus write to a slow flash](bugs/modbus-first-write-lost-on-a-slow-flash.md) | Not claimed, and would fail | No design moves the valve within D if the fence's sync begins with the write and outlasts D. But the server could send an opening, and answer with an exception until the valve has reported, so that no accepted write is lost |
| [Equal readings](bugs/reading-twice-after-clock-step.md), and [a move under 0.3.0](bugs/rehearsal-renews-the-real-plant.md) | Not claimed | Each file names a design that would do, and its price |

## Details that the manual leaves out

These are the rarest limits of the fault model in full. A **witness** is a gateway, or a client with the right to command that runs on or keeps its folder, that saw the later state.

| limit | reason |
|---|---|
| Synced writes must last, and backups must be restored as copies. Disks that are rolled back in place with no witness can silently lack rows, refill a budget and serve a revoked client | They look like disks that were switched off. So does any backup of 0.1.0 |
| With no witness, a gateway that starts from its first folder founds a new plant if every disk that has run is gone | No remaining gateway's disk shows that they ran |
| A first gateway that never ran counts as a lost disk once it has a later folder, unless `provision --never-ran` names it. That can spend every budget, and make history warn | It may have run out of the others' reach |
| Another plant's store of 0.1.0 is adopted if it is in place at the upgrade, and no peer has one of this plant's | It names no plant |
| History's dates are as right as most gateways' clocks. If no witness saw those be wrong, a loss is not reported at the dates that its rows bore | There is no other source of the time |
| A transmitter that is replaced without its `.boot` file has one row for two equal readings, if a step of the clocks could explain their dates | Its serial numbers repeat |
