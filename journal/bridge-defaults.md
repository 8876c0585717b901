# Safe defaults for the bridges

Testers (models) used both bridges at 779c9f2a as a plant would. Every fault below needed no unusual option.

## A dead sensor's value in the default Modbus map

The map served a frozen sensor's last value for ever, and a fault's number too. The manual said to read the quality with it, but many masters read only values.

| option | verdict |
|---|---|
| NaN whenever the quality is not usable | One missed reading makes a value `stale`, and at q = 0.95 that is one poll in twenty. A loop would trip all day |
| NaN for a fault, and after three periods + D | **Chosen.** Two misses in a row leave the value in place, and the third is what trips many controllers anyway |

The cost: a value that the server restores from history with no known age is now NaN until the flow's next reading. A map of one's own keeps it with `last`.
The check from outside used to demand that every value was once sent. It now also accepts NaN, but only with the quality `fault`, or `stale` and an age over that limit.

## The word order of writes

`mbpoll` without `-B` wrote 42.3, and the valve confirmed 4.2e-8. That is within any range that starts at 0, so `min` and `max` can't catch it, and it is too large to be refused as subnormal.
No test of a value can tell the orders apart, so `--allow-writes` now needs the order stated. A map of one's own needs it only for a valve's value of several registers in a table that can be written.

## The default map as a map file

`modbus --map` printed a row for each value, and `--map-file` took a row for each number. Printing the second form would have broken every script that reads the first, so the reader takes both.
The first try put both sets of columns in one layout. That made a column `unit` in the second form pass in silence, where it had been refused as a slip for `unit_id`. Each form now has its own layout.

## MQTT on a narrow link

Every status is repeated every 2 s, which took 4,080 bytes a second for 60 slow sensors whose readings needed 1,064. On a link of 4,000, the broker lagged, and repeats and readings were dropped alike: 123 to 147 of 240 readings arrived.

| option | verdict |
|---|---|
| An option for the period of the repeats | No fix for the default, and a status would outlive a dead bridge for longer |
| Drop repeats while the broker lags a little | Not built. A large plant's repeats come 120 at a time, so one batch can fill a link for longer than a reading may wait, and the same flows would always lose |
| A queue with one repeat for each topic, sent a batch at a time, whose size follows the delay that the last batch caused | **Chosen** |

The first version probed the broker every 10 ms while repeats waited. The probes then took half of the link, and 224 of 239 readings arrived. With one probe for each batch, 240 of 240 did, beside 660 status messages (one run each).
In the unit test's model, every reading arrives on three narrow links, and every flow still gets repeats. On a wide link with a round trip of 200 ms, 2,400 flows each get at least 19 of their 20.

## Two sites on one broker

The client's name came from the prefix alone, and names hold for the whole broker even where `mount_point` keeps topics apart. It now comes from the plant's authority too.
The cost: a bridge that is restarted across `renew authority` has a new name, so the broker does not end its old connection at once.
