# An alarm soon after a gateway's return loses some of its share (open)

Known from [the work on rerooting](rerooting.md#where-the-herd-share-goes), where the shares were 0.89 and 0.70. A model measured it again, with one run each:

| Marrowind's `herd`, with the alarm from 60 s, scored to 105 s | promised share |
|---|---|
| GW-1 stays on | 0.994 |
| it is off from 20 to 50 s | 0.967 |
| it is off until 50 s | 0.906 |

The site's `alarm`, which is spread over all cells, fell from 0.994 to 0.985 after such an outage of GW-2. The pilot's had 0.9989 or more in all twelve such runs.

**Cause.** Not traced, and no fix was tried.

**Test.** None, since it takes the large site and a minute or more. Move the `power_off` in a copy of `plants/marrowind/scenarios/herd.toml` as above, and run `punctual sim plants/marrowind COPY`.
