# Planning for loss without measuring it

**The problem.** With a tenth of all frames lost, a reading fails about once in two journeys of five hops, and each failure costs it a cycle.
Marrowind's gateways waited for three quarters of their time, while a deadline of 120 ms left room for two retries.

Figures are single runs of cuts of two cells or of small sites, with 20 s of alarm. Compare only within a table.

## The survey can't tell loss from a crowd

The first idea was to tell the planner the loss, and plan retries only there. This is the share that arrived of the beacons that were 20 dB over the sensitivity:

| | `rack` | `yard` | `skid` | Marrowind | `hall` | `works` |
|---|---|---|---|---|---|---|
| clean | 0.985 | 0.976 | 0.943 | 0.922 | 0.879 | 0.873 |
| a tenth lost | 0.887 | 0.881 | 0.852 | 0.827 | 0.794 | 0.788 |

Beacons of large plants share slots, so a clean `works` looks worse than a lossy `rack`. A running plan measures loss well, but a second plan would take half a minute of a lossy air.
It would also come too late for loss that begins in an alarm.

## So retries are planned wherever they cost nothing

| share | neither | two appointments | six windows | both |
|---|---|---|---|---|
| Marrowind, lossy | 0.81 | 0.93 | 0.88 | 0.97 |
| `works` 1 and 2, lossy | 0.70, 0.44 | 0.78, 0.50 | 0.75, 0.50 | 0.73, 0.53 |
| `works` 2, clean; its priority 0 | 0.97; 0.99 | 0.98; 0.94 | 0.95; 0.98 | 0.97; 0.93 |
| `any` 110, four channels | 0.74 | 0.67 | 0.76 | 0.68 |
| `skid`, lossy | 0.66 | 0.54 | 0.60 | 0.58 |

They harm crowded air, and relays that pass commands on. `plans_for_loss` leaves both out, and the links to a full gateway too.

| share | before | with that rule, and windows on the others too |
|---|---|---|
| lossy: Marrowind with 8 and 2 radios | 0.83, 0.41 | 0.95, 0.48 |
| lossy: `works` 1 and 5, `rack`, `hall` | 0.69, 0.72, 0.92, 0.88 | 0.79, 0.77, 0.99, 0.86 |
| clean: `works` 2 and 5, `any` 101, `hall`'s overload | 0.98, 0.89, 0.94, 0.38 | 0.97, 0.90, 0.97, 0.39 |

Four windows for six gave 0.004 less. In the end the windows got the same rule as the appointments, since commands missed more often beside them. That gave 0.93, 0.75 and 0.73 on Marrowind and the two `works`.

At first the rule doubled any number of appointments. That displaced the windows of readings with 40 to 80 ms, and `test_largest_alarm` failed.
Sixteen such small plants held 15.25 of their 16 loops. With two appointments at most for loss's sake they hold 15.5, as they did before.

**The costs.** A clean cut of `works` sends 16 to 19% more frames, and parts of plans are longer.

**What is left.** On `works` the first ring is 70 to 88% busy, so it has no time for second appointments. `yard` has deadlines of 240 ms, and gets nothing from this.
