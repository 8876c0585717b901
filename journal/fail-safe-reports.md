# A valve reports its fail-safe actions

**The problem.** A model that tried the product as a plant's engineer took a valve over, and its own log went 60, 0, 100, 0, 93. History said 60, 100, 93, all `good`.
Only the valve knows that its watchdog has fired, and it told nobody.

## Who says it

| option | verdict |
|---|---|
| The controller or the reader works it out from gaps between receipts | On paper. A lost receipt would invent a move, the valve's file may have another watchdog than the lists, and a restart leaves no gap that says when it failed safe |
| A receipt with a serial of its own | On paper. Serials belong to the controllers, a receipt lives for 1.5 s, and every reader of receipts would have to skip it |
| A field in the valve's routine report, repeated for ever | On paper. It needs no answer, but holds only the last few actions. A report is also a proof of life, which a closed valve must not give |
| **A proof of its own, repeated until a gateway answers that it is on two disks** (kept) | The message, its seal and the answer, which is a grant, all existed. A healthy valve sends one at its start, and then none |

A report has each action's age, so its time is right however late it comes: the interval widens only by the clocks' drift, 0.4 ms for each second of age.
The action's id is the valve's start and a count. It is the stored row's serial, so copies that several gateways have stored are one row.

A valve that gets no air for its commands fails safe all the time. So reports are a second apart, or 10 s where air is short, and each holds several actions. A busy gateway answers one a second.

## Where the row stands in history

Ordering by time alone is wrong in the usual case: the command that ends the gap was issued just before the watchdog fired, and obeyed just after. Ordering by serial alone fails after a restart, when the valve
knows only its fence. So an action goes before the first command whose serial the valve would still have taken, and that could still have been on its way.

That was not enough. In a live run with a split, a replaced controller went on sending, so rows with low serials had late times. A restarted valve's action went before those, and so before all that its successor had done.
Now an action also stays behind every confirmed command that came before it.

A second query for the actions would double the gateways' reading, and throw away what the first page has learnt of the segments. So the same pass collects them, and each page carries them.

## A reading's quality

History called every sound reading `good`. Rows of status say when a flow was marked, but a query for the last minute would have to search back through days for the last of them, and retention may have deleted it.
So the gateway stores one bit with each reading: whether any controller had the flow admitted. That lags a mark by a beat, or by 10 s if the controller is cut off. So the same pass also collects the rows of status
from 15 s before the span, and a reading is `good` only if both agree. The answer is then the same whatever span is asked for. Rows of earlier releases have no bit, and go by the rows of status alone.

## What it costs

| measure | without | with |
|---|---|---|
| Frames in the pilot's `quiet`, mean of four seeds, with the reports switched off and on | 54,803 | 54,778 |
| The same in `full-alarm`, with one radio a gateway | 121,066 | 121,088 |
| Promised share in those 16 runs | 1.0000 | 1.0000 |
| Export of 40,600 readings of 36 flows, five times in turn with the release, on a busy machine | 0.99 to 1.49 s | 1.03 to 1.37 s |

A large plant in overload, where valves fail safe all the time, was not measured apart.

The swarm checks that each such row is a real firing, at its time and between the right receipts. Sixty seeds had 968 rows, and none was wrong. A model that had not written the code also compared
history, `watch`, both bridges and Python with a live valve's log, through blackouts, freezes and a lost disk. It found that Python gave an action the serial of the command before it, which is now 0.

## Actions that a valve has forgotten

Actions wait in the valve's memory, so a loss of power while it was cut off took them, and history said nothing. Two stories show it: a valve behind an obstruction, and a blackout in which the gateways go first.
The warning beyond 64 actions had a hole of its own. It hung on the first action that was remembered, so an answer that ended before that one gave none.

The hard part is the time. A valve has no calendar, and can't tell how long it was off.

| option | verdict |
|---|---|
| Each action on the flash, with its value | On paper. It takes a write for every action, and up to 64 values for each valve, and the times would still be unknown |
| A flag on the flash, and a warning on the next start's action | On paper. A valve that obeys at once has no such action, and a question about last night gets no warning if the valve returned this morning |
| The gateway dates the loss from the valve's last receipt | On paper. It has that only in memory, and a blackout is the usual case. A search of the disks may go back for days |
| **The gateway's answer tells the date, and the flash holds a flag and a date** (kept) | The next start reports the span from that date until itself. The gateway stores it as a `dropped` row, which controllers already used. The overflow beyond 64 now goes the same way |

The answer had an id of 56 bits. It now has a digest of 24 and a date of 32, so no frame changed its size, and a run without such a loss draws the same random numbers. A valve that has nothing to report calls for the date once an hour,
first after 30 to 60 minutes. Without that, a flicker of power after a calm month would have put the whole month in doubt.

The note is written after the valve has moved. It has a file and a thread of its own: in the `.boot` file, the fence of the controller that ends the gap would have waited behind it.

Setting the flag never waits. Clearing it is free 24 times, and then once in ten minutes. So a valve that fails safe all the time makes 60 writes in its first hour and 12 in each later one, and a calm one makes one an hour.
The first version had 256 free writes, to make needless warnings rarer. A second reader, a model, pointed out that this broke the radio model's limit of one write a minute.

A model that had not written the code played 24 faults on three live plants. Of 78 firings, 27 were lost, and each of those lay within a warning. None was invented, and 24 calm spans and four clean restarts gave no warning.
The swarm now fails an answer that lacks a firing and does not warn. In 454 small trials that restart a valve, 836 firings were due and none was missing, and 55 trials had the warning.

The warning gives way to any other, since an answer has only one, and "two gateways did not answer" matters more.

## Later changes

The note is now begun [before the valve moves](bugs/power-cut-as-a-valve-fails-safe.md), and [names the last action](bugs/needless-warning-of-forgotten-fail-safes.md). Each write counts against one budget, of 47 and then one in five minutes.
[An orderly stop](bugs/orderly-stop-loses-fail-safe-actions.md) leaves the actions to the next start. Making the stop wait for the answers was rejected on paper: relays stop at the same time, and the gateways may be gone already.
Taking every start that follows no orderly stop for a loss was rejected too, since each flicker of power would then warn. [Reports are shorter](bugs/long-fail-safe-report-finds-no-slot.md), since a plan need not have room for long ones.

## What is left

- Of forgotten actions, history has only the span. It begins 1 or 2 s before the first of them, or up to an hour of running earlier if the valve had had no answer in that life. A valve that has never had one puts the whole retention in doubt.
- The radio model's 16 bytes of flash hold the counter and one note: a sensor's, or one valve's. The simulator gives each valve a note, as it does a fence, so a device with more flows is assumed to have more flash. No share depends on that.
- The warning can be needless if the valve had used up its free writes.
