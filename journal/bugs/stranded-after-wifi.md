# Two sensors were sometimes stranded after Wi-Fi starts

Found by the case `wifi-after-start`, which is under 0.99 on about one seed in 40. A model traced seed 19.

**Cause.** The noise drives their neighbours to channels on which the links are dead: 247 of 2,875 tries arrived on one whose mean over the band is 7 dB. The two are too far off to hear the noise,
so they never ask for the appointment that would pick another channel.

**Tried, with no gain** (0.9854 became 0.9866, 0.9865 and 0.9847): suspecting noise after 10 s on a weak best link; and rescuing a link that a survey found strong once its outage is over 0.3, or over 0.1.
The estimate flatters such a link, and the node keeps leaving it for its one neighbour, whose own way is back through it.

**Why those failed.** A second trace showed the node asking for an appointment 40 times running. A relay shares its slots by load, and counts its own link up as 0.3 at least.
So an idle relay gave all five to itself, and none to a child with a reading a second. The rescue that the manual described had never worked for so light a node.

**Fix.** A child that asks counts as the least load that earns an appointment. And a node goes by what happens, not by its estimate: if a parent on a link under 10 dB falls silent twice in a minute, it is stranded for 320 s.
A silence in a crowd or after a gateway's death does not count.

| `wifi-after-start`, seeds 1 to 100 | under 0.99 | under 0.997 | mean |
|---|---|---|---|
| f5a17a5 | 1 | 22 | 0.9981 |
| before | 1 | 17 | 0.9981 |
| the shares alone, with changes to moves | 2 | 11 | 0.9984 |
| stranded after three silences, if the estimate has an outage over 0.05 | 1 | 12 | 0.9987 |
| after two, under 10 dB | 0 | 8 | 0.9989 |
| **as committed** | 0 | 7 | 0.9990 |

**Other seeded tests.** With silences after a gateway's death counted too, `failover.crash-in-alarm` was red (93.6%), though on 100 seeds 2.2% of flows were late, against 3.4% before.
Its traces showed light nodes with appointments during the failover, but no one cause. It is green with that rule and the [repeated offers](K3-way-down-not-announced.md), which also drew its seeds anew.

| flows not back in 5 s | before | as committed |
|---|---|---|
| `crash-in-alarm`, seeds 1 to 100 | 3.4% | 2.0% |
| `herd`, seeds 1 to 50 | 1.6% | 4.5% |
| `herd`, seeds 51 to 150 | 3.6% | 4.0% |

So `herd` may be worse: 43 of its 150 seeds have a late flow, against 27, though those with over three are 4 against 3. That was not traced. The first thing to try is that a stranded node gives its slot back when a gateway dies.

**Cost.** A stranded node takes one of its parent's five slots, if no heavier link needs it.

**Test.** `Shared.AnIdleRelayGivesOneToTheLightestChildThatAsks`, `Stranding.*`, and seed 19 of the case.
