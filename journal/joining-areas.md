# Joining the areas of a complex in the client

**Problem.** One plant of 60 gateways misses 99% of its readings, since every client is sent everything and one majority spans the site ([ten plants](ten-plants.md)).
Three designs were weighed on paper and in virtual time: areas inside one plant (about 45 files know the quorum, and isolation would have to be proved), thinning what clients are sent (failed twice, and gives no isolation), and separate plants that the client joins.
The last carried 126,000 messages/s in virtual time with none missed, and changes no rule of the gateways. This entry is about how it is put before users. [The benchmark](complex-benchmark.md) has the live figures.

## One file for three kinds of folder

A complex has plants, state folders and clients' folders, one of each for every area. `complex.toml` maps areas' names to folders, so all three use it.
`LivePlantOptions::areas` then replaces each of a command line's folders by the area's own, and all the rules for one plant apply unchanged, such as that `PUNCTUAL_STATE` never leads to another plant than the one named.

| other option | why not |
|---|---|
| find a client's areas by listing its subfolders | a copy that lost a subfolder would give answers that lack an area and don't say so |
| one state folder for the complex | a running plant could not join without moving its disks. As it is, its line names the folder that it has |
| one authority | every area has a `GW-1`, and a stolen gateway would open all |

The state folder's file is only ever appended to, since a user may have written it.

## A process for each area

`run`, `provision`, `watch`, `controller`, `links` and `credential` fork once for each area, and the child runs the code for one plant (`cli/side_by_side`).
The first plan was one loop with a `ComplexClient`. But those commands block, in `connect`, in a survey's 2.5 s and in asking for a majority, so each would have had to be rewritten for a dead area to delay nothing.
One loop is also too little for ten busy areas: a client takes 0.2 of a core for each. The page needs the areas' boards in one process, so it has a thread for each. So has Python.

`run COMPLEX` gives each area a simulated air of its own. Only `sim` shows what neighbours cost each other.

## Names

`AREA:NAME` counts as that only if the first part is an area, since flows may have colons of their own. A bare name needs every area's lists.
While an area is away, a reader gets what the others have and a warning. A valve's bare name is refused, because the absent area may have the valve that was meant.
A bare loop is in every area that has it, as that is how a loop across areas is declared. The price is that copies of one plant show all their loops as joined.

## The credential is a copy

| option | after `renew` in an area | `cp -r` or `tar` to another machine |
|---|---|---|
| links to the areas' client folders | up to date | broken |
| the real folders, with links from the areas | up to date | right, but an area's backup lacks its clients |
| **copies** | stale, as any client's on another machine, and `renew` names it | right |

Repeating the command copies again, and keeps a client that an area has already if its rights are the same. That is also how an existing client or a new area joins.

## Python

A connection falls silent when its program hangs, so that a standby can take over. With one independent connection for each area, a program that waited for the sensor's area would have looked hung in the valve's.
So the areas' sessions share one sign of life and one doorbell.

## The front page

It is fetched twice a second, and has at most 40 alarms and 50 loops, the worst first. With every flow of ten areas marked and reasons of 300 bytes, a test holds it under 100 kB/s. Three small areas take 1.7 kB each time.
In headless Chromium, on a busy machine, an area whose gateways were frozen showed as lost after 1.3, 1.1 and 1.1 s, and one that was killed after 1.1 s.

## The trial

A model that had not written it set up three areas from the manual's page alone, adopted one while it ran, closed the Python loop, and froze and stopped areas. No wrong valve moved. It did not try C++, `--addresses` or a browser, and the commands were on main before it began.
It found three ways in which `credential` gave other rights than the user meant, and all are now refused: a forgotten name made a client called after the area, which commanded everywhere; `--only` seemed to narrow a client that kept its other areas; and `--only` could leave out the area that was to be commanded.
It also found that areas were printed in the order in which they ended, and that `send` did not name the area. A test found that Python's `lacking` named an area that was still being dialled.
