# Merged tags

## The problem
With one or two radios, a gateway's time is what binds. A frame held eight readings of 100 bits, 32 of them the end-to-end tag. A prototype that sent one XOR of the tags on the last
hop went from 0.91 to 0.99 on Marrowind with two radios, but it had no cipher and no bad readings.

## The cipher
The tag was the first 4 bytes of one FF1 block over serial and payload, so a reading could not be read without it.

| construction | verdict, on paper |
|---|---|
| CTR mode by serial, and CMAC | can be merged, but a serial that comes twice repeats a keystream, and single tags need guessing again |
| **FF1 over the payload with the serial as tweak, then over the serial with that as tweak** (kept) | a single tag still gives its serial away, and a guessed serial gives the tag. Twice the AES blocks |
| up to 8 guesses a frame | a second guess is wrong for two readings at once, which passes once in 2^32. One guess that is wrong for one reading never passes |
| a second sum, to locate the bad reading | gives a forger a try for each reading of the frame, and costs 32 bits |

With one guess, the relay has to know that it will be right. It merges only what closely follows a message that the same gateway took from it.

## Bad readings
The radio acknowledges before the host sees the tag. An answer by a frame of its own would contend with a relay that is mostly busy, so it rides on that relay's next acknowledgement,
a cycle later. Keeping the last frame to send again was not built: it would be two cycles late. Only pausing would cost a relay its merging for as long as one device is bad, so the gateway names the flow.

| two radios, 25 s of alarm | frames spoilt | promised share |
|---|---|---|
| two sites of Marrowind's kind, no fault | 0, 0 | 0.59, 0.72 |
| the same, with every reading of one flow in 50 altered from its 151st on | 15, 19 | 0.57, 0.70 |
| one of those and a `works` site, with a gateway off for 6 s and back with an empty disk | 1, 1 | |

## What each part gained
The backbone was changing meanwhile, so compare only within a table. A single run varies by 0.05 or more.

On-time share with admission off, then promised share with it on, at "Test objections from end to end, under every router":

| site and radios | single tags | merged |
|---|---|---|
| Marrowind A, 2 | 0.853, 0.47 | 0.896, 0.59 |
| Marrowind B, 2 | 0.902, 0.64 | 0.969, 0.72 |
| Marrowind A, 1 | 0.227, 0.09 | 0.220, 0.15 |
| `works`, 2 | 0.685, 0.39 | 0.759, 0.35 |
| Marrowind A, 8 | 0.991, 0.94 | 0.993, 0.95 |
| `works`, 8 | 0.980, 0.85 | 0.968, 0.82 |

With one radio, commands took the gateway off a third of its appointments, and the cell collapsed either way.

A little later, with admission, the mean of ten runs, seven of them with two radios:

| tags | time left of a brief reading | on time | promised share |
|---|---|---|---|
| single | 7 or 8 bits of 1 ms | 0.857 | 0.679 |
| merged | 7 or 8 bits of 1 ms ("Code readings in fewer bits, and prepare one tag for a frame to a gateway") | 0.914 | 0.783 |
| merged | the short time, 10 bits | 0.926 | 0.827 |
| merged | 8 or 9 bits of 0.5 ms (kept) | 0.923 | 0.809 |

The last two can't be told apart. The kept one rounds no more than the short time does above 64 ms, and its two bits let the ninth and the thirteenth reading fit.

## Wrong guesses
- I took three bits to be worth a quarter of a millisecond at each hop. They were not.
- A full frame has 8 messages, not 13. Most appointments were of 9 ticks or fewer, and a third of the messages were vital readings, proofs and receipts. So those are merged too, and
  each form is coded against the last usual reading's.
- Grouping by form saves nothing on paper, since it splits the run of flows, and each step then takes a bit more.

Not built: leaving the rank and home channel out of appointments. That is 12 bits, 1.4% of a full frame, and the receiver would have to remember both for each child.
