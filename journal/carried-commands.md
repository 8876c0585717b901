# Keeping a command until its row is written

## The problem

A controller writes a command's row with its outcome, up to D + 1 s after the sending. The gateway that carried it kept it in memory meanwhile. So a machine that ran both took 11 to 24 obeyed commands with it, at full size.
A command can't wait for a sync: its deadline may be 60 ms.

## Options

Only the last was built.

| option | why not |
|---|---|
| Store every command as a `carried` row, like a reading | A third row for each command, on three disks, for a week. Readers would have to hold each row back until its outcome is due, or a follower would print `unknown` for a command that is still on its way |
| The controller sends each command to two gateways | It needs no more messages than the last option, but the copy and the command race on two links, and a gateway can't know that the copy has left |
| Wait for a peer's answer, without a sync | Then a single failure needs no warning at all. But each command pays a round trip, and more if the peer is paused |
| **Copies to two peers, kept in notes that are soon removed** | Chosen |

The copies are written to their sockets before the mesh gets the command. Each gateway puts the commands of one beat into one note, and removes it once their controllers have written their rows.
Rows reach history only if a controller falls silent or does not write them, or if a gateway finds such notes at its start. So readers and the size of history are as before.

## When nobody can know

| the controller ends with | the command is | history |
|---|---|---|
| no gateway, or one whose links close | at both peers | has it |
| an orderly stop of any gateways | on their disks | has it |
| a restart of any gateways | on their disks, or [in their places](bugs/orderly-stop-loses-an-obeyed-command.md) | has it, and may warn |
| two gateways or more that fail | perhaps only in their memory, for up to a beat and a sync | warns |
| a gateway that falls silent with its links open | perhaps only there, since it may have been cut off first | warns |

`SilentControllers` already agrees on when a controller was last heard, and keeps that on the disks. So it also keeps the valves that the controller holds, and writes a `dropped` row for each.

## The controller's word

At first a gateway took a controller that it still heard for one that had written its rows. That [lost commands](bugs/lone-gateway-forgets-carried-commands.md) and [misplaced the warning](bugs/stop-during-an-outage-warns-for-good.md). These remedies were weighed on paper:

| option | why not |
|---|---|
| A gateway keeps its copies while it is alone | It misses a controller that is deaf or has a backlog, and says nothing of when a warning is needless |
| A survivor vouches for the gateways whose copies it got | After a power cut their links stay open, so it can't tell that it got the last copies |
| A warning is a state of the gateways, and no row | Notes are not repaired, so it would go with their disks |
| **The controller says how far it has written** | Chosen |

At each beat it tells every gateway the instant before which all its commands have rows, and which batches are unanswered. A gateway counts such a batch only if it has stored that one itself, so the word also advances at a gateway that is alone.
The instants are on the controller's own clock, which no restart of a gateway and no step of the time of day moves. Gateways keep the last 16 controllers' words on their disks, and pass them on in their pongs.

- A carried command is forgotten only once the word has passed it. After 8 s without that, it is stored.
- A warning begins at the word, and is not stored if the word has passed every failure.
- The gateway that stored a warning withdraws it 3 s after the word has passed. The withdrawal is the same row with another code, so a reader matches the two by equality, and a disk that lacks the withdrawal only warns too much.

In a plant with valves it costs one small message to each gateway at each beat, and about as much in a pong for each of those controllers.

At first plants without valves sent it too. That drew the simulated wire's delays anew, and `SlowCheckpoints.ExcuseOnlyThreeMarksOfASensorThatKeepsMissing` failed. It fails on 1 seed of 16 both with the message and before it, where a sensor is not back a minute after the disks. That was not traced.

## What is left

- A warning stays if the gateway that stored it loses its disk before it can withdraw it, or if a controller was killed within 3 s of a cut and the gateway that was cut off with it has every command.
- A follower that has been given a warning is not told of its withdrawal.
- A gateway whose links are reset, and which is then cut off with its controller, looks like one that has ended. Its last commands are missing with no warning until it is back.
