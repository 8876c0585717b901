# `plan` gave headroom to gateways and relays in a scenario that they failed

**Found by** a tester, a model, on random small plants.

**Showed.** A gateway with a share of 0.847 at 85 messages/s "failed at 149", with room for 64 more. Five failing relays each had room "or more". `--save` passed the same limits to the page and the metrics.

**Cause.** The search took more load to be always harder. But fewer, faster sensors beside a gateway pass where more, slower ones far from it fail. A gateway's `failed` was then raised to its `carried`,
a failing scenario without an alarm did not count, and the relays' limit was the highest load that passed, whatever failed below it.

**Fix.** One rule for all: the limit is the lowest load that failed in any run, and the highest that passed below it. Relays now leave out the flows that the quiet plant does not admit, as the manual said.
The search between two alarms no longer assumes that the failing one has more sensors.

**What did not work.** Counting every relay's failures. On a sound site of 300 devices with a share of 1.000, one of 114 relays fell short at 2 messages/s, and four at 21 to 46 in an alarm of share 0.998, while others carried 289.
All would have had a limit under 2. A share is from end to end, so a light relay's says little about relays. Only those among the five busiest of some run count, as passes or as failures, and the page shows room for five relays, not ten.
A limit for each relay would be better, but needs a new format of `headroom.toml`.

**A regression of it,** found by the tester of this fix, a model: on a sound plant of 11 sensors, every relay had a limit of 0. A trial alarm overloaded the trunk, and a relay of 8 messages/s behind it "failed" too.
In the trial alarms, a relay's failure behind a busier one now counts only in that one's share. A first try asked that the busier one fail too, and left one seed of six at 0. In the scenario it still does, so that no failing row shows room.

**Cost.** Limits are lower where something fails. With one radio a gateway, that site's relays fell from 440 to 119; with two, and on the pilot's alarm, nothing changed. In the pilot's `faults.toml` they fell from 80 to 2.

**Test.** `tests/planner/test_headroom.py`, on 20 drawn plants. Nine of them fail without the fix. `test_a_light_relay_behind*` shows the regression.
