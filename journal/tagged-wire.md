# Tagged fields on the wire

## The problem

A message was its fields in order, with no tags or lengths. One more field in any of them raised the wire's version, and two versions
did not work together. Both 0.2.0 and 0.3.0 therefore stop the whole plant, with every client.

## Options

| option | for | against |
|---|---|---|
| A length before each struct, and new fields at the end | The fewest bytes | A format of our own, which no tool reads |
| Google's protobuf, with generated classes | Keeps unknown fields | A second set of structs to copy each reading into and out of, and a library that every client must link |
| protozero over the existing field lists | The same standard encoding, headers only, and no struct changes | Unknown fields are dropped, not kept |

Only the third was built. Tags are places in a list and not written numbers, so nothing but a test stops a reordering.

Stored formats were left alone. They have versions and migrations already, and tags would add about a third to each row.

## What a node does with what it does not know

Skipping is right for a reader, and wrong for three other kinds of node:

- **One that digests.** A gateway hashed a list of checkpoints as it had encoded it, and a client hashed it after decoding and encoding again. With one more
  field the two differ, and the client would wait for good for a list that it has. The digest now covers the stored form of four fixed fields.
- **One that stores.** An earlier gateway would drop a new column from the lists, find another checksum under the same version, and in half of the cases overwrite
  the others' copy. Carrying unknown bytes along would need a member in each of a dozen structs, and `apply` would still lose them. So lists, rows, checkpoints and keys are taken whole or
  not at all. Zeros are not sent, so that matters only once someone uses the new column.
- **One that parses stored rows.** An unknown kind of row ended the reading of its batch, and hid the rows behind it. Kinds are now plain numbers.

A client closed its link on an unknown message, and `run` threw an exception. Both now ignore it.

An absent field could have been read as its initialiser. Then changing `whole = true` in a header would change the meaning of old bytes, so it is read as zero.

## Cost

Processor time for a reading in an `Evidence` message, the best of 15 rounds on a busy machine:

| readings a message | bytes before | after | to encode, ns, before | after | to decode, before | after |
|---|---|---|---|---|---|---|
| 1 | 27 | 33 | 62 | 108 | 109 | 171 |
| 20 | 22 | 30 | 27 | 52 | 27 | 47 |

A reading costs a controller about 7,000 ns in all, so that adds under 1%. `gateway_load 3 30000 8`, alternately, on three cores that were shared with compilers:

| | busiest gateway, cores | controller, cores | steady p99, ms |
|---|---|---|---|
| before (2a7c07fd) | 0.47, 0.34, 0.35 | 0.20, 0.21, 0.21 | 4.6, 21, 15 |
| after (35cc4570) | 0.38, 0.38, 0.37 | 0.21, 0.22, 0.21 | 12, 18, missed |

In the last run the controller's loop was 255 ms late once, and 3,559 readings missed. The delays say more of that machine than of the encoding.

## Testing against the next release

A second whole build would add minutes to each check. `punctual-later` compiles seven files again with one more field in eight structs, and links
them ahead of the product's libraries. It shows that two releases work together under load, and can't show that a real next release keeps the rules.

## Details that the manual leaves out

After `Hello`, a controller is told each valve's owner and serial.

| what a part does not know | what it does |
|---|---|
| a field or a message | skips it. A gateway counts such a message in `bad_messages` |
| a field within lists, a row, a checkpoint or keys | a gateway refuses the whole message and reports `trouble`, since it would lose data by storing it |
| a kind of row, or a checkpoint's contents | a gateway stores and serves it as it is |
| an enum value | reads it as a cautious default where there is one. Otherwise the message is malformed |
