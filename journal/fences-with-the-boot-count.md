# A valve's fence lives with its boot count

**The problem.** A restarted valve obeyed a replaced controller if its `.fence` file had been deleted, or if the application's `BootCounter` had only `read` and `write`. Two tests showed it.

None of these was measured: they differ in what they can know.

| option | verdict |
|---|---|
| Make the fence's two methods mandatory | Programs that follow the manual would stop building, and 16 bytes of flash hold no fence for each valve |
| Let gateways refuse an old term | A gateway that is cut off with the old controller knows no later one. And a term whose one command never reached the valve would shut the running controller out, with nothing to tell it so |
| Raise the boot count to the fence, and start above it | Every restart then fences the controller in charge too, and both take over again, so the order is lost |
| One term for the whole device, and no other fence | The least code. But after each restart a device's valves with lower terms are taken over again, which makes another the lower one |
| Write that term beside the fence's file | Two syncs before a new controller's first command |
| **Fences as lines of the `.boot` file, and one term in the counter by default** (kept) | One sync, as before. No file to lose by itself. Old programs gain a fence unchanged |

A term has 36 bits, so a flag and a count of 27 fit beside it.

**Wrong at first.** Every counter was split, whoever kept the fence. The test of wrapping counters starts at 2^32, so the top bit now says whether a counter has a term.

**Cost.** An application's counter must keep all 64 bits, and one with a count of 2^27 or more obeys no new controller. With several valves on such a device, a restart can cost one a takeover.

**Left.** A valve that loses its `.boot` file loses its fence, as new hardware does. Withholding its commands until the count is set would stop the valve, and the fence would still be gone.

**Tests.** `LostFence.*`, `BootCounterFile.*`, and the upgrades in `test_install.py`.

## Details that the manual leaves out

With several valves, a `BootCounter` without `read_fence` and `write_fence` can cost one of them its controller's charge for a moment after a restart. Without `write_fence_soon`, watchdogs wait for a slow flash.
While `write` throws, a running sensor drops the readings that need it, and is marked. `prepare` lets it write in the background.
