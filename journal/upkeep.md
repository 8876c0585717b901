# Upkeep: proofs of life, reports, receipts and grants

## Problem

Upkeep grew with flows and with trouble. These are the messages a second that the gateways heard in the alarm, and grants' tries, on the first backbone.

| | readings | heartbeats | reports | of those, "does not fit" | grants' tries |
|---|---|---|---|---|---|
| `hall` 2 | 435 | 683 | 224 | 169 | 168 |
| two cells of `works` | 3,159 | 270 | 67 | 16 | 136 |
| `skid` 1 | 134 | 97 | 96 | 80 | 64 |

A flow that did not fit sent a report of 200 bits every second, and so did most harm when air was shortest. Receipts took 300 ms at the median and 700 ms at the 99th
percentile, since valves held them for bundles.

All shares below are of alarms of 25 s, a minute after the first power, while the backbone itself was still changing. One run's share moves by 0.05 and more with any change at all, so only
the rows of one table can be compared, and differences under 0.03 mean nothing.

## One heartbeat for a device

A sign of life is not enough. The budget, the ledger and the `silent` rule all need to know that a flow has offered nothing since its last reading.

| design | why or why not |
|---|---|
| any message renews every lease of its device | The flow is then marked D later for want of news, with a worse reason. Not built |
| "all flows not named have been quiet for 3 s" | A flow with a period of 6 s is named half the time, and after a longer outage nothing settles until a report. Not built |
| a few bits of each serial, by position | About 8 bits a flow. But device and gateway must agree on the list of flows, and on each serial to within those bits, and the device never learns that they don't. Not built |
| **each sibling's flow and serial, in 32 bits** | Exact, with no state. Kept |

The heartbeat also took over the verdict, so a report is needed only to explain one. Together, with one fix to the links' estimates in between:

| | `hall` 1 | 2 | 3 | `hall` 2's proofs a second | their bits a second |
|---|---|---|---|---|---|
| before | 0.41 | 0.24 | 0.29 | 907 | 109,000 |
| after | 0.54 | 0.43 | 0.42 | 410 | 62,000 |

The floor for its 437 devices is 324 a second.

The price is that a heartbeat rests on the flow that signs it. If the gateway does not know that one, the siblings go unheard. Naming the device instead would add 32 bits or more to each, and relays know only flows.
So flows with a grant sign first, and a gateway remembers flows that have left its directory.

| tried, on three halls, `works` and Marrowind with 2 radios | mean share |
|---|---|
| a heartbeat goes up to a quarter early, if a frame is leaving anyway ("Prove life once for each device, and report only what is news") | 0.705 |
| the same without the news a second after each slow reading | 0.680 |
| never early. Kept | 0.768 |

I expected the shared frames to pay for the extra heartbeats.

## Merged proofs

The aim was 20 bits a proof. Proofs and receipts now join the merged tag of the last hop, which takes a heartbeat there from about 87 bits to about 55. Over ten loaded sites the share went from 0.503 to 0.513, which
is noise. Going lower needs a serial of 4 bits and a coarser time, and tags merged on every hop, where a relay can't be told to part them again. Heartbeats are 3% of the bits that reach Marrowind's gateways
in its alarm, so I stopped.

## Receipts

| on ten sites | mean share | Marrowind: back within 150 ms | `skid` 1's share |
|---|---|---|---|
| bundles wherever it is crowded | 0.765 | 0.31 | 0.23 |
| no bundles | | 0.91 | |
| no bundles, and never held | | 0.97 | |
| no bundles, queued and held like a reading of 90 ms | 0.761 | 0.998 | 0.13 |
| the same at 50 ms | 0.747 | 0.999 | 0.13 |

So the tail was the queue, where a receipt with 1.5 s to live went after every reading. Prompt receipts cost air: control's share of it on Marrowind went from 6.5% to 8.3%. Bundles pay only on `skid`, where commands are most of the load.

| bundle when it is crowded and | share on four `skid`s | Marrowind within 150 ms | `works` |
|---|---|---|---|
| always | 0.21 | 0.31 | 0.25 |
| over 5% of commands follow a gap ("Send each receipt at once, and ahead of readings that have time to spare") | 0.14 | 0.998 | 0.93 |
| the way up has a bound over 150 ms | 0.19 | 0.97 | 0.75 |
| over 250 ms | 0.16 | 0.999 | 0.98 |
| never | 0.08 | 0.998 | 0.97 |

200 ms was kept.

Receipts need not repeat the payload if the gateway that hears one has the command, since it is the payload that must reach two disks. That gateway is often not the sender, so commands would have to be copied
by wire. As a bound on the gain I cut the payload to one byte: over five sites the share was 0.755 against 0.790, and control's air fell by under a tenth. A receipt's cost is its frame on the first hop. Not built.

## Grants

Each gateway sent each change twice, and renewed everything every minute. Worse, a reading that was spare by its own router's verdict looked like disobedience, and drew a grant every 1.5 s.
Now a report says which grant its sensor holds, so nothing is repeated blindly. Changes of state alone are rationed, repeats back off, and a child gets three tries, not six.

| tries a second in the alarm | before | after |
|---|---|---|
| `hall` 2 | 188 | 61 |
| two cells of `works` | 106 | 58 |

## Flows that are still marked silent

With no fault, two cells of Marrowind have from 1 to 20 such marks in a run. I guessed at lost heartbeats, and traced all 72,558 proofs of one run. Of the 722 that were lost or took over 600 ms, 457 were only slow and 203
expired in a queue. Those that I followed had stood for about a second at a relay that had lost its appointments or its route. Few went round a loop and were taken for copies.
`Marks.KnownIssueAHeartbeat*` shows what such a wait does to the controller.

| on ten sites | mean share | silent marks, but for the halls' |
|---|---|---|
| as it was | 0.867 | 51 |
| a heartbeat after 1.1 s, not 1.35 | 0.860 | 127 |
| a proof goes before readings once it is 250 ms old. Kept | 0.877 | 23 |
