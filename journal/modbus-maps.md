# Modbus as a DCS has it: a user's map, and values from the start

A trial on a unit of 279 flows found no coils, single or block writes, or map of one's own. And 8 s after the server's start, 104 of 267 readings had no value.
Options without numbers were rejected on paper.

## One mechanism for both maps

A **point** is one number at one address, with its type and scaling. A **layout** says which points a request touches, and the bank reads and writes points
over a **process image** that knows nothing of registers. The default map could not simply be a generated file: its gaps read as `none`, functions 3 and 4 share a table,
and a write of several values lies over the quality's address. So it is a second layout, which works its points out.

## What a client can't see

- **A map with no quality.** A DCS that reads only a value would show a dead sensor's for ever. An exception would blank the whole block for one sensor. A marker such as -32768
  does not exist for a bit, and 65535 is a plausible count. So the file must say: a row for the quality, or a substitute, which may be `last`.
- **A value too large** stops at its type's limit, and the flow is a `fault`, as it is outside `min` and `max`. A sixth quality code would have been more exact, but existing clients know five.
- **`holding` with 40001** is a valid address on the wire, and nearly always meant as a reference number. It is refused, with both ways to write it.
- **Scaling by two points** is there because 100 / 27648, typed as 0.00361690, makes full scale 100.00005, which a valve with a `max` of 100 refuses. Scaled writes are rounded to 12 digits for the same reason.

## Writes

- **Part of a command.** A pump's `speed` in a register and its `run` in a coil is common, and takes two requests. Filling in the rest from the last write would send that write again, perhaps minutes later and
  after the pump had failed safe. Holding the first half would answer for a command that may never go. So one write gives all the values, and a map that makes that impossible is refused.
- **All or nothing** holds for mistakes in a block, since one wrong value suggests a shifted address. It does not hold for reaching the valves: one dead valve would have every other valve of its block fail safe.

## The age of a value from history

This machine's time of day less the row's was the first plan. But clocks need not agree, and a server that is 5 s behind would call a stale value good.
Next the server looked up the row of its first live reading, and so had one moment on both clocks. I wrote that this never understates an age. [It does](bugs/modbus-value-seems-younger-after-clocks-go-back.md), once the gateways' clocks have been set back.

## What gateways remember

Each gateway now keeps, in memory, each flow's last arrival that it heard or stored a copy of, and tells all of them in one message. That gives the age, by monotonic clocks alone, and spares most searches.

- **Is it the last?** Two gateways know of every acknowledged arrival. So the latest of the answers is the last, if at most one gateway has not answered or has restarted since it was sent. Otherwise history decides, as before.
- **A copy has no age.** A batch may have waited at its sender or on the wire for any time, and its own dates are times of day.
- **One pass over the disk** for all flows would also serve after restarts, but gives no age, and reads an hour of rows if one sensor is silent.

## What the searches cost

History is asked flow by flow, and each search passes over the recent rows of all flows. The plants had three gateways of eight radios, with the devices one hop away. Everything ran on two cores of a busy machine, alternately, three times each.

| plant | flows with no value in the first answer, before | after | until all have one, before | after |
|---|---|---|---|---|
| 93 flows at 1 s and 186 at 16 s | 277 to 279 | 0, 0, 32 | 15.9 to 16.1 s | 0.8 to 1.3 s |
| 1,950 at 1 s and 624 at 4 s | 2,545 to 2,572 | 411 to 457 | 4.2 to 4.3 s | 4.1 to 4.3 s |
| 624 at 50 ms and 1,950 at 16 s | 2,369 to 2,476 | 1,758 to 1,837 | 16.3 s | 16.3 s |

The first answer now comes after 0.8 to 1.2 s, not 0.1 s, so in the last two rows most of the gain is live readings. I had guessed 400 searches a second for the second plant, and it is far fewer.
**So the feature does its job on a unit, and little on a whole plant.** The fix is one query for every flow's last row, which a gateway could answer in one pass. These figures are from before gateways remembered last values.

In the last plant, searching flat out took a gateway from 29 or 30% of a core to 37 or 38%. Held to a quarter of the time after a first burst, it takes it to 32%.

## Carrying an alarm

The last plant's gateways acknowledged 12,450 to 12,650 readings a second, with `--router etx`; on those two cores the planned mesh had reached 9,200 after a minute. A client read all 2,574 flows four times a second, for 8 s.
In each run's last scan at most one flow was not `good`.

| server | share of a core | a request of 124 registers, p99 | worst |
|---|---|---|---|
| before | 9.6, 11.7, 10.9% | 1.6 to 1.8 ms | 6.7 ms |
| default map | 11.1, 11.6, 12.6% | 1.5 to 2.3 ms | 11.0 ms |
| a user's map of 7,722 rows | 12.0, 11.4, 13.1% | 2.0 to 2.1 ms | 5.8 ms |

The target was half a core, so nothing was tuned.

## Details that the manual leaves out

- In the printed default map, the addresses, `unit` and `register_type` may be edited, and a column for scaling added. `--map-file FILE --map` prints such a file in the usual form.
- An address that could be either an offset or a reference number, as `coil` with `00001`, is refused.
- A map's rows follow their flows by name through changes of the plant. The substitute `last` takes only a value that has the present units.
