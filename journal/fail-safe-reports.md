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

## What is left

- Actions wait in the valve's memory. If it loses power while it is cut off, they are lost, and history has only the action of its next start. A write to flash would keep the fact, but a valve has no clock that would keep the time.
- A valve remembers 64. Beyond that, history says how many may be missing.
- A value of over 16 bytes, less its trailing zeros, may not fit the message. The row then has none.

## Details that the manual leaves out

History may leave out a fail-safe value of over 16 bytes.
