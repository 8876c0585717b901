# What closing the wrong answers cost

The fixes after 779c9f2a changed who has a valve, how its lease is renewed, what a command's bound counts, and how a slow sensor proves its path. All were to be kept even if they cost share.
This is their cost together, at a0c28b03. Their own entries have what little was measured of each alone: [the lease](downlink-lease.md), [proofs](path-proofs.md) and [ownership](valve-ownership.md).

## The scoreboard

Both builds played draw 41, which nothing was tuned on, with one run for each row. No run broke a promise. The error is that of the mean difference between the rows.

| groups | rows | share | priority 0 | loops held |
|---|---|---|---|---|
| `main`, `small`, `fault` and `any` | 31 | 0.886 → 0.885 (± 0.005) | 0.981 → 0.980 (± 0.002) | 0.803 → 0.779 (± 0.019) |
| `lossy` | 7 | 0.545 → 0.516 (± 0.015) | 0.888 → 0.856 (± 0.018) | 0.300 → 0.273 (± 0.016) |
| `upset` | 8 | 0.827 → 0.792 (± 0.021) | 0.834 → 0.825 (± 0.020) | 0.457 → 0.371 (± 0.045) |

The main groups did not move. **`lossy` and `upset` each lost about 0.03 of share,** which is near twice the error, and was not traced. A slow valve's openings and the stricter bound on commands are the first suspects, since `skid` is mostly commands and fell furthest.

| the rows that fell and rose most | share | priority 0 | loops held |
|---|---|---|---|
| upset:skid-4101/late-gateway | 0.703 → 0.550 | 0.807 → 0.693 | 0.033 → 0.000 |
| lossy:skid-4101/alarm | 0.437 → 0.335 | 0.647 → 0.531 | 0.033 → 0.000 |
| upset:hall-4101/late-gateway | 0.902 → 0.816 | 1.000 → 0.989 | 1.000 → 0.625 |
| lossy:hall-4101/alarm | 0.657 → 0.591 | 1.000 → 1.000 | 0.375 → 0.375 |
| main:works-4101-r2/alarm | 0.819 → 0.770 | 0.962 → 0.929 | 0.650 → 0.475 |
| any:any-4107/alarm | 0.908 → 0.966 | 0.991 → 0.986 | 0.833 → 0.900 |
| main:works-4102-r2/alarm | 0.741 → 0.817 | 0.993 → 0.989 | 0.725 → 0.700 |

## The swarm

On the new seeds 700,001 to 701,000, none of the four promises and no rule on history or fencing broke. Thirty seeds left a flow out a minute after the faults, with 24 failures of `not_readmitted` and 7 of `stuck`.
779c9f2a had 48 of 1,193 on other seeds.

## The check from outside

`check_promises.py` played seeds 41101 to 41104 on the pilot, side by side. No acknowledged row was lost, no hand-over was wrong, and no valve obeyed an earlier controller. **Every seed broke some rule.**

| rule | seeds | what happened |
|---|---|---|
| `stalled` | 4 | No reading came for 0.5 to 1 s while a gateway was away. 779c9f2a broke this rule on seven seeds of ten. These were not traced |
| `slow_takeover` | 3 | New with the majority's grant, and each time a gateway was away or just back. A standby took 3.3 s for the valves of a dead gateway, and twice 1.04 s. A `take_over` for such valves lapsed, and the holder kept them |
| `taken_back` | 2 | Once that lapsed `take_over`. Once a holder whose gateway was stopped for 1.5 s lost a valve to its standby as the gateway returned |
| `modbus_wrong` | 1 | A valve's registers were NaN and `good`, since the longer watchdog had outgrown three periods + D. Fixed, and the check was not run again |

The trial of handovers had missed these, because it times takeovers only while all gateways run. The rules were left as they are, and the takeovers are a known issue.
