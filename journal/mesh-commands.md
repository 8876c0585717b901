# Commands on the planned mesh

**The problem.** Priority 0 had a share of 0.70 on `skid`, 0.72 on Marrowind with two radios and 0.44 on `works` with two.
A prototype had 0.99 or more on the same air.

**How it was measured.** A temporary trace followed each command through every queue and try, with the air's verdict on
the try. Alarms ran from 60 to 80 s on draw 0, with about 14,260 commands. **Each figure is one run.** A small change moves
`skid`'s misses between 0.3% and 3%, and the rest of the mesh changed meanwhile, so compare only within a row.

## Where commands were lost

| lost at first | `skid` | Marrowind, 2 | `works`, 2 | `works`, 8 |
|---|---|---|---|---|
| all | 1,669 | 689 | 1,988 | 61 |
| spare, after a mark | 758 | 110 | 349 | 0 |
| expired at the gateway without a try | 384 | 308 | 582 | 0 |
| expired at a relay without a try, mostly having come too late | 259 | 177 | 726 | 46 |
| tried three times or more at the hop that lost it | 23 | 7 | 17 | 1 |

So the air lost few. The bound was a trap. A retry that had time waited behind other links, that wait went into the hop's
statistics, and then no command on the link fitted. They went last, and starved at a busy gateway.

A miss costs far more than itself. In a plant's first half minute a valve has not earned one, so a single miss can mark
it, for 2 s on `skid` and 8 s on the large sites. Why those differ was not found.

## What each change gained

| change | figure | before | after |
|---|---|---|---|
| Twelve evenly spread windows, each just after the hop before: a wave. Alone | priority 0: Marrowind 2, `works` 8 | 0.72, 0.95 | **0.49, 0.89** |
| An order that an acknowledgement displaced no longer counts as a late host | a relay's median hop, `works` 8 | 5.0 ms | 2.6 ms |
| the same | priority 0: `skid`, Marrowind 2 | 0.69, 0.49 | 0.81, 0.77 |
| The five changes below, together | lost: `skid`, Marrowind 2, `any` 3, `works` 8 | 1,252, 610, 464, 64 | 101, 36, 49, 29 |
| A command keeps a quarter of a cycle in hand when it waits for a gap | priority 0: Marrowind 2, `works` 2 | 0.56, 0.39 | 0.81, 0.62 |
| the same | their whole share | 0.54, 0.40 | 0.53, 0.42 |
| A gap's frames are priced at their length, and a link is weak from 25% of failures, not 15% | priority 0, the same sites | 0.96, 0.79 | 0.98, 0.90 |
| A window starts exactly with a full gateway's gap | the same | 0.979, 0.90 | 0.992, 0.92 |
| the same | their whole share | 0.90, 0.78 | 0.91, **0.74** |

The five were not measured apart:
- A hop has two statistics. Its own choice of a slot uses tries times the gap to the next window, which is what a command
  gets that can't wait. Its news uses the whole stay. A command that has waited past its last fitting slot keeps its
  claim only if it has been tried, or if the whole stay's bound fitted when it came. That condition was added after the row was measured.
- A detour whose bound does not fit is taken after six failures, not three.
- A frame on a radio that is kept for commands is priced at 1.5 slots, so that more commands share one.
- A parcel pre-empts only if its link has no clear window.
- A window that pre-empts keeps off the channel of the appointment, whose sender still sends.

## What failed, and wrong guesses

- **The wave first made things worse.** Relays missed the very window that was placed for them. A radio that is
  acknowledging refuses an order, the host heard of the two in the order that the code did not expect, and each such
  refusal made it order 250 us earlier. Busy nodes had reached 1 ms. Other refusals later took some to 3 ms, so a host
  that is never woken late is no longer blamed at all.
- **Leaving lesser commands' waits out of the statistics** protected the better valve, and made the lesser one's bound false.
  A review found it. They have their own meter now.
- **A high price on every link that fails over 15%** sent all of a gateway's 32 valves through one relay on `works`. It was
  so often sending that a third of the gateway's frames to it failed.
- Letting every command go before a parcel starves parcels, which a test forbids.
- No gain beyond noise, or a loss: more weight on full frames or on urgency, quicker learning of windows, dearer retries in
  routes, cheaper busy relays, and keeping a relay silent as its gateway's gap begins (8.7% missed, for 9.1%).
  Keeping 14 ms in hand, for 8, gave priority 0 up to 0.05 more and took as much from the whole share.

## How many valves the bound admits

A valve counts as admitted if its bound at q fitted for over half of the alarm. It meets q if it lost at most 1%, so one
miss fails a valve that sends 80. Valves that the bound rejects get worse service, so more could meet q than do.

| | valves | met q | admitted | by Chebyshev alone | admitted, and missed q | the admitted ones' misses |
|---|---|---|---|---|---|---|
| `works`, 8 radios | 180 | 169 | 176 | 93 | 8 | 0.07% |
| Marrowind, 2 | 180 | 162 | 143 | 0 | 4 | 0.04% |
| `works`, 2 | 180 | 88 | 55 | 0 | 9 | 0.30% |
| `skid` | 120 | 96 | 78 | 3 | 7 | 0.11% |
| `any` 3 | 120 | 95 | 63 | 0 | 9 | 0.22% |

The last column is of all their commands together, where 1% is allowed. Chernoff's term for q alone is 15 ms of the 60.

## What is left

[Later work](mesh-unseen-sites.md) changed the bound and most of these figures.

Priority 0 was last 0.993 on `skid`, 0.976 on `any` 3 and 0.77 on `any` 6, where it had been 0.84.

- With two radios, a gateway has few idle neighbours with good links, and those are half deaf from passing commands on.
  Gateways still pre-empt, 30 to 40 times a second each when last counted.
- On `works` with 8 radios and a tenth of all frames lost, 6% of commands missed and priority 0 had 0.68. The goal is 0.99.
- When each gateway's busiest command relay died there, 5 s into the alarm, 6% missed and priority 0 had 0.89. Neither was traced.
- `any` 6 has commands of up to 64 bytes and paths of ten hops, and lost over a tenth when last run. A hop that has no samples
  yet is taken to carry short commands.
- Receipts are unchanged: 238 bits for three, since each repeats its command's payload for the disks. Late receipts cost
  under 0.1% of all messages on these sites, but their air costs readings.
