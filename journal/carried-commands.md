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

The copies are written to their sockets before the mesh gets the command. Each gateway puts the commands of one beat into one note, and removes it once their controllers have been heard 2 s after the outcomes were due.
Rows reach history only if a controller falls silent, or if a gateway finds such notes at its start. So readers and the size of history are as before.

## When nobody can know

| the controller ends with | the command is | history |
|---|---|---|
| no gateway, or one whose links close | at both peers | has it |
| an orderly stop of any gateways | on their disks | has it |
| two gateways or more that fail | perhaps only in their memory, for up to a beat and a sync | warns |
| a gateway that falls silent with its links open | perhaps only there, since it may have been cut off first | warns |

`SilentControllers` already agrees on when a controller was last heard, and keeps that on the disks. So it also keeps the valves that the controller holds, and writes a `dropped` row for each, from 2 s before that time until 2 s after.

## What is left

- Gateways that crashed [long before a controller ended](bugs/stop-during-an-outage-warns-for-good.md) still warn.
- The warning stays even if the controller was only cut off, and writes all its rows when it is back. Withdrawing it would take a second kind of row, which every reader would have to match with the first.
- A gateway whose links are reset, and which is then cut off with its controller, looks like one that has ended. Its last commands are missing with no warning until it is back.
