# What limits capacity

The aim is a peak of twice the better baseline's. [contention-or-schedule.md](contention-or-schedule.md) and
[filling-frames.md](filling-frames.md) have the earlier designs. The runs here are of generated two-gateway sites (site seeds 1011
to 1013) near their limit, with two or three seeds each. Noise is about 0.005 in the share on time and 0.02 in the promised share.

## The bottleneck

Readings' frames by the sender's distance from a gateway, with 260 sensors in alarm:

| hops out | frames/s | messages a frame | tries that succeed | a reading stays |
|---|---|---|---|---|
| 1 | 1,304 | 4.5 | 68% | 20 ms |
| 2 | 1,857 | 3.2 | 66% | 20 ms |
| 3 | 2,036 | 2.2 | 72% | 15 ms |
| 4 | 1,671 | 1.5 | 78% | 9 ms |

By these counts, each gateway channel is in use half the time, and rings 2 and 3 offer the nine other channels 90% of their
time, before any reuse in space. No relay is full: the busiest sends 36 frames a second. So the limit is the spectrum near a
gateway, and collisions in it. Perfect packing would save only about a fifth of that air, since messages are most of its bytes.

The knee is sharp, because a flow that misses over 5% loses its whole promise. What each resource is worth, with shedding off:

| change, not kept | on time | promised |
|---|---|---|
| none | 0.944 | 0.754 |
| a radio 5% faster | 0.965 | 0.868 |
| no beacons, probes or offers | 0.957 | 0.812 |
| no commands or receipts (readings alone) | 0.99 | 0.97 |

Commands were 4% of the messages and cost about an eighth of the capacity. [commands.md](commands.md) has what was done about it.

## The mesh learns

With 362 sensors and no shedding, the share on time climbs from 0.73 to 0.95 in 20 s. With links' collision rates frozen it stops
at 0.82. Ignoring the rates of links to devices costs nothing, and ignoring those to gateways costs 0.046. So senders that are
hidden from each other are sorting themselves onto different radios. I had rejected learnt sectors before, on alarms of 12 s,
which end before that shows.

| change | effect | kept |
|---|---|---|
| blame a failure at once and in full | 0.906 to 0.919 on time | yes |
| favour the clearest radio | promised 0.804 to 0.825 | yes |
| favour it much more | tries to gateways succeed 72% for 60%, but 0.884 on time for 0.903: the sender loses its pick of fades | no |
| learn three times as fast | no quicker. A relay makes six tries a second on each radio, and needs about 40 to tell two apart | no |
| start links at 0.65, switch less after one failure, and turn strong links down sooner | `etx` 0.874 to 0.930 promised | yes, for all routers |

A quiet plant has too few collisions to learn from: 48 s of it are worth about 2 s of alarm.

## What else was tried

| design | effect |
|---|---|
| hold slow flows for 90 ms a hop, not 45 | about 0.008 on time. Kept; at 190 ms their own share falls by 0.01 |
| longer rests after a failure, 3 and 5 ms | 0.946 and 0.941 on time, against 0.952 |
| backoff for commands | readings gain 0.03 promised, and valves lose 0.07 |
| more bare acknowledgements | no change |
| an evolution strategy over 32 constants, 25 generations | 0.01 on time |
| a gateway on at most half the channels, when there are 8 | 0.615 promised, against 0.622 |
| devices near a gateway may share its channels when the rest are crowded | 0.830 with 8 channels, and no change with 16. Kept |

Reckoned and not built: timetables that children know would
remove most tries to a relay that is away, 14% of them, but need clocks within a millisecond, and the one experiment with free
clocks gained nothing from that knowledge.

## Result

The link layer's gains and the controller's go to the baselines too, so their peak rose with ours. On Marrowind ours went from 15,180 to 17,391
messages/s and the better baseline's from 8,444 to 10,106, so the ratio fell from 1.80 to 1.72, and the aim is missed. The sweep's alarms last 30 s, a third of which the mesh spends learning.

Two measured inputs seemed to get worse with these changes and those of [collapse.md](collapse.md).

Under `meyer-heavy.txt` the pilot's quiet share fell from 0.32 to 0.24. The backoff for crowds took noise for a crowd. Over seven seeds:

| design | promised | on time |
|---|---|---|
| as it was | 0.22 | 0.59 |
| no backoff | 0.31 | 0.73 |
| a busy channel is no failure | 0.30 | 0.73 |
| a busy threshold of -80 dBm everywhere, which a crowd can't afford | 0.68 | 0.88 |
| a threshold 3 dB over the median of the start's survey | 0.52 | 0.82 |
| 6 dB over it (kept, and chosen on this trace) | 0.62 | 0.83 |

Noise that begins after a device's start is not noticed, and gateways make no survey.

On the Grenoble trace the quiet share went from 0.91 to 0.83 over ten seeds, which is within chance. A run gives about 0.79 or 1.00, as the flows
behind its one poor link are refused or not. Over 40 seeds the commit that gave 0.83 gives 0.89, and so does c331b9b. The one that gave 0.91 was not rerun.

## Sorting sooner, and when not to send to the gateway

A log of every try showed what the mesh learns. In an alarm's first 20 s the senders of one radio go from about 45 m apart to 28 m,
and their tries from 54% to 71% successful. Marrowind's `full-alarm` had a share of 0.52 after 2 s, and 0.82 after 45.
A busy channel is evidence too: it shows a rival that this sender can hear. Shedding is off here, on three sites and eight seeds:

| design | on time in the first 10 s |
|---|---|
| as it was | 0.915 |
| every link learns twice as fast | 0.918 |
| that, and a busy channel counts for every link | 0.919, and 0.936 against 0.945 over 40 s |
| that, for gateways' radios only | 0.925 |
| a separate estimate for those radios, with a hopeful start | 0.926 |

A gentler form of the last is kept (a531066). With shedding, on five sites and six new seeds, the share went from 0.820 to 0.832.

Keeping links to an overloaded gateway alive, which healing needed, made plants with few radios worse. So links that broke had been doing
good by accident: their senders went through relays, which fill their frames. A try at a crowded radio costs others more than it costs its
sender, and the price now says so. Promised share, five seeds, noise about 0.015:

| the chance at a gateway is multiplied by | 2 radios | 4 radios | 8 radios, four sites |
|---|---|---|---|
| nothing | 0.039 | 0.543 | 0.831 |
| (best radio's free chance / 0.9)² | 0.065 | 0.700 | 0.833 |
| the same, cubed | 0.050 | 0.686 | 0.816 |
| the free chance itself, cubed | 0.046 | 0.546 | 0.788 |

The square with 0.85 is kept. A price by the number of radios gave 0.67 with four, and 0.016 with two.

| also tried | result |
|---|---|
| one header for two readings of a flow in a frame | counted, not built: only 3 to 11% of messages near a gateway have such a partner |
| flows with a high q keep two or three times more slack | 0.852 and 0.838 against 0.854, on uneven traffic. Air is what they lack |
| retry the same parent, so that a lost acknowledgement makes no second copy | no gain under 5 to 30% loss, and up to 0.01 worse without |
| ration the copies of commands and receipts that relays pass on | no gain under 30% loss |

A plant that loses 20% of all frames during its alarm still falls to a share of about 0.27, and 10% gives about 0.72.

At a89f855 the ratio is 1.77 on Marrowind and 1.88 on the held-out site. Not all of that is a gain: our peak moved by 2% and 0%, and the better
baseline's fell by 1% and 7%, with one seed each. They share the changes that heal the graph, which I suspect and did not trace. With two radios the
share fell from 0.16 to 0.10. At 459fc97 the ratios are 1.81 and 1.88, so one sweep is good to about 0.05.

## Fewer bits

I had reckoned that packing headers to the bit would save 3% of the air, and left it. That counted only fields at their old widths. Most of what a message
carries is known to its receiver already: a gateway can find a serial by trying the tag, neighbours in a frame have one priority and q, and a
relay knows its child's last frame counter. A usual reading went from 120 bits to 100, and a frame from 7 of them to 8.

Promised share on two-gateway sites, seeds 1 and 2. "Peak" is 330 sensors on three even sites for 30 s. The others are the standard alarm for 40 s, on five uneven layouts
and three sites with uneven traffic. The mean of a column is good to about 0.01.

| format | peak | uneven layouts | uneven traffic | 4 radios | `etx` near its peak |
|---|---|---|---|---|---|
| version 2 | 0.750 | 0.836 | 0.798 | 0.671 | 0.790 |
| version 3 | 0.846 | 0.875 | 0.839 | 0.793 | 0.837 |
| without short counters | 0.821 | 0.871 | 0.814 | | |
| without brief serials | 0.784 | 0.859 | 0.796 | | |

Both parts are kept. Two more seeds gave short counters the same 0.016.

The first search took 3 bits of the serial and looked both ways from the latest. At the peak 1.3% of readings needed a wrong try, and each such try fits once in 2^32.
A serial that is too high would have been handed over out of order and shut out the next readings. So the search now only rises, from 12 back, and a reading
that more could overtake is not brief. That took a fourth bit, and cost nothing that I could measure (0.862 against 0.860 on seeds 3 and 4).
A reading can still get a wrong serial, about once in 16 months of a heavy alarm: [formats.md](../docs/formats.md#on-the-air) has the two ways.

## After that, the second ring is the limit

Readings' frames with 330 sensors on site 12 and no shedding. Gateways now have air to spare, and the hop into the first ring has none.

| hops out | tries that succeed | messages a frame | a reading stays | readings that run out of time there |
|---|---|---|---|---|
| 1 | 77% | 5.6 | 16 ms | 1,810 |
| 2 | 58% | 4.1 | 21 ms | 3,793 |
| 3 | 63% | 2.4 | 15 ms | 1,272 |
| 4 | 67% | 1.7 | 11 ms | 168 |

The worst uneven layouts are the same thing, narrower. Sites 22 and 23 have 19 and 15 nodes in their two first rings, where an even site has about 55,
and hold only 0.8 to 0.86 when quiet. They need a gateway or repeaters.

Other plants shed what they could carry. The first 3 s of an alarm waste the most, flows leave then, and the mesh that has since learnt is held to the
lower limits for the rest of it. Uneven site 11 stayed at 0.85, and with shedding off rose from 0.90 to 0.94. So the limits went up by about a third.
Shedding off is no answer: valves fell from 0.98 to 0.92.

One run's share varies by 0.02 to 0.05, so I varied 20 to 36 things at once, at random, over 240 to 310 runs, and regressed. That gives each effect to about 0.005.
Differences are in promised share, on sites that are overloaded or uneven.

| design | effect | kept |
|---|---|---|
| bare acknowledgements 75% of the time, not 48% | +0.02 | yes, and from 4 frames a second |
| believe more of a link's chance, up and down | +0.01 to +0.02, and valves +0.02. A third screen showed nothing upwards | yes |
| keep less time for the rest of the path | +0.01 to +0.02 | a little. With more, and higher limits, more flows went over their 5% |
| a relay also waits for its own next reading; an alarm counts as a crowd | +0.006; valves +0.008. Barely above the noise | yes |
| call a path overloaded only at a third more waste | about +0.01, but priority 3 gains on priority 2 | no |
| short counters after tagged acknowledgements too | +0.007 in one test and -0.009 in another | no |
| two readings of a flow under one tag, for sources within 2, 3 or 4 hops (tried as flows of half the rate and 70 ms) | -0.04, -0.03 and -0.09. The first reading's 50 ms were what relays filled frames with | no |
| rings 2, 3 or 4 on the gateway's channels, which are the less used | -0.007 to -0.14 | no |
| gateways listen on 6 or 5 channels, to leave more for the rings | -0.03 and -0.14 | no |
| prefer weak direct links to a gateway, or keep 12 parents | none | no |
| raise the busy threshold by as much as the power is lowered | +0.003 | no |
| readings near their deadline back off less, take the quickest way, or have a busy threshold 3 dB higher | +0.003, +0.003 and -0.017 | no |
| with 2 or 4 radios, send commands from fixed ones | none with 2, and -0.04 to +0.01 with 4 | no |

Before version 3 (06b941e) and after all of this (abc640b), on run seeds that chose nothing. Uneven sites 16, 17, 19, 20, 22, 24 and 25 and
all of 11 to 15 were among those that did. No promise was broken.

| plants | before | after |
|---|---|---|
| three even sites at their peak | 0.755 | 0.891 |
| uneven layouts 11 to 15 | 0.826 | 0.911 |
| uneven layouts 16 to 26, and their valves | 0.712, 0.872 | 0.766, 0.881 |
| full-size uneven layouts 5 and 6, and their valves | 0.625, 0.779 | 0.711, 0.815 |
| uneven traffic | 0.792 | 0.857 |
| 4, 2 and 1 radios | 0.663, 0.066, 0.004 | 0.822, 0.067, 0.003 |

On Marrowind, over seeds 1 to 3, the peak went from 17,600 to 20,400 messages/s. The better baseline's is now 10,700, since it has the shorter frames too. **So the ratio is 1.90,
and the aim is still missed.** Two radios are no better: such a gateway is away sending commands for a third of the tries to it.

The costs:
- Messages take less air and upkeep the same, so its share in the alarm rose from 4.4-5.0% to 5.2-5.8%. A path now counts as crowded at half the waste,
  and a hello leaves out empty pulses. **Marrowind's seeds 1 to 5 still take 5.1 to 5.4% at abc640b, so the 5% is now missed.** Halving that waste again and putting
  off routine probes in a crowd gave 4.9% on three seeds. That was not kept: it makes receipts slower still, and its effect on healing was not measured.
  Receipts within D fell from 36% to 31% in the alarm, and from 44% to 40% when quiet.
- Valves in a 60 s `unit-alarm` went from 0.997 to 0.993 on Marrowind, and from 0.851 to 0.842 on site 21. In `crash-in-alarm` they have 0.943, against 0.949 just before the limits rose.
- The cold start of 300 sensors in earshot of each other goes badly on about one seed in 40, before and after. The worst of 56 seeds had 0.88 before, and 0.64 with version 3.
