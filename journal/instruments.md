# Typed values, and what their change does to old bytes

**The problem.** Every client read a payload as one float and a status. A meter with four variables took four flows, an on/off valve confirmed 0.5,
`watch` and `history` ignored the status byte, and a valve's watchdog time and safe position were in no file.

The lists now carry each flow's variables, and one class, `PayloadFormat`, reads and writes payloads for every client. The hard part is a change of type:
history holds the old bytes, and a device may keep its old file for months. A boolean `true`, read as a float, is 2.4e-38, which shuts a valve that was told to open.

| option | cost | verdict |
|---|---|---|
| A flow keeps its types, as it keeps its device | a new name, with new registers and no history | safe, but turning a float valve into a boolean is the commonest change |
| Date each format, and read by time | nothing on the air | misreads a device with its old file, and the rows around the change |
| A byte in the payload that names the format | 6 bytes for 5, on every message | payloads from before it have none, so they stay ambiguous |
| Seal messages with a key that depends on the types | nothing on the air | an old device falls silent with no clue why, and history still needs dates |
| **Each size of payload keeps one layout** | nothing, or a byte of padding after a change that keeps the size | chosen: exact for history and old devices alike |

Only the last was built; the others were ruled out on paper. Names and units are read by time, since a corrected spelling should not cost a byte.
Earlier releases kept no sizes, so a row from over a day before its size was listed is read as a float.

The price is that a valve now refuses a command of a size that its file does not know, even if both are one float. It can't tell that from a change of type.

A valve that only dropped a bad command in the library would still have sent its receipt, and the controller would have been told `confirmed`. So the valve's end asks its
listener first.

**Old lists.** Instrument lists often have their own `Units`, `Description`, `Valve` and `Fail safe` columns, with `FC` in the last and a Latin-1 degree sign in the first.
The usual check for misspelt headings would have refused those lists, so it covers the new columns only in a list that uses one of three unlikely headings.

**Modbus.** A flow's four registers can't grow without moving its neighbours', so each further value has the same addresses in another unit. Booleans and short integers stay floats
there, so a client that wrote 1.0 to an on/off valve goes on working once it is a `bool`. 32-bit integers can't, since a float would round a counter past 16,777,216.
