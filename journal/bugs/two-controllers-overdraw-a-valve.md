# Two controllers and one valve's window

**How it showed.** Swarm seeds 900538 and 901977 broke `shared_window`, with 21 promised misses in a window that allows 20.

**Wrong guesses.** The refund of assumed misses, the bids for valves, and the mark before a lost command. None had a part in it. "By one" was wrong too: the checker stops at the first miss too many.

## Both seeds were false alarms

A trace of each controller's account beside the checker's list showed every real miss charged. The two differed in how far apart the misses were.

| seed | first and last miss, at 50 ms | commands between them, by the checker |
|---|---|---|
| 900538 | 28.7 s and 150.0 s, with 3 s of blackout | 1,532 |
| 901977 | 16.9 s and 171.9 s, with about 25 s of pauses and blackouts | 919 |

The checker left out the primary's commands while its last stated cause was `other_controller`. After a blackout the new primary had the valve, but was `pending` for 45 s or more, which states nothing.
So 900 and more commands that went out were not counted. It also erred the other way, and counted the commands that a `pending` primary turned down.

It now leaves out exactly the unpromised commands that ended `not_sent` while their application had not been told that it is in charge.

## A real hole, found by writing the argument down

A miss may leave a window only when 1,999 messages have followed it. So each count of messages has to begin after the last miss that it ages.

| misses | aged by | why those follow |
|---|---|---|
| a controller's own | its own commands | it settles them in order |
| those in another's account | commands since that account was read | they were counted before it was written |
| another's escrow | **was:** the same | **they need not.** Its writer promises under that escrow for as long as nothing changes |
| its own, by a successor's count | **was:** commands since its last account was read | **they need not,** for misses that it could not save |

A standby with a minority of the gateways takes the valve and sends 2,000 commands, while the primary promises on. The primary then has its escrow's misses and dies, the split heals, and the standby admits the valve with a whole budget.

**Fix.** An escrow ages only from when its writer is found gone: a majority has not heard it for 2 s, so its promise has ended. Sensors had that rule already, so the case for valves was deleted.
A controller that had an escrow ages its own window by that count too, and a predecessor's unsaved commands age an escrow only if it had found the writer gone. The cost is 2 s more in the window.

With that every row holds, the four points of `docs/promises.md` show that each miss is in some account or escrow, and no account forgets one early.

**Tests.** `Budgets.APendingPrimarysCommandsAgeItsStandbysMisses` (a story that the old checker fails), `LedgerTest.CommandsThatAreTurnedDownAgeNoMissOfTheOtherController`,
and `Budgets.CommandsSentWithoutAMajorityDoNotAgeAnothersEscrow`, which had 20 misses left where 16 is right.

## The primary's own record

Seed 900538 now breaks `window`: 21 misses in 1,998 of the primary's commands, which span 2,042 with the standby's. Any controller's commands age a miss, and the primary's record lacks the standby's.

A second window that only a controller's own commands age did not mend it. The primary restarts between its first miss and its last, so the early ones reach it as another's account. It was not kept.

**Fix.** A primary's account also counts the commands that primaries have offered since, sent or turned down. To a primary, a miss leaves only when both counts have passed 2,000. At first a standby went by the valve's count, and so could overdraw its own record. It now has the same rule, with the commands that standbys have offered.
The count is in a field that valves did not use, so checkpoints keep their format, and a standby of 0.3.0 still reads them.

**Cost.** A controller that was off for a week is held to misses that the valve's window has lost, until it has offered 2,000 commands.

**Not covered.** The record of one of several programs that all run in the same role. The valve's own window holds for them.

**Tests.** `PrimarysRecord.*` and `Budgets.ARestartedStandbyKeepsMisses*`.
