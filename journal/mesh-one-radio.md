# One radio a gateway

**The problem.** Marrowind with one radio a gateway promises 0.07 of its messages, against a goal of 0.70. This is a ledger of that
radio. **No cure was built for it.** Figures are single runs of 20 s alarms, at "Record how the planned mesh follows its links".

## The plan arrives

99% of the devices had their plan at 44 s, and others followed singly. So delivery is not the cause.

## The ledger

| for one gateway | roofline with fixed slots | measured |
|---|---|---|
| frames received a second | 151: five slots of 51 ticks, which leave 75 for commands | 131 sent, of which 64% succeed |
| children | 5 | 4, some with slots of 35 to 42 ticks |
| bits of messages a second | 134,000 | about 63,000 sent, repeats included |
| of those, readings | 1,950 a second are offered, or about 130,000 bits | 39%. Proofs take 25%, receipts 24% and spare readings 8% |
| frames of commands a second | 61: two gaps, each with one frame for one relay | about 100, of which 45 pre-empt a slot |

So the roofline with fixed slots is a share of about 0.85, after receipts and proofs.

The radio has one gap in a cycle, and can't send for 22 ms at a time. A command that can't wait pre-empts, and spoils a frame of
readings. Frames to the one or two relays that fan commands out succeed only 70 to 79% of the time, and their retries pre-empt too.
Single children succeed 30% of the time. Relays take that for a lack of room, and shed nearly all below priority 0.

Paths have 5 or 6 hops mostly, and up to 14.

`any` 7, where most traffic is commands, is the extreme: frames to its gateways succeed 38% of the time, and 83% of their bits are receipts.

## Against the prototypes

Share / priority 0. The prototypes ran for 12 to 15 s, and their scores are laxer.

| | old mesh, whole alarm | at first | now | fixed slots (`doors`) | polls (`first`) |
|---|---|---|---|---|---|
| Marrowind | 0.13 / 0.57 | 0.03 / 0.38 | 0.07 / 0.80 | 0.41 / 0.92 | 0.86 / 1.00 |
| `any` 4 | 0.57 / 0.92 | 0.45 / 0.92 | 0.66 / 1.00 | 0.92 / 1.00 | 0.99 / 1.00 |
| `any` 5 | 0.18 / 0.97 | 0.40 / 0.46 | 0.65 / 0.89 | 0.85 / 1.00 | 0.82 / 0.93 |
| `any` 7 | 0.02 / 0.03 | 0.18 / 0.10 | 0.08 / 0.15 | 0.44 / 0.45 | 0.48 / 0.00 |
| `any` 9 | 0.72 / 0.82 | 0.56 / 0.81 | 0.74 / 0.94 | 0.86 / 1.00 | 0.97 / 0.87 |

The gains so far come from changes that serve any number of radios, such as fewer grants (mesh-upkeep.md).

## What to try

1. Five whole slots and two gaps, with one relay that takes all the commands of a gap. Then no command need pre-empt.
2. Polls. The prototype's gateway receives 167 frames a second with 10.4 readings each, which is about what five full slots hold. It
   wins because 99.9% of them succeed, and because commands ride in the polls. They would be a second medium access, and the bounds rest on planned slots.

## A gap with slack

On Marrowind, commands still spoilt one frame in five to the gateways. Whole alarms, share / priority 0:

| | Marrowind | `any` 4, 5 and 9, for 12 s |
|---|---|---|
| before | 0.10 / 0.997 | 0.85 / 1.00, 0.77 / 1.00, 0.85 / 0.98 |
| a full lone radio never pre-empts | 0.40 / 0.905 | 0.86 / 0.98, 0.82 / 0.93, 0.89 / 0.72 |
| gaps under 0.3 of a cycle get one more slot | 0.16 / 0.997 | 0.63 / 1.00, 0.74 / 1.00, 0.76 / 1.00 |
| both | 0.37 / 0.937 | 0.66 / 1.00, 0.75 / 1.00, 0.81 / 0.95 |
| **chosen:** the gap is 1.35 times the commands' time | 0.24 / 0.994 | about as before |

Never pre-empting has the best share, but pays for it with priority 0. The chosen gap takes `any` 7 from 0.78 / 0.68 to 0.56 / 0.83.

The first try showed a worse fault. A gateway that kept to its gaps could leave a link no room for a parcel. The checker then refused every plan, and the plant never started. Such a link may now pre-empt. No ordinary input is known to show it, so it has no test.

## A gap after each slot

Once [links could wait for a gap in turn](mesh-command-windows.md), the gap's slack was more than commands needed. It had left Marrowind three slots. Single runs of cuts, share / priority 0:

| | Marrowind, two cuts | `any` 7 and a `skid` |
|---|---|---|
| three slots and two gaps; two slots on the skids | 0.24 / 0.95, 0.27 / 0.91 | 0.62 / 0.96, 0.77 / 0.94 |
| **kept for Marrowind:** one more slot, and a gap after each | 0.27 / 1.00, 0.33 / 1.00 | 0.78 / 0.66, 0.92 / 0.91 |
| one more slot, in two gaps | | 0.80 / 0.75, 0.89 / 0.87 |
| one more slot, and the skids may pre-empt | | 0.41 / 0.70, 0.82 / 0.93 |
| one more slot, and fewer relays that take commands | | 0.63 / 0.50, 0.88 / 0.83 |
| five slots and two gaps, with such relays (its second cut is another) | 0.12 / 0.77, 0.35 / 0.91 | |

A skid's third slot would gain 0.15 of the share at priority 0's cost, so it keeps two.

**What stands in the way of 0.70.** Four slots carry 121 frames a second. They were 72% full and 90% of them arrived, and proofs and receipts took about 30% of their bits.
Full frames that all arrive would give a share of about 0.5. More needs a fifth slot, which only commands that ride in polls leave time for. Polls were [built later](mesh-polls.md).
