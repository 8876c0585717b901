# Serials and secrecy

## The problem
A brief reading has 4 bits of its serial. A gateway found the rest by trying the 32-bit CMAC with one serial after another, up to 2,048. Each wrong
try fits once in 2^32, and a heavy alarm made 100 a second, so a reading got a wrong serial once in 16 months. A forger got the same 2,048 tries.
Payloads were in clear, and a usual reading has no bit to spare: at 100 bits, eight fit a frame.

## Fewer tries are not enough
Once in 10,000 years allows one wrong try in 73 s for the whole plant. Sharing every serial by wire would still make more than that at each failover.
So the tag had to stop being a test of a guess. If it is a permutation of the serial, no two serials can fit one message.

| construction | verdict, on paper |
|---|---|
| CMAC plus the serial, and CTR mode by serial | the serial can be read off only with the plain payload, and the keystream needs the serial. With the tag over the ciphertext it works, but a serial that comes twice (two controllers with one term, a lost boot counter) repeats a keystream, and a relay can add 1 to a tag to get the next serial |
| SIV: the tag is the nonce | 32-bit nonces repeat after about 65,000 messages |
| a Feistel network of two rounds | a changed tag leaves a heartbeat's one byte as it was once in 256, and then shifts its serial |
| **FF1 over serial and payload** (kept) | no nonce, no keystream, and any change garbles both. It costs 11 AES blocks for a usual reading, against 1 to 2,048 CMACs of 2 |

Nettle has no FF1, so its 50 lines are ours, checked against Bouncy Castle's. The block has room for 32 bits of the serial. The low 32 would not do,
since a controller's term is above bit 28. The serial modulo 2^32 − 5 makes terms whose numbers differ a little collide, so the prime is near 2^32 over
the golden ratio.

## Which 8 serials
The gateway now knows a true reading's serial at once, but may accept only 8 values, which span 128 serials. What does a gateway that has not heard
the flow lately do? Promised share, mean of seeds 1 to 3. "Peak" is 1,000 of Marrowind's sensors at 50 ms for 30 s. One run of a `works` site varies
by about 0.03.

| design | Marrowind `alarm` | `crash-in-alarm` | peak, and messages/s | `works` 1, 2, 3 | true readings refused in a run |
|---|---|---|---|---|---|
| version 3, at 904b622 | 0.9946 | 0.945 | 0.921, 20,018 | 0.776, 0.769, 0.732 | 0 |
| no reading is brief ("Try sending 14 bits of every reading's serial") | 0.9945 | 0.942 | 0.870, 18,905 | 0.726, 0.752, 0.713 | 0 |
| each gateway by itself ("Encipher each payload with its serial, in air version 4") | 0.9938 | 0.944 | 0.920, 19,992 | 0.755, 0.788, 0.737 | 300 to 1,100 |
| gateways share every 32nd serial (kept) | 0.9945 | 0.946 | 0.917, 19,932 | 0.762, 0.759, 0.741 | 0, and 94 in the crash |

Over seeds 1 to 6, `works` 1 gave 0.781 with version 3 and 0.767 with the design that is kept, each good to about 0.01.

Ten more bits cost 5% of the peak. Sharing can't be told from its absence in the share, but the readings that it saves come in runs of up to 13 on one
flow, which is what marks a flow. It takes one entry on the wire for each 32 readings, to every gateway.

Not built: holding a far reading until the next confirms it, which makes it a period late; and a source that goes long when its gateway changes, which
it can't know, since relays choose.

## Wrong guesses
- I took sharing to be enough. The story in which gateways' radios acknowledge 255 readings and lose them then failed: nobody heard the flow, and its
  source did not know. The time since the last reading says where it should be, so two tries go to each declared pace. That changed no run above.
- Encryption made an old fault worse. A device with an outdated key was refused but for luck, and a lucky message still had its true payload. Now it
  would be noise marked good, once in 4 years for each such sensor at 4 readings a second. Hence the rule of two in a row after 16 failures.
- Adding the deadline to the trace, so that an outdated one gives a far serial and not noise, would let a relay replay old readings after a change.
