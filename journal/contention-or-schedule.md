# Contention or a schedule near gateways

[backbone.md](backbone.md) overturned this choice for wide bands.

**Choice: contention.** No design that a real radio could run beat it by more than the noise between seeds. Slots at the
gateways gained about 5% of capacity, and only with a global clock and a slot table that cost no air.

## Problem

At about 2,600 messages/s a gateway, a third of all tries fail. Of tries to gateways, 17% meet a radio that is locked onto a
hidden rival and 11% end in bit errors, mostly in the same collisions. Of tries to devices, 17% find the receiver away and 9%
locked. Some 40 senders share a gateway's 7 listening radios, with 4 messages in a frame. On paper, a perfect schedule
carries two to three times as much.

## Method

The radio is simulated, with 8 radios a gateway. Three generated plants of 860 devices and 2 gateways (site seeds 1011 to
1013) are each loaded past their limit by a 12 s alarm: A with 280 sensors at 20 messages/s, B with 200, C with 240. B has a
dense cluster behind a narrow neck. Shedding is off (`waste_limit` = 9), so that the figures show raw capacity.

The tables are means over the three plants and seeds 1 to 6, on adec2bf. With 13% less load, contention puts 0.971 on time
in place of 0.925, so **0.01 on time is worth about 3% of capacity**. Differences under 0.01 are noise. Figures in the text
are from earlier commits and one to three seeds, and show only directions.

## What could be gained at most

These rows break the radio's rules on purpose, to find what is worth building. None of their code is in the product.

| what senders get for nothing | commit | on time | A, B, C | valves | tries that succeed: gateways, devices |
|---|---|---|---|---|---|
| nothing: contention | adec2bf | 0.925 | 0.937, 0.902, 0.937 | 0.963 | 64%, 66% |
| an assessment shows whether a gateway's radio is free | 8d18d74 | 0.984 | 0.993, 0.970, 0.989 | 0.987 | 92%, 73% |
| the same for a device's | 8d18d74 | 0.979 | 0.974, 0.983, 0.981 | 0.999 | 68%, 90% |
| both | 8d18d74 | 0.996 | 0.996, 0.996, 0.997 | 1.000 | 93%, 91% |
| no radio locks onto a frame for another | 8d18d74 | 0.952 | 0.959, 0.935, 0.963 | 0.985 | 65%, 72% |
| sectors, from true positions | 8d18d74 | 0.933 | 0.959, 0.899, 0.941 | 0.962 | 73%, 66% |
| slots, from true time and a shared table | 81d45e1 | 0.942 | 0.958, 0.909, 0.959 | 0.982 | 79%, 72% |
| slots, but children don't know their parent's | 81d45e1 | 0.942 | 0.955, 0.912, 0.958 | 0.974 | 80%, 68% |

Collisions do cost a great deal: with "both", A carries 362 sensors at 0.995. But those senders avoid collisions without
waiting and without giving up any path. Every mechanism below pays in one or the other.

**Sectors.** Each gateway radio serves one direction, so that its senders hear each other. Locks fall from 17% to 11%, or to
8% when senders are held strictly to one radio. Strict sectors were no better overall, and worse on C: a sender loses its pick
of seven independent fades, and of whichever radio is idle. Only A gained. Learning sectors without positions, by weighing
each radio's collision rate more heavily, gave 0.9226 against 0.9225 over 24 runs.

**Slots.** Five of the seven radios run a cycle of six 5.1 ms slots. Relays with over 50 messages/s own up to three slots, and
move when one fails twice. Light senders, overflow and urgent messages contend on the other two radios. We tried 4 to 8 slots,
4 to 6 reserved radios, and shorter slots; the best settings gained 0.025 on two seeds. What holds slots back:

- A message waits up to 31 ms for its slot, and those that miss have come four to seven hops and have no time to spare.
  Letting more of them skip the slot made things worse, because two radios can't take them.
- A relay must leave on the dot, even in the middle of a child's frame.
- Senders without a slot may have a good signal only on reserved radios. With one slot a relay and no trespassing, B fell
  to 0.84.
- Most tries are made three or more hops out, where gateway slots change nothing.

A real version would also pay for time sync, for slot maps that busy relays miss, and for the change from quiet to alarm. We
did not build it, nor polling, whose round of 40 relays would take as long as this cycle.

## Designs within the rules

| design | commit | on time | A, B, C | valves | tries that succeed: gateways, devices |
|---|---|---|---|---|---|
| **contention** | adec2bf | 0.925 | 0.937, 0.902, 0.937 | 0.963 | 64%, 66% |
| turns that each node keeps | 69ee51a | 0.920 | 0.926, 0.898, 0.936 | 0.968 | 65%, 68% |
| a request before each long frame to a gateway | 6d04e81 | 0.838 | 0.819, 0.839, 0.857 | 0.927 | 64%, 62% |
| channels chosen by every beacon heard | 4d9913c | 0.930 | 0.945, 0.906, 0.938 | 0.966 | 63%, 68% |
| the third ring may use the gateway's channels | `hops_near_root` = 2 | 0.928 | 0.932, 0.913, 0.939 | 0.968 | 63%, 67% |

**Turns.** A node remembers the moments in a 100 ms cycle at which its frames got through, and shifts a frame by up to 10 ms
to meet one. A relay stays at home when a regular child is due. This needs no shared clock. We expected a schedule to
crystallise, since fast flows are periodic, and far out it does: 92% of tries in a turn succeed, against 69% outside one. In
the first ring it never settles (73% against 65%), because two thirds of the frames there go outside turns and break those of
others. Turns save 6% of frames, and the waiting costs as much. Cycles of 25 and 50 ms, shifts of 3 to 25 ms, and keeping the
parent as well as the moment did no better.

**Requests.** An empty frame asks first, at a power that should spoil nobody else's, and the long frame follows its
acknowledgement. That adds 1.7 ms to every frame, a failed request still takes 1.9 ms, and the 640 µs that a radio must leave
before the long frame is open to every rival. At full power it gave 0.80, only before 6 messages or more 0.88, and to devices
in place of gateways 0.87.

**Channels.** Three quarters of the locks at devices are onto frames for someone else, so a better channel plan looked
promising. Counting neighbours at all matters (0.90 without), but weighing them by signal and nearness to a gateway adds
nothing: the first rings fill all nine channels that the gateway leaves. Moving by measured load was not built. Abolishing such
locks altogether gains only 0.027, and a move could win a fraction of that, while cutting off the relay's children in an alarm.

Giving the third ring the gateway's channels first seemed to gain 0.013, on nine runs. The next nine lost 0.011, and 24 more
gained 0.008 (valves 0.013), nearly all on B. At the lighter load it changes nothing.

**The gateway's radios.** Listening on all eight lost 0.013, because commands then take listeners away. Listening on six lost
0.011. Sending commands only from the spare radio helped readings and cost the valves 0.02 to 0.05.

## Left alone

A measurement of energy in the model is exact, so a host could use one to detect rivals far under the lowest busy threshold
of -95 dBm. No real chip could, and we did not try it.
