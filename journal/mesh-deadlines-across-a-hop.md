# Carrying a deadline across a hop of the planned mesh

**The problem.** The planned mesh has a shared network time, and it is tempting to judge deadlines by it. But nothing may be handed over late, even if frames and beacons are jammed and sent again later.
The old link layer also had three faults that needed a new format: a held frame gained a radio link's round trip, loss after the checksum was seen by no hop, and a revoked device kept the hop keys.

**Options.** None was measured on the air. Bits are counted from the layouts, and the charges are worked out for clocks of 40 ppm.

| | header and tag | what a message is charged | why not |
|---|---|---|---|
| the time left, with the slot's network time under the tag | 39 bits | nothing | Hold a node's beacons by Δ, and its network time lags by Δ. Commands that are held by Δ then look timely. One-way frames can't show a receiver its own lag |
| the same, and the sender bounds the receiver's lag from its beacons | 39 bits | 0.24 ms for each second since the beacon | Both ends steer their network time, so the bound grows three times as fast as two crystals part. It also rests on limits to every correction |
| check only at the two ends, since lags cancel along a path | 39 bits, and a stamp in each heartbeat | about 1.3 ms a path | One gateway hears the heartbeat and another may send the command, so it rests on gateways' clocks across a partition |
| the old guard: counter, receiver's uptime, and a stamp by the radio | 72 to 96 bits | 0.16 ms for each second since the beacon, at most | The counter and the stamp are there for the nonce of the radio's cipher |
| **the deadline on the receiver's own crystal, under a CMAC by the host** | **46 bits** | the same | chosen |

A deadline that is stated on the receiver's clock does not depend on when the frame leaves, so it needs no stamp, and CMAC needs no nonce. That saves 26 bits or more in every frame.
The clock starts at a random value among 9,000 years, so it names the node's life as well, and needs no flash.

**Wrong guesses.** Putting the clock in an acknowledgement does not work: it is loaded beforehand, so it is as loose as the frame is long, and a statement about an earlier frame gives an upper bound where a lower one is needed.
Keeping the highest of all statements looked safer than keeping the latest, but any statement is a true lower bound. The latest also follows a restart with no special case.

**The price.** A sender must have heard its receiver's clock. Beacons carry it for 11 bytes, and a sender that has none asks in a planned slot.

**The three faults.**
- `Radio::time_doubt` says how far a remote radio's times can be off. It is taken off a statement at both ends.
- A frame's number rises with each acknowledgement on its link. So a gap at the receiver is exactly a frame that the sender believes delivered.
- The hop key comes with the plan, wrapped for each device, and is made anew at each revocation. Beacons and parcels stay under the provisioned key, so a device that restarts can join without a key in flash.
  A revoked device can still drop parcels, as a jammer can. It can also [keep a device on the old key](review-of-the-planned-link-layer.md), and then make its messages late.

**Tests.** `HopGuards.*`. One draws 2,000 pairs of crystals at the ends of their tolerance, holds statements and frames for up to 0.7 s, and requires that no message gains a microsecond.
