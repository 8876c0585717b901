# Repeating receive windows

## Problem

A planned mesh gives each of Marrowind's 2,586 radios about 12 receive windows in a 33 ms cycle: 940,000 a second, against
30,000 frames. Opened one by one, each costs a wake-up of the host, two timers in the air and, live, a message on a socket.
So a host now loads a table, and the air must run it without stepping through it, yet exactly as if each window had been ordered.

## The radio catches up

The radio's rules for windows stay in one function, which now takes the time as an argument. With a table, the time of the next
change is only noted. Whatever touches the radio first runs the changes that were due. That is a fixed amount of work, because
only the first change can be held up by a frame, and each later turn wipes out what came before it. So the radio makes the first
change, finds the last window that has begun by a division and a binary search, and makes that one's changes.

A radio keeps a real timer while CSMA or a measurement waits for a window to close, and for each single window.

A second set of rules, which would say where a radio is at any time without its state, was not built. It would repeat all of
`radio.hpp`'s priorities, and could drift from them.

## Finding who must catch up

A frame is offered to the radios in range that are tuned to its channel, which is a bit set that tables leave out of date.

| option | verdict |
|---|---|
| let every radio in range catch up | not built. Each hears frames more often than its windows change, so this steps through every window |
| keep each radio's next window on each channel | not built. By estimate it still costs about one look-up a window under load |
| one calendar for the plant | not built. It needs one period for all, and clocks drift |
| for each radio and channel, 64 bits for the parts of its period | kept. The part is the top 6 bits of time × rate, so a radio in range costs one multiplication |

The bits only have to err on the safe side. Radios that they name catch up, and so do those that the old bit set has on the channel.

## Measured

`window_load plants/marrowind MODE 3`: 2,586 radios, 29,800 frames and 26,700 acknowledgements a second. The figures are
seconds of one core for a simulated second, over seven alternating runs on a busy AMD EPYC.

| | least | median | most |
|---|---|---|---|
| no windows: each radio stays on one channel | 0.12 | 0.14 | 0.16 |
| hosts open each window, from a bare heap with no protocol code | 0.54 | 0.67 | 0.79 |
| tables | 0.26 | 0.36 | 0.43 |
| tables, with the radios that must catch up prefetched (kept) | 0.22 | 0.32 | 0.39 |
| that, with fewer searches in a catch-up (no gain, so dropped) | 0.25 | 0.32 | 0.35 |
| the last, with a `listen` channel between windows | 0.32 | 0.49 | 0.57 |

An idle radio costs nothing. The index is about a tenth of the profile, and the catch-ups about a third.
A `listen` channel costs more, since every frame on it makes each such radio in range catch up.

Without tables, the records of `pilot` (`faults`, `crash-in-alarm`) and `marrowind-1000` (`crash-in-alarm`) equal bb34710's to the
byte, but for the wall time in `summary.json`.

## Reloading

A reload shifts each window by some microseconds. Taking only windows whose turn is still ahead would lose one that the shift moves
across the moment of the load. Opening whichever is under way would turn twice for one, and drop its frame. So the window under way
opens late unless it is the last one that the radio opened: the same channel, overlapping, and nearer to that than to the old table's next.
A test reloads at every microsecond around two windows, with five shifts.

A host with a clock of its own loads its table again after each clock beat, counted from a recent period. Translating the
original start would add the allowance for drift since then, which is 0.7 s after an hour.

## The property test

`TableOfWindows.ActsAsIfTheHostOpenedEachInTime` runs random orders twice, and compares all that hosts are told and the fates that the air counts.
A run ends where the host that opens its own windows is refused, because a frame has held up two already. A table has no such limit.

Of 11 planted bugs it caught 9. The other two, a cancelled turn and a reload while an ended window waits, have tests of their own.
Of 40,000 seeds, 8 differed. Reloads were the first suspect, wrongly. In all 8, two radios' windows ended in the same microsecond, and they drew their
backoffs in the other order.
