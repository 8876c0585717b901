# The ration gets a valve of priority 3 marked in a quiet plant (open)

Found by the links' tester, a model.

**How it shows.** Nine devices send 127 messages a second, with no fault. A valve of priority 3 behind a relay, with 32 bytes every 50 ms, is marked on 5 seeds of 5, and on none before the ration. Its reason names interference. Three more of about 240 drawn plants do worse on most seeds; those that do better were not counted.

**Cause, not traced.** Probably its commands exceed their ration, and [are dropped though they could wait](bug-lesser-commands-are-not-held.md). The flows that the ration protects there lost nothing without it.

No fix has been tried. `BurstOfCommands.KnownIssue*` shows the drops, but no test shows this plant.
