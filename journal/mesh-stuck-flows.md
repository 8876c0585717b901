# Flows that carried nothing, and a repair that had slowed

**The problem.** At 0c33504d, four of the swarm's seeds 430,001 to 430,430 were `stuck`. And `OneWayLink.AValveTakesTheLongerWay` was wrong on 8 of 90 seeds, against 1 at d484781b.
A model traced each with a build that printed every plan, report, drop and change of cause. All figures are simulated, and a seed stands for its failure only at that commit.

## The stuck seeds

| seed | what carried nothing | cause | change |
|---|---|---|---|
| 430269 | Four devices, until they restart | A device was replaced, and then the wired network split. Each side made a hop key. The devices took one and then the other, and a device never returns to a key that it has left. The side with the first key prevailed | A gateway that meets another key in a disputed layout owes a new one |
| 430063 | A short reading of a given-up flow | Its relay had a backlog of long receipts. The packer stopped after eight refusals, so the reading was never tried, although many frames had room for it | After eight refusals it still tries what fits the room that is left |
| 430424 | A fast sensor whose budget was spent | Such a flow sends again once it has been shed for 20 s. Its hop took it back after 17 s, and shed it again 6 s later | The 20 s count from the first time |
| 430115 | The same | It was first shed 17 s before the end | None |

**The hop keys.** `SplitAfterARevocation.DevicesThatTookBothSidesHopKeysReturnAfterTheHeal` builds the first. Before the change, a sensor carried nothing in the last 20 s on 6 of 6 seeds, and afterwards all are back 20 s after the heal on 40 of 40.
The other remedy was for a lost device to forget the keys that it has left. That also works if the other side never returns, but it lets a gateway with old lists lead a device back to a revoked key, so it was not built.
Only the gateways that see the dispute know of it. If the other side never returns, those devices still need a restart, which is a known issue.

**The first 20 s.** One reading a second from the start would end seed 430115's failure. It was not built: it takes heartbeats from every shed flow in an overload, and that silence is a [choice](bugs/marked-sensor-stays-shed-on-a-nearly-full-hop.md) that ends by itself.

**A wrong guess.** A plan promises a command only a window that may pre-empt, and a spare command never pre-empts. Six of the first 244 seeds had such a link, but none of them was stuck.

## Most `no_route` was a false reason

`no_route` was the commonest cause of `not_readmitted`. In seed 158, the one that was traced, the valve was out because its budget had been lost with the disks.
At a change of plans, its old gateway gave up the way down 3 ms before the new one offered its own. The mark's reason became `no_route`, and a reason changes only every 10 s, so it stayed wrong for that long.
`no_route` must now last a second to replace another reason. That brings no flow back sooner. It only keeps the reason true.

## The one-way link

The valve hears neither of two gateways that stand together. The first patch moves it to the other gateway, and only the second to the repeater.

| | back at, mean of 90 seeds | latest | wrong |
|---|---|---|---|
| The way down dies at 30 s | 41.6 s | 47.6 s | 7 |
| A loss counts if a small region's patch has to cross that link | 40.4 s | 42.7 s | 0 |
| The way up dies at 30 s | 38.1 s | 58.4 s | 1 |
| A device that moves keeps a lost alternate only as a rescue link | 37.9 s | 40.0 s | 0 |

A lost link is excused for 3 s while its far end awaits a patch, if that device has been heard. Until 4fc1c7c9 only reports counted as being heard, and then heartbeats did too.
So the second gateway's first two reports were thrown away, and its third came up to 3 s later. Large regions keep the excuse, since their patches do take seconds.

In the eighth seed, the valve kept a dead gateway link as an alternate and sent half of its receipts there. The story's radio acknowledges frames to a gateway that it then drops, so the valve could not tell.
A device that does not move keeps such an alternate. Otherwise a dead relay would cost each of its neighbours a new part.

## Traced, and left

| seed | cause |
|---|---|
| 23 | Under a loss of half of all frames, patches moved most devices onto weak links. The whole plan that was to end that took 62 s to deliver over them |
| 63 | A gateway was added. The plan did not use its link of -90 dBm to a sensor with D = 30 ms, which had never surveyed it |
| 26 | A flow with D = 30 ms fits the first plan, and only just fits later ones |
