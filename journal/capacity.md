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
