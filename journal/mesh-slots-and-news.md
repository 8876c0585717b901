# Running slots, and what rides beside the messages

The figures are single runs, made as in mesh-forwarding.md.

**Appointments are in the radio's repeating table,** like windows. The other way is one `open_window` for each. That wakes a receiver for every slot, and a host that is 1 ms late misses slots that follow each other. With the table it wakes only when a channel changes.

**The channel search.** Both ends of an appointment begin in it, so they need not take up a plan at the same time. The prototype's sender names the search's next channel, which frees a receiver whose acknowledgements are lost. But then two ends that meet move on at once: with three of four channels jammed, 44% of readings were on time. Now they stay where they meet, and the receiver is led along in one round of four: over 99%.

**Asking for a neighbour's clock.**

| where the answer goes | why not |
|---|---|
| at once, on the same channel | The host may be 1 ms late, so the asker must listen for 3 ms. Its own windows end that, and the answer lands in somebody's slot |
| in the acknowledgement | It is loaded beforehand, so every hop would cost about 1 ms more |
| **in the same slot, one cycle later** | chosen. The air is planned for that link, and the window is the usual 0.4 ms |

One of the asker's own windows can hide the answer in every cycle, and on `skid` some relays had no clock for 5 s. Such slots are now avoided, and after two unanswered questions a node asks in its appointment.

**Long acknowledgements** carry the news, and take 0.5 ms more. At first a radio gave one whenever it was not busy, which was 70% of the frames in `skid`'s command windows. Giving one every half second raised their success from 0.745 to 0.783, and the share from 0.63 to 0.77. None at all gave 0.793.

**Frames that are damaged after their acknowledgement.** The old mesh's receiver asks for the frame again. Here the sender is not listening, so the receiver says in its news that it is losing frames, and senders repeat each message in spare room. With 15% damaged, 84 to 92% of messages arrived before, and at least 93% now. A rate over 5 s was too slow a test for a relay with three frames a second; a share of frames works at any pace.

**Estimates.** Each window learns its own success. After a long outage all had learnt the worst, the first to succeed was preferred for good, and a valve with a 10 ms period lost over a fifth of its commands. Failures of a broken link now teach nothing, and a shunned window is slowly forgiven.
A link was first reported as poor at half its tries. A relay that lost half its acknowledgements was then planned round, though it was the only way, and 59% arrived. At 30% it is left alone, and over 95% do.

**Parcels at a full gateway.** Commands took every clear window, and a parcel always booked the next clear one. On `works` with two radios, 1,014 of 1,451 parcels in 5 s ran out of time and went back to contend, which took about 3,000 transmissions across the appointments.
Now one that has waited five cycles goes before a command that has time, and a frame takes all that wait for its link. From a cold start, with everything over the air, appointments and windows to gateways went from 74% to 84% success, and the share from 0.19 to 0.40. A change to the controller's ledger came between the two runs.
With its plan and grants handed over, the same site had 96% and 0.72, so grants at a full gateway still cost much.
