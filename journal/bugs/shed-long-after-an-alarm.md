# A flow stays shed for minutes after an alarm

**Found** by a model, in a trace of the swarm's seed 136 at 44b9634. A flow of priority 1 stayed shed for 65 s after the last fault, one hop from a gateway where it had had room before.

**Causes.** There were two, and a story that was written for the first showed the second.

1. A shed flow tells no demand. So its node gave back an appointment, and then kept the flow shed because the rest could not carry it.
2. A node counts a flow that it has shed at its last pace, and at half that after a minute. Nothing tells it that an alarm is over. So the memory of one flow at 10 ms filled a relay for minutes, and kept every lower priority out.

**Fix.** While a node sheds for want of capacity, it asks for the appointments that all its flows would need, if its parent is under 72% used. It tells no more demand, so it takes no sibling's share.
A node that sheds, and has used under half its capacity for 15 s, forgets the shed flows. In an overload of many flows a node is fuller than that.

**Test.** `ShedFlows.ReturnOnceAnAlarmIsOver`. Of 40 seeds, it fails on 40 with neither change, on 40 without the booking, on 38 without the forgetting, and on none with both.

**Cost.** A lone flow that never fits is tried again after 15 s, and each try takes room from others until it is shed. The booking alone left Marrowind's alarm with two radios at 0.9981. On `works-100` the mean of three seeds went from 0.964 to 0.963. The forgetting changed nothing in one run of its overload.

**Left.** A node whose parent is over 72% used asks for no more, and one that is over half used forgets nothing. With the booking alone, a flow behind a full relay was still out 30 s after the alarm in 6 of 24 seeds. That plant was the first test, and was not run with both changes.
