# Heavy flows beside a valve of priority 2

**Closed.** On the planned mesh, `test_many_sensors_on_trial_at_the_same_priority` passes too. The rest of this page is from before that.

Found by a model, on the drawn plants of `cases.test_lesser_flows` and on variants of those that failed.

**Readings of priority 3.** One sensor of 64 bytes every 20 ms took the valve under 0.99 on 6 seeds of 20, and to 0.02 on one.
A relay of commands kept readings to 38% of its time only if they ranked three below, and otherwise to 75%. Priority 3 now gets 38% beside any higher command. One seed of 20 is under 0.99.

**Heavy valves on trial.** Three of 64 bytes every 10 ms, at the valve's own priority, took it to under 0.66 on 10 seeds of 10. A sensor that heavy had to prove itself in spare room, and a valve did not.
It now must, unless it is its gateway's neighbour. One seed of 10 is under 0.99. The cost is that such a valve is never admitted behind a relay while any other flow is admitted. At f5a17a5 one had a share of 0.15 to 0.57 there, and took the other flow down to between 0.73 and 1.

**Many lighter flows on trial, partly fixed.** Ten sensors of 64 bytes every 20 ms, each under the limit for a trial, took flows of their own priority under 0.99 on 7 seeds of 10.
A trial is served like a promise, and a relay can't tell the two apart: all eight kinds of message are taken.
A sensor that takes over 2% of a radio now ranks its own trial a priority lower, which needs nothing new on the air. On 60 seeds the others' mean share went from 0.78 to 0.92, and the seeds under 0.96 from 27 to 20.
Ranking every trial lower gained no more (0.86 against 0.88 on 20 seeds), and would keep any marked flow out for as long as the next priority down is being shed. Heavy sensors now bear that cost, and their readings rank lower until their grant comes.

**Left.** In the three bad runs that I read, one of the ten had been admitted and was then an equal, and the valve was marked `weak_link` for up to 29 s. In two, its first mark came during the trials.
On 80 drawn plants with added sensors and valves of the same priority, nothing changed (0.84 to 0.85). Trials of priority 3 have no lower place.

**Tests.** `test_heavy_readings_of_the_next_priority_down`, `test_heavy_valves_on_trial_at_the_same_priority`, `HeavyNeighbour.*`, and `test_known_issue_many_sensors_on_trial_at_the_same_priority`, which is expected to fail.
