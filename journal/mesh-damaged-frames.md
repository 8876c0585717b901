# Frames that are damaged and acknowledged

**The problem.** A damaged frame that passes its checksum is acknowledged by the radio, and then fails its tag. The mesh had been tested with one such relay on an idle chain.
With 3% of all frames damaged and 3% lost, twelve [small plants](mesh-small-plants.md) in an alarm had a mean share of **0.32**. Most of the harm was the mesh's own answer:

- Each refused frame made that radio's acknowledgements long for five cycles, so that a sender might learn of a restart. At a busy node they were long nearly always, and ran 0.5 ms into the next slot.
- Senders that were told of damage sent each message three times. The repeats counted as a backlog and as retries, and so spilled into windows.
- Meanwhile they kept no copies, so a gap that the receiver named brought nothing back.

**How it was measured.** A temporary build forked each run at 25 s, once for each setting, so all had the same plan. Alarms lasted 30 s. One run on each plant; a mean moves by about 3 by chance. Figures are in points.

| twelve plants, seven of them on four channels or fewer | share | on time | priority 0 |
|---|---|---|---|
| before | 32.1 | 51.5 | 55.1 |
| no repeats at all | 65.9 | 82.7 | 30.5 |
| each message goes twice | 46.1 | 63.4 | 69.2 |
| and a repeat takes only room that an appointment has left, and copies are kept | 53.7 | 67.4 | 69.6 |
| and leaves repeat only what is vital (not kept) | 52.6 | 66.3 | 69.7 |
| and a busy node that knows of damage keeps to its news cycles | 70.5 | 79.2 | 74.4 |

Keeping copies gained nothing that shows (70.5 either way). It stays because it covers the messages that are not repeated.

| six plants on four channels, with 1% or 3% damaged | share | priority 0 |
|---|---|---|
| a busy node asks for repeats after two damaged frames in 64 | 60.8 | 72.3 |
| after one in 250, as a quiet one does (kept) | 55.1 | 80.5 |
| that, and commands go three times | 50.3 | 58.9 |
| that, twice, and no probes after a damaged frame | 54.2 | 72.5 |

So on a narrow band, even a repeat in its link's own slot does harm. The plan counts on frames that are shorter than their slots, and puts other links over their tails.

| thirteen runs | four channels (8 runs) | sixteen (5 runs) |
|---|---|---|
| every message twice | 45.3 | 92.3 |
| a crowded way repeats only what is vital | 52.3 | 87.6 |
| a crowded way repeats no reading | 60.5 | 88.5 |

**Kept:** three deliveries, less one on a band of under eight channels, and less one for readings on a crowded way. Bands of five to seven channels were not measured.
Two everywhere, and one for spare readings, failed the story of a relay that damages 15%: a marked flow could not prove itself, and commands fell to 0.929.

As kept, the twelve plants have a share of **72.3**, 84.6 on time, and 85.0 for priority 0. That run also had the day's other changes to the mesh. No promise broke.

**What is left.** The busy plants on three or four channels have shares of 25 to 80. A tester, a model, tried `skid`, which is mostly commands on five channels:

| radios a gateway, frames damaged | before | after |
|---|---|---|
| two, 5% | 5 | 29 |
| two, 1% | | 74 |
| one, 5% | 2 | 7 |
| one, 1% | 19 | 22 |

There the commands' repeats are the load, and without them no valve would keep q = 0.99. A receiver names a gap only after the sender's next frame, and only its latest, whoever sends next.
Naming it at once, in that sender's own slot, with room left for it, would need no blind repeats. That was not built.
