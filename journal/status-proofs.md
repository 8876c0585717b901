# The status rules in full, and why they keep the promises

[The manual](../docs/promises.md) states the promises and outlines the rules. This entry has their exact form in 0.3.0, and the arguments.
[A lease and three rules](status-core.md) says how they were chosen.

## The idea

`admitted` is a **lease**. It ends 2 s after the last sign of life from the flow's device, so every failure ends in a mark.
While the lease runs, four rules decide. A flow is marked as soon as one of them says so.

| rule | a flow is marked when | it keeps |
|---|---|---|
| **Budget** | the misses in its window, and all that could miss before a mark can come, would not fit in (1 - q) x 2,000 | `window` |
| **Test** | its messages, or the hops on its path, show that the path has got worse | `silent` |
| **Ledger** | its promised messages, which each earn 1 - q, have not paid for its misses, which each cost 1 | `overpromised` |
| **Allowance** | it has had three marks, and what could miss before a fourth would be more than chance explains | `relapsing` |

A flow that is not admitted is on **trial**. Its messages earn and cost in the same way, and the trial starts again whenever they
have cost more than they earned, or there is any other trouble. It is admitted when it has passed, and has the budget for another outage.

| the trial | lasts |
|---|---|
| before the first admission | 4 s |
| after a mark | 1 s, or 3 s if its misses failed the test, and up to 5 s if they have gone on for that long. A mark lasts 2 s in any case |
| after a **relapse**: a mark within a minute of its return, or before the last one's misses are paid for | 8 s, then 16 s, then 32 s. Until a minute after the first mark, the second one's trial is at least 1.5 times the time between them, up to 15 s, or 30 s if both were for silence |
| of a flow slower than 125 ms, if misses still follow messages on time | up to 8 s, but no more than half the time that it has lost |
| of such a flow, after a weak link | half as long as its links have been weak since its trouble began, up to 16 s. |
| of such a flow, if another outage would leave too little budget to return with | four times its longest lull, but no more than half the time that it has lost |
| of a flow whose allowance is used up | four times its longest lull |

A **lull** is a time in which the flow kept to q and that ended in trouble again. The longest counts as 2 s at least and 15 minutes at most.
A flow that has earned what it owes, and at least 4, is spared what the second and third rows add for misses that have gone on and for the time between two marks. It is never spared the 4, 1, 3, 8, 16 or 32 s.
A trial is given air like a promise, unless it would take over 15% of a radio's time: that flow has it in spare room. One that fails even so goes on in spare room for its own length before its next turn.
A gateway that comes, a change of the plant, or the start or end of an alarm that more than doubles the flow's pace wipes out its relapses and lulls.
A sensor whose serials show that it froze or restarted during its mark gets its allowance back.
A valve that has missed needs a receipt for a later command, or an answer to a later [opening](downlink-lease.md). Likewise, a sensor needs a reading on time after two losses running, or after one was withheld from a slow listener.

## Why it keeps `window`

Let B be the budget. At any moment, let *spent* be the promised misses that the controller has counted among the last 1,999 messages.
Let *open* be the most promised messages that can have been sent and not yet counted, with the next one included.

1. **The flow is admitted only while spent + open <= B.** For a valve, open is the commands that have no receipt, plus one. For a sensor it
   is the readings that it can have sent since the last news, at its fastest rate. That grows with time alone, so the controller knows the instant at
   which the sum would pass B, and sets a timer to mark it just before.
2. **Counting never lowers the sum below the truth.** A message leaves open when it is on time, or when it enters spent. Serials say how many readings were lost. Where
   nothing says when they were sent, as many are taken to be promised as could have been, and each counts as the newest, so none leaves the window early. That goes by the latest time at which the next reading can have been sent, with all doubt about clocks and wires.
3. **A flow is readmitted only when all of its last promise is counted,** and a mark does not reset spent.

Take any 2,000 consecutive messages, and the last promised one among them that missed. The flow was admitted when that one was sent. Each of the
promised misses was then in spent or in open, so by the first point there are at most B.

This uses no statistics, and nothing about the test or the ledger. It assumes that a sensor keeps to `min_period_ms`, across restarts too, that clocks are within
1,000 ppm, and that the host wakes the controller within `ControllerConfig::lateness`. A controller that starts must also have the newest checkpoint, which the next section provides.

### Across restarts, takeovers and splits

A controller keeps each flow's budget in a **checkpoint** on the gateways. It has an **account** for each controller that has promised the flow: the misses that it has counted, and its
**escrow**, the most further misses that it may have before it saves again. A controller that does not promise has no escrow.

1. **A controller promises only while a majority of the listed gateways answers,** and only once a majority has synced a checkpoint with its escrow.
2. **It marks the flow before its unsaved misses and open can pass that escrow.** A larger escrow counts once a majority has confirmed it, and a smaller one as it is sent. Every admission needs a new one.
3. **It has read the past** from enough *whole* gateways to meet every majority: two of three, two of four, three of five. It does so again whenever it has been without a majority for 1.25 s.
   A store from the plant's founding is whole. Any other, or one that is found damaged, copied or put back, is not until it has copied the checkpoints of that many whole peers.
   Gateways offer each checkpoint to their other clients, which fetch it once. A controller goes by a gateway's confirmation only when it has all that this gateway offered before.
   While `apply` adds or removes a gateway, a majority must be one both with it and without it, until each gateway that stays has merged the checkpoints.
   After the list has got shorter in a stop, each gateway is not whole until it has merged the checkpoints of enough disks to meet every majority of the longer list.
4. **It counts every other account as spent, escrow included,** until that controller says more or 2,000 messages have followed. An escrow's are counted from when a majority has not heard its controller for 2 s, since it may be promising until then.

Any two majorities share a gateway. So a controller has heard of every confirmed checkpoint before it promises, and by the second point nothing has missed beyond them. Of two controllers in a split, at most one has a
majority unless they hear each other through it. The other still commands its valves and is handed readings, and promises nothing.

**An unknown past is a spent budget.** If too few whole gateways answer, a controller that starts or comes back counts each budget as spent, until they are back or the flow has sent 2,000 messages. If all gateways have been heard and too few
were whole, the loss is kept on record, and each flow that was listed then has to send 2,000 messages. A controller that runs on through such a loss is spared that only if it has kept a majority, since another may have promised meanwhile.

### The ledger's argument

It is as short. A mark leaves aside the misses of the 2 s + D before it. A flow whose misses are not paid for is marked within 2 s of the one that
overdrew it, or as soon as that one is found, which is within 2 s + D. So what is left is always paid for: each flow reaches q by itself, but for [the few misses that it may borrow](#the-ledger), and so does any class of flows.

## Why it keeps `relapsing`

That promise is judged over a **stretch**, from the last change until any later moment. The controller sees few changes, so it takes a stretch to begin at each miss and at
each mark. One that begins between those only has more messages on time. For each, it counts the promised messages and misses, leaving aside those of the first three marks.

1. **The allowance** is the most further misses that every stretch with three marks could bear, at a chance of 2 in 10^9. Stretches with fewer marks are not judged yet, and their next mark is free.
2. **The flow is admitted only while open <= allowance,** as with the budget. Open is taken at its present pace, since an alarm's start is a change. So a flow with little allowance has a short lease.
3. **A stretch is dropped** only for a later one with as many free marks, if it kept to q in between. Its chance then stays over half the other's.

The stretches are in the checkpoint, so a restart gives no free marks. Three marks with no message between them leave 6 misses at q = 0.95 and 4 at q = 0.99. With 200 on time, the first has 35.

A flow needs an allowance for D + 0.5 s and three messages to be admitted at all. If it has less, no rule could readmit it safely, because the next message may miss and only promised ones earn.
So **the controller takes a calm of four times the longest lull for a change,** and gives it just that allowance. The promise holds by construction for as long as no flow returns in that way.
After that it rests on the path: if trouble comes at random and ten lulls have been seen, one that long comes about once in 200 cases.

## When a flow is marked

These are checked in order, and the first that holds is the mark's cause. A mark also names the device to look at first, so that marks can be grouped.

| rule | cause | exactly | what to do |
|---|---|---|---|
| lease | `no_gateway` | no gateway has answered for 1.25 s | check the gateways and the wired network |
| | `no_replica` | for 1.25 s, none that answers can reach a second disk, or no majority of the gateways has answered. Sooner, if the flow's escrow runs out | bring gateways or disks back |
| | `other_controller` | this controller is not in charge of the valve | see [library.md](../docs/library.md#standby-controllers) |
| | `boot_counter` | the device's last report showed that its [boot counter](../docs/security.md#boot-counters) has gone back | set the count that the reason gives |
| | `never_heard`, `device_silent` | nothing has arrived that the device sent of the flow in the last 2 s, or its hardware has just been replaced. Devices send heartbeats, so this holds for slow flows too | check the device that is blamed: the last silent one on the way to a gateway |
| test | `no_route` | for 1 s, no answering gateway has a way down to the valve | check the gateway and relays near it |
| | `weak_link` | the router says so, or the flow misses while a hop on its path warns | look for interference or an obstruction, or add a repeater |
| | `path_too_slow`, `busy_relay` | the router has given the flow up for 0.55 s, or 1 s for a valve, and the flow's messages don't refute that. Or a slow sensor's bound does not fit at its own q, and it has no proof | add a repeater or gateway, slow other flows, or raise D |
| | `shed`, `over_rate` | the router says so: the flow gave way to others for want of room, or is faster than its `min_period_ms`. Also if its budget would not last at a shorter gap that it has just had | as above, or fix the sender |
| budget | `budget_spent` | spent + open would pass the budget. For a flow that is not admitted: too little is left for an outage, or its past is unknown | wait for old misses to leave the window; improve the path |
| test, ledger | `missing` | its misses fail the test, or overdraw the ledger. For a flow that is not admitted: they fail its trial | look for interference or overload |
| | `on_trial` | nothing is wrong now, but its trial is not over | wait |

While the flow's own gateway is at fault, the cause reads `gateway_lost` or `slow_disk` ([operations.md](../docs/operations.md)).
While a flow stays marked, its cause is brought up to date 2 s after the mark, and then at intervals that grow to 10 s, and whenever the mark is stated again with another blame or reason. A slow, busy or weak path replaces `budget_spent` only once it has lasted 10 s.

### The budget

A sensor's fastest rate is 15/16 of `min_period_ms`, since timers jitter, or any shorter gap that its device has just reported. So a flow with 30
misses left and `min_period_ms` = 50 is marked after 1.36 s without news, or 1.31 s if an alarm may yet begin. Then two readings may come out of turn, an alarm's first and a new life's. During an alarm only one is allowed for: a second needs the alarm to end and another to begin, or two restarts, within one gap. An outage needs 2 s at that rate, but no more than three quarters of the budget, or six commands for a valve, and four while it is sent one every 250 ms or less often.
A sensor that has returned with the smaller of these is marked again if an alarm begins before it has the larger.

A reading that has overtaken another waits for it until that one is 1 s old, or twice as old as any has lately taken to come, but never past D or 5 s.
Readings that wait count as open, since a controller that stops loses them.

**Urgent news.** No hop waits for company for the readings and heartbeats of a sensor whose whole budget lasts 0.6 s or less, or for
the receipts of a valve whose remaining budget lasts under 0.9 s.

### Assumed misses

What the controller can't see is charged at its worst. Such a miss is **assumed**: it is kept with the serials and the time that it stands for, in the checkpoint too, and
whichever controller learns that it did not happen gives it back. If only assumed misses keep a flow out, its reason says so and blames no device.

| after | assumed |
|---|---|
| a sensor's outage | the readings that it lost, up to those of its last promised silence at its fastest rate |
| a sensor's restart | that silence at its fastest rate, since no serial says how many it sent |
| a sensor's change of controller | the old controller's escrow: 2 s at the fastest rate, since an alarm may have begun unheard. After `finish`, only the time from its last news until then. If the two have run at the same time, no more than the new one has lost |
| a valve's takeover | the old controller's escrow: the commands in flight and those of 0.3 s (a quarter of the budget at most), six at 100 ms. Only those in flight, two at least or one for a slow valve, if it was seen to stop. Its own account takes their place as soon as the two can hear each other |

| evidence | shows |
|---|---|
| serials | how many readings there were |
| the sensor's reports | the least gap between its readings, for each of its last five paces, of which a pause is one. So a reading was sent after the promise had ended if those gaps from an earlier reading don't fit into it |
| the gateways' disks | when the first reading after the promise was sent. They are asked only while assumed misses keep a flow out |
| the sensor's flash | for each of up to ten flows, whether it kept the device's own `period_ms` from a report until its power failed. Further flows share these |

A controller that dies leaves no word of when. So for a sensor slower than 2 s that one assumed miss would keep out, it saves after each reading, and says in the checkpoint that it will save again before the next.
That reading is then assumed only if the controller died in the 2.2 s before it, or 0.7 s if it was seen to stop. If the gateways don't confirm the next checkpoint in time, the flow is marked.

A controller was **seen to stop** if its links closed at a majority of the gateways while it was still talking and saving. One that lacks a majority tells the gateways as soon as it holds a checkpoint back. The next checkpoint keeps a stop for good.
One that dies without its gateways is charged even for a flow that it was only about to admit.
One that closes a valve before it exits leaves only the commands without a receipt.

Each controller writes only its own account, and passes the others' on. A valve's budget is spent by their sum. A sensor's readings go to
every controller, so its misses are known by their serials, and a reading that several missed counts once. A controller that opens the flow holds them all. One that has promised since takes them in whenever it takes a valve, or comes back to a majority of the gateways without one. Those from before that moment count even if it learns of them later.
While it has no valve, a standby also takes in the account of any controller that goes, and so does a primary that has been away.

### The test

The test on misses is Page's CUSUM, of the rate 1 - q against a quarter. At q = 0.95 a miss adds 1.61 to its score, a message on time takes 0.24 off, and
it fails at ln 2,000 = 7.6. That is five misses close together, or three at q = 0.99. **If messages miss independently at 1 - q or less, it fails at most once
in 2,000 messages on average.** A score that falls back to 60% of that within 2 s of its first miss was a bad moment, and marks nothing: the mark comes
as soon as the flow's pace rules that out. One run of misses counts at first for at most one less than that, since it is a fade or a failover, which the lease and the budget deal with.
The rest of it counts if another miss follows before the score is back at zero, which is within 27 messages at q = 0.95. The score is never above Page's, so his rate of false alarms holds.
For 1.25 s after a gateway is lost, unless another was in the 5 s before, a valve's test rests, and a router's `weak_link` must last as long as a bound over D must.
A command counts early once its receipt is D + 0.5 s late and the last seven have none. So does a reading that is overdue while its gateway is lost, if 2 s of silence would cost a quarter of its budget.

A slow flow has too few messages for any such test, so three more things count as evidence.

- **A hop's warning.** A node whose own hop loses frames says so on the messages that pass. It does not know what a flow can bear, so a warning alone marks only a flow whose D is 32 ms or less.
  Misses within about 2 s of one mark any flow, once they are a twentieth of its messages in 2 s: two at 50 ms, one for a slow flow. That stands until the warnings end, or for 40 messages or 30 s (each further miss adds as much, up to 10 s), and a flow that sends every 125 ms or faster serves its trial meanwhile.
  A miss that no later news has followed within 2 s marks it too, since only that could show that there was no warning.
- **The router's bound** is a forecast. A flow refutes it with a message every 300 ms while admitted, or with 1 / (1 - q) messages on time under it. Two misses close together end that, and for a slower flow so does a bound that leaps by over a quarter.
  A slow sensor gives that forecast at q = 0.75, and also reports its verdict at its own q. While that is bad, the flow is admitted only with a [proof](path-proofs.md): 1 / (1 - q) readings on time, less as many for each miss.
  A mark ends the proof if the count is short, unless the gateways or another controller caused it. So do two misses among the first 1 / (1 - q) readings on a new path, or under a new controller. The proof only adds marks, so no argument above rests on it.
- **The `silent` promise itself.** The flow is marked if that could be due in any history that fits the news, with all that is not known to be on time as a miss.
  So two misses running mark a slow flow. A slow sensor is marked as soon as its next reading could not avert that, and so returns sooner.

### The ledger

A young flow has earned little: at q = 0.99 it takes 100 messages to pay for one miss. So flows alike in <D, q>, period and priority lend each other up to 2.5 misses each.
Each has a share of a quarter of a budget to hold in its balance, such that any of them with 2,000 messages between them hold all of it. A loan is made only while the shares
are short by no more than that quarter, and while anyone owes, no miss may make them shorter than that. So any part of the class that is large enough to be judged still reaches q.
A share allows for one budget of misses that marks may yet leave aside, since those count towards the 2,000.

Flows that have been seen in an alarm are judged together, so they have one balance between them. Each may owe up to a quarter of its budget, while chance explains its misses
and all of them together miss under 0.8 x (1 - q).

Closing a flow marks it first if its
ledger is overdrawn, or its last three messages are overdue, or so many may be missing that chance would not explain them.

## The stated bound

A flow's status has a delay that at least q of its messages should be within, from sending to hand-over. It is 8% above
the 1 - 0.6 x (1 - q) quantile of the flow's own recent delays, with promised misses counted as endless, and is never
above D. Until the flow has 1 / (1 - q) samples it is 25% above that quantile, or the router's own bound if that is
higher. It is an estimate, not one of the promises; the closing report says how well it held.

The bound also keeps its own score. It earns 0.6 x (1 - q) for each message and pays 1 for each that exceeds it. While
it is in debt it is widened, by twice its own length for each message owed. So a change of load costs a slow flow one or
two uncovered messages.

A command's delay is known only through its receipt, whose age is rounded up at every hop. It is corrected by 6 ms a hop,
which is between the average rounding and the most.

Beside it, the status has the one-sided Chebyshev bound for comparison: for a sensor from the mean and variance of its
measured delays, and for a valve from the router's.

## Needless marks

`punctual sim --force FLOW...` never refuses or marks the flows that it names, so the audit shows whether they could
have been met. The router may still shed them. `tools/needless_marks.py PLANT SCENARIO` runs a scenario, forces a random
sample of the flows that were not held, runs it again, and estimates the share of all flows that were marked although
they would have kept every promise. A flow that was silent for 2 s counts, though no controller could have known that
its device was alive.

## Details that the manual leaves out

- One unbroken run of misses fails the CUSUM test only if another miss soon follows.
- If a flow's path fails twice within a minute, its second trial also lasts 1.5 times the time between the marks: up to 15 s, or 30 s after two silences.
  A flow that has used up its allowance must work four times as long as it ever did between failures. A fast flow that is well above q passes sooner.
- A slow sensor keeps the proof of its path when its controller restarts.
- Even an idle flow is marked once two disks and the wire to its gateway would together make its messages late: as `path_too_slow` if the wire takes longer, or else as `slow_disk`.
- The assumed misses that a controller leaves may take half of what a sensor with no alarms needs for an outage. A silence then marks it sooner.
