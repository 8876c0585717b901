# A payload says what it means

**Problem.** Testers of four parts, all models, showed one fault in nine ways. A message did not say under which row of `flows.csv` it was made. Live readers assumed today's row.
History compared the gateways' dates with the clock of the machine that had made the change, and judged every row by today's limits.

## Options

All but the last were rejected on paper.

| option | verdict |
|---|---|
| A revision number on the air | Costs air in every reading. Two copies of a state folder can give one number to different rows |
| Demand a new payload size for each change of units | There are few sizes, each costs air, and it does nothing for limits |
| Note the serial at which each change took effect | Only the device knows that, and it may go back to an old file |
| Seal the limits too, as the sender knew them | Devices' files have no limits. A new `max` would trip every valve until its file was copied |
| Store a digest of the limits, and keep their history in the lists | A client that gets the lists a moment after a gateway would call sound readings faults |
| **Seal a digest of the values and units. Whoever first knows the lists adds the limits by value** (kept) | No bit on the air, and no date |

## The design

- The digest is the payload's `Meaning`. It is part of the cipher's tweak, so a message opens only with the right one. A gateway tries four, the flow's latest and the one that the sensor reports, and a valve only its own.
- The `Label` is part of `Payload`, and not a field of `Reading`. So `format.unpack(reading.payload)` in a program written for 0.3.0 becomes right when it is built again,
  and no bridge can forget to keep the label with a last value. `pack` sets it, so a program that holds an old format sends commands in the old meaning.
- A label that is not among the flow's own is ignored on sending, since programs pass one flow's bytes on to another.
- Live interfaces give a payload of another meaning as a fault with no numbers. A register and Python's `reading.value` have no room for units. History gives the old units, with the same fault.
- A gateway tries the terms with which the device was last heard first. Wrong terms decipher to noise, and noise that is tried on every reading would fit a serial in the end.
  The code for former deadlines had that flaw. It also forgot those terms at each change of the lists, which spoiled merged tags.

## Blank units

At first a blank counted as a unit, so filling it in stopped the valve. Now `Fillings` traces each revision back to the row whose blanks it filled. Commands are sealed with that original meaning,
and a gateway gives the label in force to any reading with the same original. Devices' files have their flows' revisions, so both ends work it out alike, with no moment of handover.
A blank is filled only once, or bar and kPa would be joined through it. Labels stay digests of the row itself, so stored rows keep the units of their time.

To have gateways learn each valve's meaning from its reports was rejected on paper: commands would be lost from the copying of the file until the report.

## Rows of earlier releases

They have no label. At a flow's first change, `Directory::unlabelled` notes its limits and last revision, and such rows are read by that for good.
If the flow had two meanings of one size by then, blanks aside, only the distrusted dates could choose. The rows then have their numbers, no units, and a fault that names the candidates.
Limits that were changed under 0.3.0 left no trace, so those in force at the upgrade are used.

Clients of 0.3.0 skip the label, and misread as they did. The rule that a size keeps its layout stays for their sake. Gateways label their commands with the meaning in force.

## Costs

- A renamed value now stops a valve, and faults a sensor, until the file is copied. Units [no longer change](kept-units.md).
- A stored row grows by 1 byte, by 5 more if it has values or units, and by up to 10 for limits.
- A forged tag is tried with up to four meanings times four deadlines.

**Tests.** `ChangingValues.*` edits rows at random with clocks up to two days wrong, while the device's file and the program's formats lag. It checks the library, the process image, MQTT,
the valve and three kinds of history. Python and the page call the same `unpack`. Also `ChangedUnits.*` and `Revisions.*`.
Of 200 swarm seeds at edb800d4, 68 drew old files. None broke one of the four promises, beyond what the fault model excuses. Two of the 68 left a flow marked after the faults, as did two of the other 132. Those were not traced.

## Details that the manual leaves out

A stored row has its payload's meaning and the `min` and `max` of its time. Bits 8 to 11 of its `code` say which of those follow it.

A row from a device with an old file has that file's units, and is a fault. Rows of 0.3.0 and before name no units. If their flow's units were changed under that release, history gives their numbers alone, as faults that say so.
