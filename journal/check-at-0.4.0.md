# The check from outside, at 0.4.0

A checker who is a model, and wrote none of the product, listed its promises and held clients' records against them while nodes failed under load.
The repeat after the last fixes ran at b77f09b6, with six new seeds of each of two checks. One fix of valves' terms followed, so two more seeds of each ran at 2923aba2.

**All sixteen kept every promise that they check.** In the twelve, none of 2.3 million hand-overs was late, repeated, altered or out of order. No acknowledged message was lost, and no window was overdrawn.
The complex's runs lost and repeated nothing either, but a follower of history printed up to 7 of about 6,600 commands without their issuer. The manual now says so.

## The checks

| | runs | faults |
|---|---|---|
| **P** | `tools/check_promises.py plants/pilot RECORD --seed N` | [as its rules say](outside-check-rules.md). It now has a limited reader, and a backup that it restores |
| **L** | a second check, which shares no code with P and is not in this repository. It runs the pilot with every pressure sensor at 20 readings a second, and five gateways for an odd seed | 27 to 42 that overlap: kills, pauses, lost and full disks, partitions, lag, `apply`, `restart`, a bad air |
| **H** | `tools/check_handovers.py RECORD --each 15 --plants 3` | two valves' controller is killed, frozen, stopped or ousted |
| **C** | a script, [described below](#the-complex), which is not kept | an area, gateways, disks, devices and control rooms fail, and at last every machine |

## The promises, and what checks each

| promise | stated in | checked by |
|---|---|---|
| Of any 2,000 messages, at most (1 - q) x 2,000 promised ones miss, across takeovers too | the requirements | P, L, C: `window`. P, L: `overpromised`. P: `relapsing` |
| Nothing is handed over late, twice, altered or out of order, and no receipt is false | the requirements | P, L, C |
| A flow without a path is refused, or marked within 2 s | the requirements | P, L: `silent`, `unnoticed`, `undecided`. C: `unnoticed` |
| An acknowledged message is on two disks, and outlives crashes and one lost disk at a time | the requirements | P, L: the disks while all gateways are down. P, L, C: history at the end |
| Marks follow the states, last 2 s, give a reason, and end when the path is back | [promises](../docs/promises.md) | P, L |
| A flow that loses a quarter is marked within 2 s, 19 times in 20 | promises | counted in L's records, [below](#what-broke-no-rule) |
| A command has one result. A watchdog fires at its time, and never sooner | [library](../docs/library.md) | P, L |
| A standby has the valves within 1 s, a planned handover costs one command at most, and no valve goes back to an earlier controller | library | H. P, L, C: the first and last |
| A standby goes on from the last confirmed command, and needs only `--command` | library, [security](../docs/security.md) | H, C |
| History is whole or says that it may not be. It invents nothing, and has commands' issuers and changes of status | [gateways](../docs/gateways.md) | P, L. C: but for status |
| History has each fail-safe action | gateways | H, C |
| Readings go on while one gateway is away | gateways | P, L |
| `apply` puts a change in force, tells clients within 3 s, and ends a replaced key | [operations](../docs/operations.md) | P |
| A follower that resumes by `--after` or `--append` loses and repeats no row | operations | C |
| A backup of a running plant has every acknowledged row, and marks no flow | operations | P: the rows. C: both |
| A restored plant carries flows, refuses them until their budgets are known, warns of the gap, and keeps a later revocation | operations | C |
| `--only`, `--until`, `--revoke`, and a lack of `--command` or `--take-over` hold, and the audit trail shows it | security | P: for readers. C: all |
| A lost area marks nothing in another, a loop across two outlives the third, and an export beside an alarm marks nothing | [complex](../docs/complex.md) | C |
| Modbus and MQTT give only values that were sent, with a true quality and age. A write arrives once at most | [integration](../docs/integration.md) | P, L |

### What nothing here checked

Most of these have tests of their own, but none with recorded clients under these faults.

- **The required size:** 2,400 sensors, 8 hops, 500 sensors in alarm, 300 nodes on one parent. The largest plant here had 70 flows. Nor were the README's figures checked.
- **Syncs and clocks.** A kill drops no unsynced write. No clock was stepped, and no two disks were lost together, but for the restore. So the last fix, for terms after every disk is lost, ran but was not aimed at.
- Forwarding only where the bound fits, priorities in an overload, `over_rate`, the stated bound's accuracy, and the lengths of trials.
- OPC UA, Sparkplug, a Modbus map of one's own, `--write-from`, `send --hold`, `watch --metrics`, the page, `punctual.Device`, and `ComplexClient` in C++.
- `split`, areas that share an air, a running plant that joins a complex, SIGUSR1's handover of a cell, and that `restart` costs no loop.
- `--configure`, a client that ignores its own certificate, renewals, attacks on the air, adding gateways, changing channels, typed values, retention and the upgrade.
- The warning about fail-safe actions that a restarted valve forgot.

## The repeat

Three plants ran at a time, on four cores each, or two on six, while other work filled the rest of the host. No seed ran twice. * is two radios a gateway.

| commit | P's seed | broken | the alarm's promised share, at each controller | L's seed | broken | promised share | valves promised at the end, of 7 |
|---|---|---|---|---|---|---|---|
| b77f09b6 | 62101 | none | 0.57, 0.50 | 62151* | none | 0.64 | 2 |
| | 62102* | none | 0.57, 0.50 | 62152 | none | 0.68 | 1 |
| | 62103 | none | 0.54, 0.49 | 62153 | none | 0.80 | 4 |
| | 62104*, full disk | none | 0.62, 0.57 | 62154* | none | 0.48 | 0 |
| | 62105, full disk | none | 0.53, 0.50 | 62155*, mixed terms | none | 0.53 | 4 |
| | 62106* | none | 0.52, 0.55 | 62156, mixed terms | none | 0.61 | 5 |
| 2923aba2 | 62107 | none | 0.55, 0.53 | 62157* | none | 0.56 | 2 |
| | 62108* | none | 0.46, 0.46 | 62158 | none | 0.52 | 0 |

H broke no rule in 75 handovers at each commit. A valve went at most 0.92 s without a command. P's slowest takeover took 0.66 s.

| commit | C's seed | broken | readings, which each follower had once | resumptions | exports: whole, or short with a warning | commands on the cross loop while an area was lost |
|---|---|---|---|---|---|---|
| b77f09b6 | 11 | 3 commands followed without an issuer | 74,275 | 32 | 20, 2 | 158 of 158 confirmed |
| | 12* | 3 such | 75,092 | 32 | 23, 3 | 159 of 159 |
| 2923aba2 | 13 | 7 such | 74,925 | 33 | 23, 2 | 158 of 158 |

Each of those commands was sent within 0.3 s of the failure of its controller, or of two or more of its gateways. The follower printed the valve's receipt, and a later export has the controller's row with the issuer.

## The complex

Three areas have three gateways, ten sensors and three valves each, with the same bare names. From 20 s to 150 s every sensor sends 20 readings a second. The devices are `outside_client`, which writes down what it sends and obeys.
A primary and a standby use `connect_complex`, take every reading, and command four valves ten times a second. One loop has its sensor in the north and its valve in the south. The standby has only `--command`.

| when | what happens |
|---|---|
| 32 to 48 s | the east is killed or frozen, with its air and devices. Nothing else fails before 55 s, so no other flow may be marked |
| 55 to 130 s | in each area one gateway is killed, paused, restarted or emptied, or two gateways or two sensors are killed. The room in charge is killed, frozen, stopped or ousted by `send --take-over` |
| throughout | one follower runs on, and two are ended every few seconds and resumed, by `--after` and by `--append`. All readings are exported every few seconds. Three clients ask `send` for what their credentials forbid |
| 85 s, 105 s | a reader with `--only` is revoked, and the `--until` of a commander with `--only` passes. Both go on asking |
| four times | the complex is backed up. Each backup's stores must have all that was acknowledged before it began |
| 162 s | every process is killed, and the plants' files and state folders are deleted. A backup is restored, for an odd seed one from before the revocation. The plant, a room and both resuming followers run again |

Five falsifications of one record were each caught: a row less in a follower, in an export and in the restored history, a row twice, and another loop's reading at a limited client.

## The first pass

| check | commit | seeds | broken | whose fault |
|---|---|---|---|---|
| P | 0c33504d | 62001, 62003*, 62004*, 62011*, 62013, 62014* | none. 62003 was starved, and promised only 0.05 | |
| | | 62005, 62006*, 62008 | `expired`, `backup_status` | the new rules'. `--until` rounds up to a whole second, and `backup` refuses a folder inside the state folder |
| | | 62007*, 62009, 62012 | `backup_status` | the same folder in the first. In the others the backup met an `apply`, and refused as it should |
| | | 62010* | `slow_takeover`, by 0.64 s | the [fault model's](../docs/promises.md#the-fault-model): a controller froze 0.2 s before the gateway of two valves died. The rule is unchanged |
| | 94e78f67 | 62015, 62016*, 62017*, 62018 | none | |
| | e7306057 | 62019, 62020* | none | |
| L | 0c33504d | 62052, 62054, 62056* | none | |
| | | 62051 | `D8_stalled`, `G12_working`, `S14_wrong_grant` | the host's. On two cores, a third of whose time was stolen, the air fell behind and almost nothing was carried |
| | | 62057 | `D8_stalled`, for up to 1.14 s | probably the host's. On three cores, disks in memory took 15 to 33 ms to sync |
| | | 62057 again, on six cores, to trace that | `S14_wrong_grant` | the checker's. Nothing stalled, and the share was 0.67, not 0.23 |
| | | 62053* | `silent` | the checker's. Two readings at 1 Hz fell into one second |
| | | 62055* | `S14_wrong_grant` | the checker's |
| | 94e78f67 | 62058*, 62059* | none | |
| H | 0c33504d | 50 handovers | none | |
| C | 0c33504d | 1 | 6 readings and 3 commands late by the script's clock, a second result, marks in the calm, 10 without an issuer | the host's, with stalls of up to 1.6 s, and the script's, which dated a command before its call. Not traced one by one |
| | | 2 | 2 without an issuer, and one followed as `unknown` that was later confirmed. A backup exited with 0 while an area was dead | the first two are now in the manual. The backup did have that area's rows, so the rule now reads the stores |
| | d8d14b33 | 3* | 2 without an issuer | as above |

The two `S14_wrong_grant` that are the checker's are [a known false alarm](check-after-the-fixes.md#what-each-break-was). The Modbus server had those sensors admitted, and all 602 reads of each said `good`.

## What L needed

Its probe still compiled. With these changes, its own 17 doctored records were all caught.

- `modbus --allow-writes` is given `--high-word-first`.
- Disks are listed by `punctual stored`, since its own reader can't unpack the store's version 5. That rule now trusts the product's reader.
- History is asked without fail-safe rows. Both limits of the watchdog move by the default's new second.
- A register may hold NaN only if it is `stale` and its age is at least three periods + D, or if it says `fail_safe` and the valve's log has a watchdog.
- The probe notes the gateways' first states, which ends the false alarm of `G12_working`.

## What broke no rule

- **A quarter's loss.** L's six records at b77f09b6 have 1,065 cases in which a flow lost a quarter or more in each of three seconds. Nine were marked after more than 2 s, the slowest after 5.1 s.
  Of the 164 with a second of less than half, that is 8, which only just meets 19 in 20. Both controllers count, so most cases come twice.
- **Valves stay marked.** 85 s after the last fault, 18 of L's 56 valves were promised. [The manual's limit](../docs/promises.md#limits) says that half stay marked, and here it was two thirds.
- **Assumed misses.** In those six records, 22 of 92 flows that ended as `budget_spent` had at most 12% of their budget in promised misses. The manual allows such charges. They were not traced.

## After the last fix

A fix of repeated status rows in an export came later, at bdc92e1f. Its author then played one more run of P, with seed 62901 and 101,659 hand-overs. It broke only `slow_takeover`: three valves took 1.7 s.
The controller had frozen 0.32 s before a gateway died, which is the fault model's exception, as in seed 62010. Whether those valves were that gateway's was not checked.
