# The faults of 0.2.0, each with its fix and its test

The known losses and wrong answers of 0.2.0 were traced to four causes, and mended by cause: [store ids](store-ids.md), [majorities](lists-by-majority.md), [facts before guesses](blame.md) and [assumed misses](assumed-misses.md).
Mending by cause makes it easy to lose sight of a case, so each was looked up again in the tests. This list shows that each has a test. It does not show again that the test fails without its fix.

## Known at the release

| fault | now | test |
|---|---|---|
| A row twice, after a restart across a clock step | fixed | `UsedSerials.AreNotSeenInOneReadingThatIsHeardAgain*` |
| The outside check's false `wrong_cause` and `undecided` | fixed | `outside/test_marks.py` |
| `provision` without the gateways | fixed | `test_no_number_or_key_is_given_out_on_the_word_of_one_gateway`, `ChangedLists.AFlowIsHeardOnlyUnderItsOwnName` |
| A backup restored during the upgrade | fixed | `UpgradedPlant.GivesNoFlowTheNumberOfOneThatOnlyTheStoresRemember` |
| A deleted fence | fixed | `BootCounterFile.KeepsAFenceThoughEveryOtherFileIsDeleted` |
| All machines new | fixed; a limit with folders from before the first start | `EveryGateway.OnANewMachineIsReportedThough*`, `EveryGateway.Limit*` |
| Another plant's old store | a limit for a store of 0.1.0 that is in place at the upgrade, since nothing in it names its plant | `DiskOwners.*` |
| Renames invent losses (three cases) | fixed | `Renamings.BackToAFormerName*`, `ReturningName.IsNoLoss*`, `Relisted.InItsFirstLife*` |
| A reboot widens a loss | fixed | `RebootBesideADeadGateway.LeavesNoLossAfterALaterCrash` |
| A power cut leaves doubt | fixed | `PowerCut.OfTwoGateways*` |
| A restart adds a reading | fixed in our sensors; a limit in others | `Sensor.KeepsItsMinPeriodAcrossARestart`, `TwoAtOnce.Limit*` |
| A checkpoint lost before its sync | fixed | `Custody.ACheckpointThatIsConfirmedOutlastsAPowerCutInThatInstant` |
| New machines refill budgets | fixed | `Custody.AMajorityOfNewMachinesIsNoNewPlant` |
| An old period refunded | fixed | `OlderPeriod.*`, `AssumedMisses.OfAnOlderPeriod*` |
| Overcharged budgets (three cases) | fixed | `Bursts.ACalmFlowIsVouchedFor*`, `GridSensor.NorIfItsSecondReading*`, `CalmAcrossRestarts.PlannedExitsBetweenReadings*` |
| Wrong blame | fixed; a limit behind a repeater | `Blame.AGatewayIsTheCauseOnlyWhile*`, `Observers.TheRepeaterOf*`, `Observers.Limit*` |
| Two controllers take one valve | fixed | `Bids.*` |
| A backup turns a returned gateway away | [fixed](bugs/restored-gateway-does-not-link.md) | `test_a_gateways_backup_links_to_one_that_has_come_back` |
| A revoked client is served | fixed | `MissedRevocation.*` |
| Held frames; unseen loss of a fast flow; a revoked device relays | **open** with the default router | for the planned mesh, `HopGuards.*` and `PlannedMesh.ARevokedRelay*` |

## Found after it

| fault | now | test |
|---|---|---|
| An orderly restart refuses a slow flow | fixed; the upgrade needs a faster flow beside it | `GasDetector.*`, `Upgrade.*`, `live/test_controller_restart.py` |
| The same after an outage of all gateways, and for valves | fixed. The misses of `root-blinks` are real | `cases/test_assumed_misses.py` |
| A sensor stays `budget_spent` with 8 to 10 misses | its kind is fixed; that live run can't be repeated | `SensorEstimates.*`, and the swarm's `not_readmitted` |
| `plan --fix` adds nothing | fixed | `test_a_plant_is_not_enough_while_one_slow_flow_is_refused` |
| Its offer makes the plant worse | fixed | `Confirming.*`, `test_taking_the_offers_admits_those_flows*` |
| `expired_at_gateway` counts sound readings | fixed | `Drops.AReadingThatIsStoredWhileNoClientListensIsNone` |
| `--without A B` | fixed | `cli/test_list_options.py` |
| `apply` overlooks `channels` | fixed | `test_a_setting_that_needs_a_restart_is_named*` |
| `apply` at 60 gateways; the flood of checkpoints | fixed | `test_apply_waits_for_gateways_that_are_slow*`, `Directory.EachGatewayFetchesAChangeOnce`, `CheckpointTraffic.*` |
| `send` says "unknown" as a plant starts | no fault found: 0 of 156 on four cores, and 15 of 60 at D = 60 ms on one, each while the flow was `pending` | none |
| The page: routes in its first minute | fixed, by saying that they are not known | `Load.TheMessagesOfADeviceThatHasNotStatedItsRoute*` |
| The page: an alarm for the first controller | fixed | `LivePast.TheFirstControllerRaisesNoAlarm` |
| The page: a past that changes with loops and terms | fixed | `LivePast.AFlowsMarksStayWithTheLoop*`, `LivePast.AnEarlierMomentHasTheListsOfItsTime` |
| The page: an outage dated from its own start | fixed | `LivePast.TroubleFromBeforeThePage*` |
| The page: a removed valve closes its loop | fixed | `LivePast.ARemovedFlowKeepsItsOutage*` |
| The page: scrolling on a tablet | fixed | `test_a_finger_that_scrolls_from_the_timeline*` |
| The page: choices lost at `apply`, and its header's counts | fixed | `test_a_change_of_the_lists_keeps_the_choices_and_the_past` |
| The page: Headroom's order | fixed | `test_the_page_and_the_metrics_show_the_plans_headroom*` |
| The page: links | fixed | `test_a_link_taken_at_now*`, `test_a_link_scrolls_to_its_flow` |
| A silent first address hides the second | fixed; **open** for [a broker that accepts and is mute](bugs/mqtt-mute-address-hides-broker.md) | `Tcp.OneAttemptGetsPastASilentAddress`, `test_a_silent_first_address*` |
| A slow reader is cut off | fixed | `Tcp.APeerThatStopsReadingKeepsItsLinkAndLosesNothing` |
| The first MQTT connection blocks | fixed | `test_it_soon_says_that_a_host_is_silent` |
| History warns after the only gateway that ran is replaced | open | `Stores.KnownIssueReplacingTheOnlyGatewayThatHasRunIsALoss` |
