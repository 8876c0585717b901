# Priority 2 is marked while priority 3 keeps the same relay

Open. Found in the figures of Marrowind's `unit-alarm`, and traced by a model.

**Cause.** Behind an appointment, lateness counts a tenth, since it mostly comes of fades. So shedding begins at 20% late, and the controller marks at 5%.

**Tried, and undone.** A second level took lateness in full, and stopped at the foot of the late messages' priority. It shed sound flows in the fades after a failover: of those in `crash-in-alarm`, 80% held from 5 s to 20 s, and 89% without it.
In one `alarm` of `works` 2, it took priority 3 from 0.995 to 0.914, and priority 2 from 0.966 to 0.960.
