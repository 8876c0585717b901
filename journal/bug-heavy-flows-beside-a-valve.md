# Heavy flows beside a valve of priority 2

Found by a model, on the drawn plants of `cases.test_lesser_flows` and on variants of those that failed.

**Readings of priority 3.** One sensor of 64 bytes every 20 ms took the valve under 0.99 on 6 seeds of 20, and to 0.02 on one.
A relay of commands kept readings to 38% of its time only if they ranked three below, and otherwise to 75%. Priority 3 now gets 38% beside any higher command. One seed of 20 is under 0.99.

**Heavy valves on trial.** Three of 64 bytes every 10 ms, at the valve's own priority, took it to under 0.66 on 10 seeds of 10. A sensor that heavy had to prove itself in spare room, and a valve did not.
It now must, unless it is its gateway's neighbour. One seed of 10 is under 0.99. The cost is that such a valve is never admitted behind a relay while any other flow is admitted. At f5a17a5 one had a share of 0.15 to 0.57 there, and took the other flow down to between 0.73 and 1.

**Open: many lighter flows on trial.** Ten sensors of 64 bytes every 20 ms, each under the limit for a trial, take flows of their own priority under 0.99 on 7 seeds of 10.
A trial is served like a promise, and a relay can't tell the two apart: all eight kinds of message are taken. I did not rank trials a priority lower. Every flow is on trial at a cold start or after an outage, and a ration on those would fail them all.
The cure is a mark for trials on the air, and a place for them at the foot of their priority's band. It was not built.

**Tests.** `test_heavy_readings_of_the_next_priority_down`, `test_heavy_valves_on_trial_at_the_same_priority`, and `test_known_issue_many_sensors_on_trial_at_the_same_priority`, which is expected to fail.
