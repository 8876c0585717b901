# The journal

Each file here records one design decision: the problem, the options with their numbers, and what failed.
An entry describes the code of its time. [The manual](../docs/README.md) describes today's.
The folder [bugs](bugs/) has one file for each bug that was worked on, whether it is fixed or open.

To see why the system has its shape, read these five first: [a schedule instead of contention](mesh-scheduler.md), [forwarding by a bound](mesh-forwarding.md),
[the rules that admit and mark](status-core.md), [two disks for each reading](two-disks.md) and [the fault swarm](fault-swarm.md).

## The mesh

- **Its place in the program:** later scoreboards, on [draw 42](scoreboard-on-draw-42.md) and [draw 43](scoreboard-on-draw-43.md), and [that of 0.4.0](scoreboard-of-0.4.0.md), and [that after the cuts in upkeep](scoreboard-after-upkeep.md); [where the main job's time goes](where-the-time-goes.md), [after 0.4.0](where-the-time-goes-after-0.4.0.md), also [live](where-the-time-goes-live.md); [its goals and rooflines](main-job-rooflines.md); [two meshes side by side](mesh-seam.md); [deleting the old one](deleting-the-old-mesh.md); [in real processes](mesh-live.md); [its scores](mesh-scoreboard.md); its check from outside, [first](check-planned-mesh.md) and [again](check-planned-mesh-again.md); [what faults leave behind](mesh-after-faults.md); [one way back for a stranded device](mesh-way-back.md); [why flows are slow to return](mesh-slow-returns.md); [flows that carried nothing](mesh-stuck-flows.md); [how near recovery is to its limits](mesh-recovery-rooflines.md)
- **Hard starts:** [a distant crowd](mesh-crowds.md); [devices that get power late](mesh-false-starts.md)
- **Time and links:** [network time](mesh-network-time.md); [the survey](mesh-survey-and-parcels.md), and [its errors](mesh-noise-and-links.md); [links that change](mesh-following-links.md); [one record of their health](mesh-link-health.md)
- **Plans:** [the scheduler](mesh-scheduler.md); [who plans](mesh-managing-plans.md); [changing plans](mesh-changing-plans.md); [delivering them sooner](mesh-plan-delivery.md); [standby plans](mesh-standby-plans.md); [dead relays](mesh-dead-relays.md); [gateways that return](mesh-gateways-that-return.md); [deaf and flapping gateways](mesh-trusting-gateways.md); [reaching relays](mesh-reaching-relays.md); [the survey on disk](mesh-stored-survey.md); [the plan on disk](mesh-stored-plans.md); [power dips](mesh-power-dips.md); [late gateways](mesh-late-gateways.md); [annexing a cell](mesh-annexing-a-cell.md)
- **Carrying messages:** [forwarding by a bound](mesh-forwarding.md); [retries and rescues](mesh-retries.md); [planning for loss](mesh-plans-for-loss.md); [even loss, probes and full hops](mesh-even-loss.md); [damaged frames](mesh-damaged-frames.md); [small, harsh plants](mesh-small-plants.md); [screening many rules at once](mesh-screening-rules.md); [deadlines across a hop](mesh-deadlines-across-a-hop.md); [running slots](mesh-slots-and-news.md); [bits on the last hop](mesh-last-hop-bits.md); [a full gateway's cycle](mesh-first-ring.md); [upkeep](mesh-upkeep.md); [heartbeats](mesh-heartbeats.md); [one radio a gateway](mesh-one-radio.md); [polls](mesh-polls.md); [the layout of a frame](frame-layout.md)
- **Commands and overload:** [commands](mesh-commands.md); [their windows](mesh-command-windows.md); [their routes](mesh-command-routes.md); [their receipts](receipts-that-were-lost.md), and [bare ones](bare-receipts.md); [unseen sites](mesh-unseen-sites.md); [planning for overload](mesh-planning-for-overload.md); [shedding](mesh-shedding.md); [why full hops carry little](mesh-full-hops.md); [lesser flows](mesh-lesser-commands.md); [marked valves on a narrow band](rationing-the-band.md); [backing off](mesh-window-backoff.md); [which rules mark](mesh-marks.md); [lending idle appointments](idle-appointments.md)

## Promises and marks

- **The rules that admit and mark:** [a lease and three rules](status-core.md); [the rules in full, with proofs](status-proofs.md); [the allowance for `relapsing`](allowance.md); [marking within 2 s](warnings.md); [a slow sensor's proof of its path](path-proofs.md); [a valve's way down, and its escrow](downlink-lease.md); [the rules of 0.1.0](status-rules.md); [states that stay late](states-that-stay-late.md)
- **Budgets across restarts:** [by majority](budgets-by-majority.md); [confirmed once synced](checkpoints-synced.md); [fetched once](checkpoints-once.md); [at ten plants](ten-plants.md); [judged by store id](custody-by-store-id.md); [assumed misses given back](assumed-misses.md); [observers' budgets](observers-budgets.md)
- **Who has a valve:** [a majority grants it](valve-ownership.md), which replaced [rounds and ranks](fencing.md) and [bids](bids.md); [where a fence is kept](fences-with-the-boot-count.md); [a trial of it](handover-trial.md); [where a valve stands](valve-state.md)
- **A mark's reason:** [cause and blame](blame.md)

## Gateways and disks

- **Storing a reading:** [two disks](two-disks.md); [repair](repair-and-doubt.md); [damaged and full disks](bad-and-full-disks.md); [packed segments](packed-segments.md); [backups](backups.md); [what may be deleted or claimed](trusting-a-disk.md); [rows' ages and reserved room](ages-and-reserves.md); [one account of size](size-account.md); [SQLite's mapped index](mapped-index.md); [carried commands](carried-commands.md)
- **History:** [store ids](store-ids.md); [when a new disk counts](enrolment.md); [witnesses of a rollback](witnesses.md); [controllers that fall silent](silent-controllers.md); [one sync for three batches](shared-syncs.md); [its speed for many flows](history-of-many-flows.md), and [exporting and following it](history-export.md); [how a payload keeps its units](labelled-payloads.md); [valves' fail-safe actions and readings' quality](fail-safe-reports.md), and [why a flow does](kept-units.md); [columns that nothing reads](ignored-columns.md); [gaps and cursors](history-gaps-and-cursors.md)
- **Changing the lists:** [while the plant runs](live-changes.md); [reported watchdogs](reported-watchdogs.md); [telling them apart](telling-lists-apart.md); [lists and revocations by majority](lists-by-majority.md); [one set of rules](one-set-of-rules.md); [rival lists](rival-lists.md); [what `provision` holds back](holding-back.md)
- **Rights:** [roles and the audit trail](roles-and-audit.md); [a trial of those, backups and OPC UA](control-room-trial.md)
- **Keys and counters:** [the state folder](keys-and-state.md); [retiring keys and authorities](retiring-keys-and-authorities.md); [closing holes on the air](attacks-on-the-air.md); [revocations that a gateway cannot know of](revoking-without-a-witness.md); [boot counters that go back](lost-boot-counters.md); [serials and secrecy](serials-and-secrecy.md); [end-to-end tags in full](end-to-end-tags.md); [drills, and a command's target](drills-and-targets.md)
- **Processes and links:** [clocks, sockets and threads](live-cluster.md); [silent and slow peers](silent-peers.md); [restarts that overlap](restarts-that-overlap.md); [a restart with many readers](restart-with-many-readers.md); [keeping a gateway's turns short](bounded-turns.md); [what its clients cost](cost-of-a-client.md); [one controller behind many gateways](controller-speed.md)
- **Upgrades:** [from 779c9f2a, and where old data is read](upgrading-from-779c9f2a.md)
- **Without a stop:** [tagged fields](tagged-wire.md); [renewing certificates](renewing-certificates.md); [renewing keys](renewing-keys.md); [adding and removing gateways](changing-gateways.md); [changing the channels](changing-channels.md)

## The radio model and the tools

- **The radio:** [receive windows and RSSI](receive-windows.md); [repeating windows](repeating-windows.md); [the messages between host and radio](radio-protocol.md); [links from a trace](measured-links.md); [two kinds of k7 row](k7-traces.md)
- **The simulator:** [clock, disks and memory](simulator.md); [a fast air](air-speed.md); [its speed, and the wait for `plan`](simulator-speed.md); [areas in one air, and where to split](one-air.md); [the closing report](closing-report.md)
- **A complex:** [joining its areas](joining-areas.md); [its benchmark in real processes](complex-benchmark.md), and [on real machines](complex-on-real-machines.md)
- **For users:** [reading their files](reading-users-files.md); [`plan`](planning.md); [the page](page.md); [what the page may claim](page-keeps-to-what-it-knows.md); [Modbus and MQTT](bridges.md); [Modbus maps](modbus-maps.md); [the bridges' defaults](bridge-defaults.md); [OPC UA](opc-ua.md); [Sparkplug B](sparkplug.md); [a quick `send`](quick-send.md); [showing links](showing-links.md); [notices](notices.md); [offering a rate](rate-offers.md); [typed instruments](instruments.md); [the rest of a record](record-format.md); [writes through bridges](writes-through-bridges.md)
- **What it is measured against:** [the baselines](baselines.md); [the first version](first-version.md); [the standards](conformance.md)
- **Figures of earlier releases:** [what the fixes since 0.3.0 cost](scoreboard-after-the-fixes.md); [routers and sites](figures.md); [time and memory](benchmarks.md); [closed loops](closed-loops.md)

## Testing

- **Methods:** [the time of builds and tests](build-and-test-time.md); [the fault swarm](fault-swarm.md) and [its rules](swarm-rules.md); [judging history's warnings](warning-oracle.md); [the check from outside](outside-check.md) and [its rules](outside-check-rules.md), also [for the hop key](outside-check-and-the-hop-key.md); [what closing the wrong answers cost](cost-of-the-wrong-answers.md)
- **Checks:** [testers after 0.4.0, and their leads](testers-after-0.4.0.md), and [in the speed work](testers-of-the-speed-work.md); [at 0.4.0](check-at-0.4.0.md); [trials of the last changes before 0.4.0](trials-before-0.4.0.md); [after rights and areas](check-after-rights-and-areas.md); [at 0.3.0](check-at-0.3.0.md); [after it, with the open leads](checks-after-0.3.0.md); [after store ids](check-after-store-ids.md); [after bids and refunds](check-after-last-fixes.md); [after the fixes to 0.3.0](check-after-the-fixes.md); [each fault of 0.2.0 and its test](faults-by-cause.md); [earlier leads](old-leads.md)
- **Reviews:** [changed fault tests](review-of-changed-tests.md), and those since 779c9f2a, in a [second](changed-tests-second-reading.md) and a [third reading](eased-tests-third-reading.md); [arguments that no design could fix a bug](checked-limits.md); [strict tests and checkers](strict-tests.md); [gates on seeds](seed-gates.md); [small tests for the bugs of large plants](small-tests-of-large-bugs.md); [the promises that were weakened](weakened-promises.md); [the planned link layer](review-of-the-planned-link-layer.md); [changed tests after 0.4.0](changed-tests-after-0.4.0.md); [the gate of herding](herding-gate.md)

## The mesh of 0.2.0, since removed

- **Sharing the air:** [the backbone](backbone.md); [the earlier choice of contention](contention-or-schedule.md); [the two compared](contention-as-a-rival.md); [a gateway's time](gateway-time.md); [uneven sites](necks.md); [what limits capacity](capacity.md)
- **Forwarding:** [which bound](bounds.md); [bounds from distributions](setbacks.md); [commands](commands.md); [commands beside the backbone](commands-beside-a-backbone.md)
- **Frames and overhead:** [filling frames](filling-frames.md); [merged tags](merged-tags.md); [control air](overhead.md); [proofs of life, reports and receipts](upkeep.md)
- **Overload:** [admission by capacity](admission.md); [the earlier shedding by price](shedding.md); [prices or credits](prices-or-credits.md); [when a shed flow returns](shed-flows.md); [grants](grants.md)
- **Failures:** [finding a new gateway](rerooting.md); [planned ways out](ways-out.md); [meshes that did not heal](collapse.md); [noise that begins later](late-noise.md)
