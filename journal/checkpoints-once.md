# A client takes each list of checkpoints once

## The problem
In 0.2.0 a controller sent each batch of checkpoints to every gateway, and every gateway passed it to every other client. A standby decoded and applied
each checkpoint once for each gateway. With 30 gateways, the admission of 12,900 flows stalled it for seconds. The stall marked flows, and marks made more
checkpoints. Each change of the lists also made every gateway send all its checkpoints to every peer.

The copies were there for a reason. Links keep order, so when a gateway confirmed a checkpoint, said that a controller had stopped, or vouched for the past, the client
already had all that this gateway had. Any two majorities share a gateway, so no controller promised without the other's confirmed checkpoints.

## Options

| option | safe | cost | verdict |
|---|---|---|---|
| only two gateways relay | no: a list is missed if both die, or the client reaches neither | least | measured as an experiment before this work: 0.2% of readings missed live, against 26 to 70% |
| all relay, and the client drops repeats | yes | the bytes stay: 13.6 MB/s to a standby at 30 gateways, and TLS has to decrypt them all | not built |
| the client subscribes to one gateway, and reads everything again when it changes | only if confirmations from the others also wait for that one | a full read at each failover | not built |
| all offer a digest at once, and the client asks one | yes | a message for each list and gateway: 60,000 a second with ten controllers and 60 gateways | not built |
| **one relays, the others offer digests with their next pulse or confirmation** | yes | below | **kept** |

The last is the eager and lazy push of gossip protocols. The relay is chosen by the digest, among the gateways that are linked. The client holds each gateway's confirmations,
custody and news of stops until it has the lists which that gateway offered before them. So it knows as much at each step as before.
Pulses are not held: one frozen gateway would then make all the others look late. The lists after `Hello` are offered in the same way, a group of 128 flows each.

A wrong turn: a gateway first dropped its old offers when it offered all anew, and answered a request for a dropped one by offering all anew. Two requests
on the wire would have kept that going for ever. Offers now only expire.

## Measured
`complex_load` in its first form, once each, on a busy machine. A quiet plant of 30 gateways, one primary and one standby, over the first 15 s:

| | 0.2.0 | each list once |
|---|---|---|
| readings missed | 39,469 of 159,000 | 2 |
| marks | 8,976 | 286, which the model's loss of 0.3% makes |
| the standby's longest wait after it has connected | 3.8 s | 31 ms |
| checkpoints to the standby | 13.6 MB/s, 0.53 of a core | 0.20 MB/s, 0.009 |

With 60 gateways, five rooms with standbys and a historian, the aim was a start with no wait over 20 ms. **It is not met.** Once each, on a busy machine:

| | each list once | and [repeated claims skipped](bids.md), with the benchmark rewritten |
|---|---|---|
| longest wait as clients connect | 250 ms | 185 ms |
| longest wait during admission | 124 ms | 34 ms |
| in the worst second | 1,069 readings missed | 1,436 commands failed |

Adding a sensor to 30 gateways now sends no checkpoint. It still moves 40 MB of directories and holds gateways for 67 ms, and about 270 more flows were marked in the next two seconds.

**With real processes that share cores, it is no better, and was often worse.** The runs had 30 gateways with TLS on two cores, and a core for each controller.

| the machine's load | readings missed in 0.2.0 | now |
|---|---|---|
| up to 125, alternating | 8, 29 and 64% | 29, 13 and 58% |
| about 22, the old one between the two new | none | 65 and 59% |

The bottleneck has moved. In 0.2.0 a controller stalled for up to 1.6 s, while the gateways took 0.7 to 1.4 cores. Now the gateways fill their two cores from the first admissions on, and do not recover within the run.
The profile is flat: the kernel 25%, TLS 20% and libc 17%. The cause was not found. The new version has all of this release's changes, among them a write for each batch of checkpoints on every gateway,
and the rig's model of the mesh sent it no record of a sensor's pace. A gateway with a core of its own is far from that load, but that has been shown only in virtual time.

## Left
- Every client still gets every other's checkpoints and claims, and a directory from each gateway. Those directories are the stall as a client connects.
- A controller still sends each batch to every gateway.

**Tests:** `CheckpointTraffic.*`, `Requests.*`, `Offers.*`, `Custody.AChangeOfAFlowSendsNoCheckpointToPeers`, `Custody.AClientThatAsksForAListTooLateIsOfferedAllAgain`.

**With a core for each gateway, on an idle machine, the gain is real.** In one run of each with the same two programs, 0.2.0 lost every reading for three seconds and had controller stalls of up to 1.8 s.
This version missed at most 5 readings in any second after the first, and its longest stall was 34 ms. Its gateways took 3.1 cores together at the peak of admission, against 2.1 at most before, which is why two cores are too few.
What they spend that on was not traced.
