# The planned mesh's first check from outside

A tester who is a model, and wrote none of the code, checked 2a7c07f with the planned mesh as the default. [outside-check-rules.md](outside-check-rules.md) lists the promises and their rules.
Mends that came later were not checked.

Nothing acknowledged was lost, nothing was handed over late, twice or altered, no window was overdrawn, and no flow missed silently. What broke was recovery.

## Live runs

Two or three plants shared four cores with simulations. A sleeping process woke 20 ms late at the most in the runs where that was read, and the failures last seconds to minutes. * is two radios a gateway.

| check | seeds | broken |
|---|---|---|
| `tools/check_promises.py` | 9501, 9502*, 9504* | `stalled` |
| | 9503 | `stalled`, `not_returned`, and `stuck`: two valves still carried nothing at the end |
| | 9505 | `stalled`, `not_returned` |
| | 9506* | none |
| a second checker with no shared code, on 24 of the pilot's sensors | 9602: only `apply` and `restart` | two sensors never returned, and took themselves for admitted |
| | 9604*: the planning gateway fails while plans are on their way | two silent sensors took themselves for admitted |
| | 9606: devices restart across changes of plan; 9607* and 9608: drawn faults | none |

In 9501 to 9504, 45 to 63% of the alarm's readings were on time. The old mesh had 85 to 89%, on other seeds.

## Finds

All lie within the fault model. The simulator's figures come from 147 drawn trials on the pilot, none of which broke a rule of `sim`, and from variations of them.

| trigger | planned mesh | old mesh |
|---|---|---|
| The wire splits for 3 to 8 s, so that no gateway serves | losses go on for 20 to 65 s | 2 s |
| One gateway returns from a pause or a cut wire | in 3 of 16 trials the whole plant falls to 5 to 41% on time, and needs over 20 s | no loss from 10 s on |
| Devices start during the survey: live 0 to 0.3 s after the gateways, simulated 1 to 3 s | paths are up to twice as long, and stay so | not so |
| A transmitter is replaced | silent for 3 to 18 s simulated, and 18 to 30 s live | under 2 s |
| A device is revoked, with or without the planning gateway's death | others are silent for 80 s, or to the end | no loss, without the death |
| All gateways lose power, and then one of them again | no reading for up to 4.2 s, which is most of `stalled` | kept |
| A refused, bulky flow shares a line of relays on three channels | a sensor of priority 0 is admitted for 60, 83 and 100% of the time | 100% |

A quiet simulation of 20,000 s kept a share of 0.9999. Of the 111 scripts that show faults of 0.2.0, 25 showed nothing, 3 could not be tried, and the rest were not run for lack of time.
One of those 3 ran on a second try, and gave the last row. Why its first try began otherwise is not known.

## Wrong guesses

Long live paths first looked like a starved host. But `punctual run` gave short ones on the same busy cores, and so did starting the devices before the gateways.
