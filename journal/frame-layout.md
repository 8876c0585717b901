# The layout of a frame

[The manual](../docs/formats.md#on-the-air) has the outline. This page has the fields, and describes today's format.

A beacon has the network's id and shared time, the sender's distance from a gateway, its private clock under the hop key, and any notice of a new plan or new channels.

| field of a data frame | bits | holds |
|---|---|---|
| kind | 2 | 0 |
| clock | 7 | the low bits of the receiver's clock, in units of 4 ms. The tag covers the whole clock, so a recorded frame is worthless after half a second |
| first | 1 | no frame on this link has been acknowledged yet |
| next channel | 2 | which of the appointment's channels the next cycle uses |
| asks clock | 1 | the receiver is to answer with a clock frame |
| parcels | 1 or more | up to 6, each after a 1 bit, and then a 0 bit. Each has its device, its route if it goes down, and contents that are sealed under that device's key |
| messages | the rest | up to 16 |

Each message has its flow, as a step from the one before; its kind, q, priority and length, which take a bit or two if they are the frame's usual ones; the low 4 or 14 bits of its serial;
its time left, in 8 to 10 bits and rounded down; its payload; and a 32-bit tag. A command has its whole serial when its controller is unsure what the valve has seen.
Its kind says whether it set out with over 1 s of life, and its seal whether its controller may have been replaced through a gateway that it does not hear. A valve that has just started needs both.

A proof has one bit for whether it speaks for priority 0 or a loop. An extra one has its flow's rank in that place. Each sibling in a heartbeat has 4 bits for its flow's distance from the signer's, or 12 for its number, and 14 for its serial. Where its tag is merged, a sensor's proof or vital reading may have only 4 bits of its serial ([heartbeats](mesh-heartbeats.md)).
A whole receipt's payload is its command's. A bundle has a count, and then each one's age in a byte and its payload. The last has no age. [Bare receipts](bare-receipts.md) have only the ages, and then a CRC-16 of the payloads.
The length tells the two apart. Two bytes are too short for FF1, and go through six Feistel rounds of it.
A valve's fail-safe actions travel as a proof, with their ages. A grant tells the valve that they are stored.

An acknowledgement is usually the standard's 5 bytes. A long one has 6 bytes of news and a 24-bit tag. The news is the onward path's delay statistics, its queues, and which flows are shed.
If frame numbers have shown a gap, 4 more bytes name the sender, the first missing number and how many are missing. The sender repeats those messages.

## From end to end

The cipher is FF1 (NIST SP 800-38G), which keeps a payload's length and needs no nonce. Its tweak has the message's kind, flow and serial, a reading's deadline or a command's life, and the payload's **meaning**:
a 32-bit digest of its values' names, types and units. A gateway tries the flow's last four deadlines, and four meanings: the one that the sensor's reports state, and the flow's latest.
A command has the meaning from before any units were filled in or respelt. A valve tries only the one that its file gives, and its proofs have the verdict `over_rate` while commands fail to open.
A proof's tweak also has its epoch, and the 550 ms step of network time in which it was sent. Its first byte is in clear, and ends in that step's two low bits. A command's tweak has a digest of the hop key, and the step in which it expires.

A full frame to a gateway may carry the XOR of several messages' tags in their place. If the gateway can't verify that, it drops them all as `bad_tag`, and tells the sender to stop merging for a while.
