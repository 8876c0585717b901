# End-to-end tags in full, and the chance of a wrong serial

The exact construction in air version 5. [Serials and secrecy](serials-and-secrecy.md) and [merged tags](merged-tags.md) say how it was chosen.

## From end to end

A message's **trace** is its serial modulo the prime *P* = 2,654,435,761. The cipher is FF1 (NIST SP 800-38G) at radix 256, under the flow's message key.

A command's trace (4 bytes) and payload are enciphered as one block. The first 4 bytes of the result are the tag, and the rest take the payload's place.
Any other message must be legible without its tag, so it takes two steps, each of which adds to the tweak below:

1. The payload is enciphered, with a 0 and the trace (4) added. One of under 3 bytes stays in clear.
2. The tag is the trace, enciphered with a 1 and the result of step 1 added.

| tweak | bytes | holds |
|---|---|---|
| kind | 1 | 0 for any reading, 6 for any command, 133 for a bundle |
| flow | 2 | |
| serial | 8 in a command, or else 1 | a command's whole serial, or any other's low 4 bits |
| life | 3, only in a reading | the mesh's part of D, in µs |

Relays change the time left and a reading's kind, so the tweak has neither, nor the priority and q.

The receiver reads the trace off the tag. A change to any bit makes the trace random, so a message is authentic if its trace and its serial's bits on the air are those
of an acceptable serial. A valve accepts one serial for a command, and a gateway one for a report. For any other message it accepts 8:

| message | acceptable serials |
|---|---|
| with 14 bits | 8 blocks of 16,384, from one before the latest serial that the gateway knows. A heartbeat whose bits are zero has serial 0 in place of the last block. A valve may have missed a new term, so its heartbeats also give up two blocks: for the one from where this gateway last heard it, and for the one in which the term before ended |
| brief | 128, from 12 before the latest. If the flow would be past those by now at its `min_period`, or at its `period`, the 32 around each such serial take the place of the last 32 |

Gateways tell each other of every 32nd serial of a sensor, and of each new block of a valve's. A gateway that is further behind refuses a flow's brief
readings until one with 14 bits comes, within 0.7 s. After a jump of more than 6 blocks it needs the device's report, and [asks for it](admission.md).

After 16 messages in a row that decipher to noise, a receiver refuses the first that fits, and takes the second if it comes next.

### Merged tags

A frame to a gateway that is short of room may carry one XOR in place of several messages' tags. It then holds 13 usual readings, not 9. The gateway makes one
guess at each serial: the first with those bits, from 12 before the latest that it knows if the message is brief, or else from 8,192 before. It works out the tags,
and takes all of the messages or none. It refuses them without a try if two tags are equal, as they would cancel, or if a flow is unknown or had its last reading or receipt refused.

So a node merges only a reading, vital reading, proof or receipt of a flow that the same gateway has lately acknowledged:

| message | the last one was | and its serial is |
|---|---|---|
| brief | a reading, within 0.3 s | 1 or 2 further on |
| with 14 bits | within 5 s, and no proof unless this is one | not among the first 16 of a block |

The radio has acknowledged a frame before its tag fails, so its merged messages are lost, and counted as `bad_tag` drops. The gateway then puts **objections** on its
acknowledgements to that node, from the next on:

| objection | when | the node |
|---|---|---|
| without a flow | after each failure | sends again the frame that this acknowledges, and merges nothing for 0.25 s. That doubles, up to 64 s, while objections come within 64 s of a pause. Each flow must show a single tag again |
| with a flow | for each flow whose single tag is not the guessed one, within 10 s of a failure | does not merge that flow for 10 s, and for four times as long each further time, up to 3 hours |

### Wrong serials

| honest traffic | gets a wrong serial |
|---|---|
| a reading with its own tag | never. A wrong one would have to match both modulo *P* and modulo 16, and so be off by 16 *P* = 4.2 × 10^10. That is 67 years at 20 readings a second, or 2.6 million restarts, that no gateway heard of |
| merged messages, one of which is guessed wrong | never, since no two traces give a payload the same tag |
| merged messages, of which two are guessed wrong or one is noise | with a chance of 2^-32 a frame. Objections keep that to a few frames for each relay and fault. With 200 such frames a day, it is once in 58,000 years |
| from a device whose key is outdated, or whose deadline the gateways don't know, which is noise | with a chance of 16 × 8 / 2^32 = 3 × 10^-8 at each gateway that hears it, and (8 / 2^32)² = 3 × 10^-18 for each message after those. With 100 such devices a year, each heard by 3 gateways, that is once in 110,000 years |
| a receipt, at a gateway that has not heard of a takeover | with a chance of 8 / *P* = 3 × 10^-9 for each valve and takeover. With 40 valves and a takeover every day, that is once in 22,000 years at most. The controller then matches it with no command |

## With the hop key

A thief can guess at 32-bit end-to-end tags. A forged command has 1 chance in 2^32, and any other message at most 8. After a flow's deadline has changed, its readings have 8 more for each of
up to three former deadlines, at each gateway that has yet to hear the new one. A radio takes in
at most about 1,200 commands or 2,000 readings a second, so one guess takes at least 40 days at a valve, and 3 days at each gateway radio. It forges one
message with a random payload, whose serial may then shut out the flow's true ones. The attempt fills a channel for all that time, and every failure is
counted as a `bad_tag` drop. Past 16 failures in a row, a flow's guesses are worthless, and its next true message is refused too.

A [merged tag](#merged-tags) has 32 bits too, and gives a forger one try a frame. A frame that passes may forge all of its messages, up to 16, but a radio takes
in fewer than 600 frames that merge a second, so that is the slower attack. A relay that alters a reading spoils the others that a later relay merges with it. Objections
stop that after a frame or two.
