# The check from outside, after the fixes to 0.3.0

A checker who is a model, and wrote none of the code, read the records of new seeds at 237a8ac8. No seed was run twice, and no rule was changed.
In twenty runs, none of 1.5 million acknowledged messages was lost, none of 3.5 million hand-overs was late, repeated, altered or out of order, and no window was overdrawn.
Eleven runs broke a rule: seven through one known issue, and four through faults of the checker.

## Every run

Up to seven plants ran at a time, each on three to five cores. Tests and small plants ran beside the first seven (the second check's odd seeds, 9605 and 9608), and nothing beside the rest.
A sleeping process woke 22 ms late at the most. * is two radios a gateway.

| check | seeds | result | whose fault |
|---|---|---|---|
| `tools/check_promises.py` | 9601, 9608, 9609 | kept | |
| | 9602*, 9603*, 9604, 9605, 9606*, 9607*, 9610* | `stalled` | the product's, and known |
| the second check | 9501, 9502*, 9506*, 9508, 9509, 9510* | held | |
| | 9503* | `L5_one_in_charge` | the checker's |
| | 9504 | `silent` | the checker's |
| | 9505 | `L5_one_in_charge`, `S14_wrong_grant` | the checker's |
| | 9507* | `G12_working` | the checker's |

Then `marrowind-1000` ran `crash-in-alarm` live, alone on the machine: a gateway loses its power and its disk in the alarm. The report and the audit found every promise kept.
The promised share was 0.957, 0.966 for valves, and 13 of 16 loops held. Five sensors delivered almost nothing (0.4%), and four flows were still refused at the end. That was not traced.

## What each break was

- **`stalled`.** Each time, one gateway was away just after all had lost power, and no reading had yet come since then. [Known issues](../docs/known-issues.md#flows-that-the-mesh-fails) has it: "nothing is carried until the mesh has formed again".
  It says 8 to 9 s. Here the first reading came 5.0 to 11.3 s after the power, and after 9 s in six runs of ten, mostly with another fault meanwhile.
- **`silent`.** A sensor at 1 Hz missed its first, third and fourth readings after a gateway's death. The second came 0.9993 s after the first, so the judge put both in one second, and saw three bad seconds.
  The manual's rule needs three misses running. The flow was marked 0.43 s after its second miss, and 2.43 s after its first.
- **`L5_one_in_charge`.** Nobody had the valves for 0.58 and 0.54 s after a controller's `finish`, where the manual allows 1 s. The judge dates a controller's end by its last line, which came 0.5 and 0.8 s after `finish` began.
- **`S14_wrong_grant`.** A sensor held `admitted` while both recorded controllers refused it. The Modbus server is a third, and a sensor is told the best word. All 1,096 reads of its registers said `good`.
- **`G12_working`.** A controller's application got no first state for four gateways. It subscribes after `connect` and never calls `gateways()`, so it saw only changes, and one gateway had none until it was killed at the end. That was reported in 0.8 s.

## What broke no rule

- **Heavy loss can be marked after more than 2 s.** In 9502, a gateway was cut off from its peers while five devices restarted. Six flows at 20 Hz lost 32 to 65% over the next 2 s, and were marked 2.2 to 6.3 s after their first miss.
  The slowest lost 11 readings running and then about 13%, though the manual says that five misses close together fail the test. In 9507, three flows that lost 27 to 33% took 2.4 to 3.3 s.
  The host was on time in 9502. The likely cause is by design, though the manual omits it: `MissTest` never fails on one run of misses, and `Flow` restarts it while gateways fail over.
  Whether "19 times in 20" holds under such faults is not settled. It is now [a known issue](bugs/run-of-misses-is-marked-late.md).
- **Valves stay marked on idle cores too.** 85 s after some 37 faults, only 31 of the second check's 70 valves were promised, and 13 of 35 in the runs with nothing beside them.
  The other 39 read `budget_spent`, and had missed nothing for 40 s.
  Of them, 36 had 10 to 20 promised misses in their last 2,000 commands, of 20 allowed. Three had 0 to 6; the one that was traced had really missed 15, just before that window.
  So the misses are mostly real, and idle cores, which Known issues advises, are no cure.
- Some sensors read `budget_spent` with under 13 promised misses in their window. Of three that were traced, one had assumed misses, and two had missed while a controller was paused, or at the other controller.
- In 9505 and 9510, 6 and 11 MQTT readings said `good` when about 4 s old. The broker had been paused, which is a known issue.

## What no rule tried

[outside-check-rules.md](outside-check-rules.md) gives each promise's rule. These have none in either check:

- **Syncs.** A kill drops no unsynced write. Nor were two disks lost together, or clocks stepped.
- **The main job's size:** 2,400 sensors, 180 valves and six gateways, or 300 nodes that favour one parent. Both checks use the pilot, and the largest run had 994 flows and one fault.
- That a quarter's loss is marked within 2 s, 19 times in 20; the lengths of trials; the stated bound's accuracy; a cause, other than an outage's.
- Forwarding only where the bound fits, priorities in an overload, and the figures in the README.
- Retention, upgrades, renewing keys, adding gateways, changing channels, attacks on the air, typed values, Python, `plan` and the page.
