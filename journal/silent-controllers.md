# Gateways write that a controller fell silent

## The problem

Only a controller writes a flow's status into history. One that is killed writes nothing more, so history said `admitted` for as long as no other ran.
One that was cut off made its marks, and kept them in an `.unsent` file for the next controller in that folder. That left three holes:

- a kill during a write of over 5 ms lost the marks, since a mark can't wait for a disk ([the bug](bugs/slow-client-disk-delays-mark.md));
- a power cut of the controller's machine lost the last second;
- if no controller ever ran in that folder again, the rows stayed there.

In each, history was short and gave no warning.

## Options

All but the last were only thought through.

| option | why not |
|---|---|
| Put the file in shared memory | It mends only the first hole |
| The next controller writes the missing marks | There may be none, and it does not know when the last one stopped |
| Gateways store a row each second for each controller that they hear, and readers look for gaps | Every query of status would read the whole span a second time |
| Each gateway writes a row when it has not heard the controller for 2 s | A gateway in a minority, or one that comes back after a day, writes a mark that never was |
| One row for a controller, not one for each flow | Disks are indexed by flow, and a query of a span does not see who wrote the flow's last row |
| **Gateways agree on the silence, and write a row for each flow** | Chosen |

## The rule

A controller promises only while a majority of the gateways answers it. So take any set of gateways that meets every majority, and the last time T at which one of them heard it.
If they have all been without it for 2.5 s since, its promises ended between T and T + 2 s.

- Each gateway knows from a controller's grants and rows which flows it has admitted and not closed. Every pong says for how long the sender has not heard each controller.
- The flows and the date go into a note, once a second. So after a blackout the gateways write the rows at their next start, dated up to 1.1 s late.
- A gateway forgets a controller 6 s after writing its rows. One that was off finds that the others have forgotten it, and writes nothing.
- A flow that another running controller has admitted gets no row. That one writes its history.
- The row is an ordinary `degraded`, with an uncertainty of 2 s. A controller's own rows have none. So no stored format changes.
- Every gateway writes the rows, so that none has to be chosen. The reader shows such a row only if the row before it is `admitted`, or lies outside the query.

## Wrong guesses

- The first draft dated a restarted gateway's row by its own disk alone. A gateway that had been off through a controller's restart would then have put a mark into the time that it was off.
- It also left out flows that any running controller had. After a night's stop, the morning's controller would have hidden the evening's silence.

## Costs

- A gateway syncs once a second more while a controller has flows, unless a batch shares that sync.
- Each stop of a controller that has no standby adds a row for each of its sensors, from each gateway: about 130 bytes a row.
- A controller that comes back from a pause or a cut leaves two marks: the gateways' and its own.
- A cut-off controller that ends before it is back no longer leaves the exact time and reason of its marks, nor its rows of `lost` gateways. The gateways' row stands in for the marks.

## What its tester found

A model that did not write it ran 11 live scripts, with killed, stopped and paused controllers, standbys, and gateways that were off, restarted, blank or restored. It saw no false mark, no double, and no history that ended on a wrong state.
It tried no real partition. These remain:

- Two controllers that start together both write a gateway's first `working`.
- Only controllers write gateways' states, so one that returns while none runs stays `lost` until the next starts.

## Late marks

The tester also found that a primary which wakes from a pause stores its marks with their true dates, over a time in which its standby had the flows admitted. One that was cut off does the same.
After a pause of 15 s, history had a sensor admitted for 1.9 s of them, and a valve for none of the 9 s that were looked at. Only the last option was built.

| option | why not |
|---|---|
| Drop such marks, or date them at the return, since the gateways have written theirs | Gateways that were suspended with the controllers may write none, and history would then say `admitted` throughout. It also loses the record of the pause |
| The reader drops a late mark that has no gateways' row before it | The same |
| **A controller that has had the flow admitted since before such a mark writes `admitted` 2 ms behind it** | Chosen. Where it does not act, history errs towards `degraded` |

So the primary's mark stays, with its reason, and lasts 2 ms. It stands in full if the standby has stopped or has marked that flow since, and after its return until the primary admits the flow again.
`ReturningPrimary.*` has the tests. A primary answers the marks of a paused standby in the same way.

The first version answered any mark that came over 0.7 s late. A standby waits that long on purpose before it writes a mark that its primary lacks, so its mark was hidden, which `DifferingStandby.*` caught.
Now a mark is answered only if it is dated before its writer came back from a silence of a second.

## Two other writers of needless rows

**A Modbus server that takes writes** is a primary with every sensor open, so it wrote its own view of each beside the real controller's. Making it an observer of sensors would leave a plant
that is run through Modbus alone with no status in history. So it writes a sensor's rows as a standby does: only while no other controller has that sensor (`defers_sensors`).
With a controller running and the server paused for 3 s, four sensors had 16 rows before, four of them marks that the controller never made. Now they have 4.

**Each start of a controller,** and so each `send`, wrote `working` for every gateway. Dropping the first `working` would leave `lost` as the last word if a gateway came back between two controllers.
Folding repeats in the reader fails for a query that begins after the earlier row. So gateways note the last stored state of each gateway, and tell a new controller, which writes only what differs.

## The nine rows that were missing after a pause

An earlier check once missed nine rows of status after a controller's pause, and its record was not traced. A story now pauses a controller for 0.7 to 35 s, with and without a standby,
while its sensor fails, and looks for every change that it told of in history, to within 50 ms. In all 14 cases none is missing. So the lead is still unexplained.

Tests: `SilentController.*`, `PausedController.*`, `BesideABridge.*`, and `test_history.py`.

## Details that the manual leaves out

- A controller that can store nothing holds 250,000 rows. Beyond that it drops commands first, and queries for them say so.
- A change of status has a row from each controller when a primary and a standby both have valves. It also has if the standby has no valve open, once that has made a mark that no other controller made.
