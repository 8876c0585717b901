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

## What the gateways spent it on

The flat profile hid it, since most of the time was in `malloc` and cache misses. So the rig was made to count each kind of message, with its bytes and its thread's processor time.
In the four seconds of admission, for all 30 gateways:

| | 0.2.0 | 11ce0cc |
|---|---|---|
| taking checkpoints | 95 MB, 1.2 s | 145 MB, 2.3 s |
| after each write, which now appends the journal of checkpoints | 0.09 s | 1.4 s |
| grants | 0.29 s | 0.55 s |

- **The journal made two allocations for each checkpoint on every gateway:** a node in the set of changed flows, and a copy to encode. The groups' notes copied each again.
- **A checkpoint has grown** from about 60 to 83 bytes, with what refunds need. On a plant that keeps up, there are no more of them than before.
- **It feeds itself.** Once the cores are full, readings miss, and each promised miss is saved, in a larger checkpoint. One run that collapsed took 536 MB in those four seconds.

My first guesses were the polls for a quorum and the table of stores in each offer. No poll is sent in those seconds, and offers took 0.19 s against 0.07 s.

Readings missed from the fourth second on, with 30 gateways on two cores of a busy machine. The versions took turns, and every run without the counters is here:

| version | missed, % |
|---|---|
| 0.2.0, whose controllers stall for 0.7 to 1.6 s | 25, 13, 39, 5 |
| 11ce0cc | 65, 58, 60 |
| a bit set, and encoding through references | 50 |
| and grants in a vector, which takes an eighth of the time | 2, 7 |
| and one encoding for a list's message and digest (kept) | 46, with a controller's stall of 0.9 s; 6, 12 |

Two cores are at the edge, so those figures swing. With 18 gateways they have room. The machine's speed varied twofold, so this is what admission adds in seconds of the same run's quiet load:

| 0.2.0 | 11ce0cc | kept |
|---|---|---|
| 1.6, 1.2, 1.9 | 3.5, 3.3, 2.7 | 2.0, 2.6, 2.3 |

**So the loss is back in 0.2.0's range, but only about half of the added cost is gone, and 15 gateways to a core still lose readings.** The rest is the journal's bytes and the larger checkpoints.
Not built: decoding checkpoints as views, which would save the last allocation; and holding batches back while the gateways lag. That would break the loop, but a controller that holds a checkpoint back must not be seen to stop.

**Test:** `GatewayAllocations.*`, which counted 10,643 allocations for 5,000 checkpoints before, and allows 250. No test is timed, so none shows what is left.
