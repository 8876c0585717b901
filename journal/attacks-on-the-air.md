# Closing holes on the air without longer frames

Five holes were known: bare acknowledgements, replayed heartbeats, a revoked device's hop key, forged epochs and a forger's further guesses. Air binds on large plants, so each cure had to leave a calm plant's frames as long as they were.
Options that are marked "on paper" were not built.

## Acknowledgements

| option | verdict |
|---|---|
| A tag on every one (on paper) | 0.5 ms more for each frame, and no proof: a radio loads it before the frame comes, so a recording fits any frame |
| Keep messages until a statement covers them, and else repeat them (on paper) | A receiver has one acknowledgement for all its senders, so most messages would go twice |
| The receiver names a gap that it sees in a sender's frame numbers (kept) | Costs nothing until a frame is lost. Takes two further frames |

At first a device kept 32 sent messages. The fullest relay then needed 135.9 KiB of its 128, and with 16 it needed 129.9. Valves now give back the room of their waiting receipts, which makes it 125.7.

**Why no design saves every message.** The radio acknowledges before its host has seen the frame, with bytes that were loaded beforehand. So nothing that the sender gets in that slot depends on the frame's arrival, for someone who can copy
or forge it. The sender learns more only from a later exchange, and a message with no time for one is lost unless it was sent twice blindly. Whoever can forge an acknowledgement can also jam every such copy.

## The age of proofs and commands

| option | verdict |
|---|---|
| A long count under a heartbeat's tag (on paper) | A merged tag leaves the gateway one guess, so one lost heartbeat would spoil a frame |
| A time in the frame (on paper) | A bare heartbeat's payload is two bits |
| A step of network time under the seal, and not in the frame (kept) | A heartbeat's two bits now say which of four steps it is. A valve tries two |
| A lease on the hop key (on paper) | A parcel each way for every device and lease |
| No commands for a valve that was not heard under the new key (on paper) | Stops sound valves at each change of key |
| The hop key under a command's seal (kept) | A valve that lacks the new key can open no new command, whoever brings it |

A step is 550 ms, since three must span a proof's life and the error of both clocks. Network time still gives no message more time: it only refuses some.
A thief who is a valve's only neighbour also sets its time. So a device whose network time falls 0.4 s behind its own crystal drops its plan and draws a new challenge, as after a restart.

**What is left, and why.** A holder of the present hop key can add up to 0.6 s to a command or proof, and 0.4 s more if it sets the valve's time. It can make a reading late at a gateway that has had no later one, for as long as the serial stays acceptable.
Take two runs. In one, a relay delays everything downwards by *x*, beacons too. In the other it delays everything upwards by *x*, and the device's clock began *x* apart. Clocks start at random, so both ends see the same in both runs,
though commands are *x* older in the first. An end that trusts no relay must therefore charge each message a whole round trip. No design avoids that, and with it a flow would need about twice its path's delay as D.
That would refuse the far valves that the product is for. A coarse step for readings is possible, and was not built: brief readings have no spare bits to choose it with.

## Forged epochs

A device must leave quickly when all gateways have restarted, and until it has a plan there, it can't tell their new epoch from a forged one.

| option | verdict |
|---|---|
| Wait longer before leaving (on paper) | Slows every return from a blackout, and a longer fade still does it |
| Sign epochs, or draw them from a hash chain (on paper) | Would close the hole. It needs a new field in every device's file, and 16 to 64 bytes in a survey's beacons of 20 |
| Leave, but keep the plan and call the old parent until the new epoch gives one (kept) | A call a second at first, then one in 8 s, and fewer in a crowd |

At first those calls counted against the link when they failed, as they must once the parent has moved too. Reading that code again after a failure of swarm seed 24 showed it.

## Further guesses

Keys, deadlines, meanings and steps each multiplied a forger's chances, and only merged tags had a limit. One ration now covers them all: others than the likeliest are tried only while wrong guesses come no faster than
a radio full of forgeries would bring them anyway. Not merging during a renewal was the first idea. It would have cost air, and mended only one of the four.

## Cost

The scoreboard's 17 small and drawn sites, one run each. The second row also has other fixes of that day, and the large plants were not run.

| | mean share | priority 0 | loops held | broken |
|---|---|---|---|---|
| 726987eb | 0.883 | 0.987 | 0.812 | 0 |
| b99101cf | 0.877 | 0.986 | 0.806 | 0 |

Nine sites lost share and two gained. The worst went from 0.583 to 0.548, and gives 0.53 to 0.68 over five seeds. So a cost of half a point is possible, and its cause was not found. On that site, the mean of those seeds is 0.577 with the naming of gaps and 0.574 without.

## Details that the manual leaves out

- After a forged acknowledgement, the receiver names the gap in the frame numbers once it hears the sender again.
- A device that forged beacons have drawn away returns to its plan seconds after its parent does.
- A replayed reading or receipt passes for a sign of life only at a gateway that has had no later one.
- During a flood of bad tags, only the likeliest key and terms are tried.
