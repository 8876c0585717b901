# A dead relay at the peak

**The problem.** With one radio a gateway, a plant that lost a few first relays in an alarm stayed at 0.66 to 0.82 of its share. Started without the same relays, it had 0.99.

The sites are `any` layouts cut down to about 190 devices, with up to ten loops and 60 bursting sensors. `any` 4, 5 and 7 have one radio a gateway. The relays die 8 s into the alarm, and 32 s are scored.
*Trunks* kills each gateway's busiest child, and *ring* kills four of the eight devices nearest to each gateway. Each figure is one run, and pairs are the share and priority 0.

## The timeline

`any` 7, trunks:

| seconds after the death | what happened | on time |
|---|---|---|
| 0 to 1.5 | The children took their rescue links | 0.98 |
| 1.5 to 2.5 | Their reports came, and the patch was ready 50 ms later | 0.96 to 0.99 |
| the next 10 | The patch was delivered | 0.44 to 0.85, by its design |
| from 16 on, with no patch | The children pleaded, were surveyed and were patched after all | 0.79 |

So the longest stretch was the repair itself, for three reasons:

- A moved relay got no appointment, since windows fill its neighbours' time. In the ring, one first relay was given 4,179 bits a cycle and had room for 882, while the dead ones' slots stood empty.
- A patch moved children onto relays that had died too, and which nobody had reported yet.
- Pieces for the dead, and through them, contended dozens of times from the gateway's only radio. Pieces that keep to their slots are cheap: 11 parts a second of standby plans cost the same alarm under 0.03.

A patch also waited for 20 s if more than six nodes were lost, since that looked like a crowd.

## The options

| | `any` 4, trunks | `any` 7, trunks | `any` 4, ring | `any` 7, ring |
|---|---|---|---|---|
| Before | 0.927, 1.000 | 0.817, 0.922 | 0.816, 0.972 | 0.660, 0.720 |
| Heartbeats tell deaths from crowds, so patches come sooner | | | 0.704, 0.978 | 0.592, 0.738 |
| Also an heir: a leaf takes over the dead relay's appointments | 0.811, 0.931 | 0.536, 0.689 | 0.731, 0.997 | 0.472, 0.607 |
| In its place, a rescuer becomes the parent, and the other rescuers alternates | 0.949, 1.000 | 0.778, 0.923 | 0.765, 0.981 | 0.573, 0.691 |
| No patch at all | 0.953, 0.992 | 0.847, 0.909 | | |
| **Heartbeats, and rescued devices are left alone (kept)** | 0.970, 1.000 | 0.984, 0.996 | 0.820, 0.983 | 0.697, 0.789 |

On eight further runs, the kept design changed the mean share by 0.000, and single runs by -0.023 to 0.037. Two of them lost 0.11 and 0.10 of their loops.
The row was measured before the rule was limited to gateways that are full or in an alarm. Its parts were not measured one by one, except as the rows show.

With that limit, and with other plans and so other trunks, `any` 4 had 0.933 and `any` 7 had 0.966. An unused layout, `any` 20, had 0.884, where d484781b had 0.976.
Without any death, those builds of `any` 4 and 20 had 0.938 and 0.901, so the deaths cost at most 0.02. In 12 alarms with no fault on four such sites, the mean share was 0.012 under that of d484781b.
The old pace of standby plans gave back 0.002 of that. The rest was not traced.

Heirs were the best guess, and the worst result. Few leaves hear both the parent and the children, and an heir's patch changes 23 to 43 parts. Commit f57976d9 has them, and the next reverts it.

## The design

Gateways tell each other ten times a second whose messages they have taken. `LinkHealth` keeps that as one more date, and `next_step` reads three things from it:

| | rule |
|---|---|
| dead | A child has lost the relay, and its heartbeat is missing. A repeater has none, and still needs two children's word |
| crowded | Only lost nodes that are still heard count |
| rescued | Air is short, and most heartbeats of the branch arrive. No patch moves it, and its pleas get no answer. Grants reach it through a rescuer |

The patch follows when the alarm ends. Where gateways are always full, a whole plan follows after five minutes. No run was long enough to show either.

The first form crashed a gateway on the heartbeat of a flow that had left the lists. It was on main for ten minutes.

## What stands in the way

- When half of the first ring dies, only a whole plan restores the share, and that takes a full gateway minutes to deliver. Pieces would need slots of their own, such as borrowed appointments. Those were not built.
- On a pipe rack (`any` 5 and 9), dead trunks still cost 0.2 to 0.3. Reports took up to 26 s there, and no patch found room.
- `OneWayLink.AValveTakesTheLongerWay` now leaves its valve marked past 45 s on 8 of 90 seeds, against 1 at d484781b. Its commands arrive, and the patch comes at 39 s. [The cause](mesh-stuck-flows.md#the-one-way-link) was found later.
- `mesh/manage` grew by about 200 lines. The heartbeats replace no class, since repeaters have none.
