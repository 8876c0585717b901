# The messages between a host and its radios

This is version 2, field by field. [The manual](../docs/formats.md#host-to-radio) says how a link begins and ends.

The link is a Unix socket or TLS. Each message follows its length in four bytes, lowest first. It is the number of its kind and then its fields, encoded as in the store. Times are signed microseconds,
dBm are doubles with the low byte first, and an optional field (`?`) follows a 0 or 1.

| from | kind | fields |
|---|---|---|
| host | 0, attach | version, address, whether it shares the radio's clock |
| host | 3, approach | as attach. It gives no radios yet: beats may follow, and then an attach |
| radio | 0, refusal | text. The link then closes |
| either | 1, clock beat | sent at, (the last beat's sent at, when that came)? |
| host | 2, command | radio, then one of the commands below |
| radio | 2, event | radio, its time, then one of the events below |

| command | fields |
|---|---|
| 0, listen; 7, measure energy | channel |
| 1, set overhearing | whether to pass on all frames |
| 2, join group | address? |
| 3, load acknowledgement | body, dBm |
| 4, load key | 16 integers, one for each byte |
| 5, transmit | frame (source, destination, sequence, body), channel, dBm, wants acknowledgement, retries, at?, CSMA? (least and greatest exponent, backoffs, busy dBm, listen meanwhile), seal? (base instant, a nonce of 13 integers), message bytes |
| 6, cancel | |
| 8, open window | channel, from, length, id |
| 9, load windows | from, period in signed nanoseconds, and a list of channel, offset and length |

| event | fields |
|---|---|
| 0, reception | frame, channel, dBm, the instant of its first bit |
| 1, transmit result | outcome (from 0: sent, acknowledged, no acknowledgement, channel busy, cancelled, too late), transmissions, the last one's first bit, the acknowledgement's body and dBm |
| 2, energy | channel, dBm |
| 3, window failure | id, cause (from 0: too late, no room) |
