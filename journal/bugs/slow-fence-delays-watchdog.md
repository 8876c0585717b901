# A takeover on a slow flash held up the fail-safe value

**Found by** a tester, a model, on the real programs at 1f756eb5.

**Showed:** a valve whose syncs took 1 s got `on_watchdog` 0.6 s late when a standby took it over, and 9.6 s late with syncs of 10 s. The manual allows 250 ms.
**Cause:** the valve synced its fence on the loop's thread.
**Fix:** the fence is written in the background, as the boot count already was. The command waits for it, and the device goes on. The tester's script now measures 0 ms.
**Not chosen:** a time limit on the write, after which the command is dropped. That loses an opening, which is sent only once, and one valve does not know when another's watchdog is due.
**Cost:** a thread for each fence, and up to 2 ms more for a command whose sync takes over 10 ms. A sensor on the same device that needs a new block of serials during that sync drops its reading, where it had waited.
**Tests:** `Commands.ThatWaitFor*`, `Commands.OfANewBlockDoNotWaitForTheFlash` and `FenceInTheBackground.*`. They use the new call, so only the script was seen to fail before the fix.
