# An alarm soon after a gateway's return loses some of its share (open)

Known from [the work on rerooting](../rerooting.md#where-the-herd-share-goes), where the shares were 0.89 and 0.70. A model measured it again, with one run each:

| Marrowind's `herd`, with the alarm from 60 s, scored to 105 s | promised share |
|---|---|
| GW-1 stays on | 0.994 |
| it is off from 20 to 50 s | 0.967 |
| it is off until 50 s | 0.906 |

The site's `alarm`, which is spread over all cells, fell from 0.994 to 0.985 after such an outage of GW-2. The pilot's had 0.9989 or more in all twelve such runs.

**Cause.** Not traced, and no fix was tried.

**Test.** `test_known_issue_an_alarm_after_its_return_keeps_its_share` in `tests/cases/test_returned_gateway.py`, expected to fail for both outages. It takes the 436 devices between GW-1 and GW-2, and 20 s of alarm, where the three shares were 0.998, 0.948 and 0.821 on seed 1. Since [a change to the mesh](bound-drops-slow-sensor.md), the first outage leaves 0.947 to 0.990 on six seeds, and the test pins the worst.
`marrowind-1000` does not show it: all three are 0.999 there, on one seed. For the whole site, move the `power_off` in a copy of `plants/marrowind/scenarios/herd.toml` as above, and run `punctual sim plants/marrowind COPY`.
