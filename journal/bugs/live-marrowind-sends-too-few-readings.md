# A live run of Marrowind fails its audit with `bad_record` (open)

- **Found by** the last benchmark of the speed work. It is a regression: 0.4.0 passed both of the same runs.
- **Showed as** `PT-1197.PV: 393 messages sent where the scenario asks for 396`, for five sensors at 250 ms, in 2 of 2 runs on a quiet machine of 32 cores. The share was 0.998.
- **To repeat it,** cut `alarm.toml` to 102 s with 40 s of alarm, and give it to `tools/live_figures.py --no-sim`.
- **Cause.** Not traced. Three readings are 0.75 s, so those devices may start late. A process now starts 200 of them (411825e7), and a host reads its clock before it gets its radio (429ebf1e).
- **Test.** None yet.
