# One owner for where a valve stands

**Problem.** Testers, who are models, found eight ways in which a valve that had failed safe was shown at its last command, or the reverse. Each client pieced the state together from what it had happened to hear:
`ValveFlow` had the last receipt, `FailSafeWatch` the last action with a receipt of its own, the bridges their own last write, and nobody looked at the watchdog. Gateways had their part only in memory, and gave it only at a hello.

## The client

`ValveState::describe` takes the last receipt, the last action and the watchdog, and fills in three fields of `FlowStatus`. `on_charge`, Python, the bridges and the page read those.
The watchdog is the one that the valve has reported, or else its row's.

| it knows | `last_confirmed` | `watchdog_ran_out` | `fail_safe` |
|---|---|---|---|
| a receipt within the watchdog's time | the command | | |
| an older receipt | | when | |
| an action, and no receipt since | | when, if there was ever a receipt | the action |

**Why the second row is not called a fail-safe.** A client that is cut off, or a valve whose way up has failed, looks the same, and the valve may then be at any command. So that row says only that the position is unknown.
A Modbus register with the substitute `last` must hold some number, and takes the fail-safe value, which is the likelier one.

**One gateway's memory may be old.** It may have an action, and not the receipts that went to two others. So a recalled action counts at once, but the application is told of it only 0.2 s later, when the others have spoken.

## The gateway

These were weighed, and only the last was built.

| option | why not |
|---|---|
| Clients search history | A valve may have been silent for a week, and a search reads all of that, for each client and valve |
| A note with every receipt | It doubles what each receipt writes |
| A note now and then | After a crash, a slow valve's last command would be an earlier one: a wrong answer |
| A note every 5 s with a place in the log, and a start reads on from there | Built. The place lags by one note, since a gateway's own rows are in its log before they are on two disks |

A start reads at most 64 segments, which bounds the first one after the upgrade and one after a repair. Repair's pages feed the memory too, so a new disk learns it with its rows.

A recall gives ages, not dates, so that a step of the clocks changes nothing that a running gateway has heard. Only what it has read from its disk is aged by its date.
One flag, `Client::lacks_valves`, is set by new lists and by evidence that is withheld. That covers a hello, a wider scope and a pause.

## Restarts

A restarted valve stands wherever its program starts it, and had nothing to report until its watchdog fired.

| option | why not |
|---|---|
| A gateway notices the new life in a report | The valve may have obeyed a command before its first report, and a slow valve's position would then be lost for nothing |
| A flag in every report | A lost one is made up for only after 4 to 20 s, and only one gateway's memory has it |
| **The valve tells of its start as it does of an action** | Built. It repeats that until two disks have a `valve_start` row, and gives up once it obeys a command or fails safe. A valve without a fence says nothing, so a first start costs no air |

The row's time is halfway between the start and the report, where both the last old receipt and the first new one are furthest from it.
A replaced valve has no fence, so each gateway ends the receipt that it remembers when the lists change that valve's hardware.
A valve that is off, or has lost its `.boot` file, still keeps its `last_confirmed` until its watchdog is due.

## Formats

No format of 0.4.0 has changed. `FailSafes` has one more field, and a release without the note ignores it.
