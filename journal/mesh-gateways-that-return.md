# Gateways that blink, freeze, come late or lose their wire

**The problem.** Six cases fell short on some seeds. Drawn faults on the pilot then showed worse: one gateway that woke from a pause took the whole plant to 37% on time for 22 s.
All figures are from `punctual sim`, and the rest of the mesh changed between runs. Most changes went in in groups, so few have a figure of their own.

| case | seeds of 20 that fell short, at 2a7c07fd | worst share, valves | now | worst now |
|---|---|---|---|---|
| `root-blinks` | 11 | 0.991, 0.957 | 0, and 2 of 60 | 0.998, 0.990 |
| `late-gateway` | 8 | 0.957, 0.857 | 0 | 1, 1 |
| `time-source-loop` | 8 | 0.269, 0.021 | 0 | 1, 1 |
| `late-branch` | 3 | 0.971, 0.860 | 0 | 0.999, 0.995 |
| `half-made-change` | 1 | 0.973, 0.929 | 0 | 0.996, 0.974 |
| `long-absent-root` | 9 | 0.992, 0.957 | not changed | |

On the seed that was traced, `long-absent-root`'s detectors had sent in the 0.8 s between the outage and their marks. Those are real promised misses, which no mesh avoids.

## Whose plan counts

| fault | cause | cure |
|---|---|---|
| a gateway wakes, or its wire heals | alone, it had issued a layout, and the higher version won | one that hears no peer issues nothing, and the layout with the latest notice wins |
| two sides of a split | both planned in the same millisecond, so different plans had one version | each gateway has versions of its own |
| both sides gave notices | half the devices followed the loser | the winner's notices are given again |
| a second gateway fails during a comeback | a node that missed one notice went back to the first standby plan | it unwinds every standby plan that started after the named one was made |
| any return | patches for links that the outage broke spoiled the plan | those reports are ignored |

Of 40 drawn faults, 14 lost over 100 messages later than 2 s after their end. The fourth cure, with repeated notices and own versions, made that 6. Three of those restart all gateways.

## A return

- A restarted gateway knew only the blocks of serials, and refused brief readings for a second. Its peers now tell it the serials.
- Its clock's rate was 20 ppm off for some seconds. Devices took that over, since it was their usual source, and the whole chain parted 4 s later on 1 seed of 60.
- A switch waited up to 8.4 s for clocks from beacons. Small regions now call for them while the notice spreads.
- A late gateway knew each neighbour from one or two channels. It now probes for a second. With 3 s of probing it missed its limit of 2 s.
- Answers to calls come in runs on one channel. The check of the survey counted each, and took a weak link to a valve for a good one. It now ignores answers.

## A late gateway's valves

They had spent their budgets on paths of five to eight hops. Each row adds to those above.

| step | seeds of 20 that fell short |
|---|---|
| the plan starts after 7 s, and not 19 s | 2 |
| valves are pardoned when the gateway carries, and not when it answers | 3 |
| a pardoned valve returns with 2 misses left, and the gateway delivers its own cell's parts | 1 |
| a valve that relapses while a gateway is away saves a quarter of its budget; [louder acknowledgements](mesh-reaching-relays.md) | 0 |

## A death at the peak: no gain

On `works` the standby plans are made 33 to 44 s after the start, too late for the quick delivery before the first plan. They then arrive at 100 to 200 parts a second, of 10,000.
A gateway that died at 66 s left its cell without a plan until the run ended at 84 s. Five times the pace for the last 320 parts of each gateway did not change that (0.818, from 0.826), and was dropped.
Probably a few branches bind. Fewer parts are needed: a standby plan that only patches the neighbours' plans, or a second gateway's route for each valve. Neither was built.
On Marrowind with eight radios the switch comes 1.1 to 1.2 s after the death. In `herd`, paths that are too slow then cost 27% of the messages.

## A large cell's return is still slow

On a strip of Marrowind, one gateway can hardly reach the other's 240 devices. An alarm begins there 10 s after their own gateway comes. One seed; without an outage the share is 0.99.

| the gateway | share | what was tried |
|---|---|---|
| dies while the first plan waits for its standby plans | 0.09, now 0.77 | The survivors threw all those plans away. They now start the first plan and the standby plan together, so a comeback remains |
| has never run | 0.10 | Its plan takes over 25 s to deliver. Delivering it from that gateway gave 0.10 too, also at a cold start's pace, and was dropped. Devices that run a failing plan still contend slowly |
