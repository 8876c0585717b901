# A slow valve was readmitted while its relay still hardly heard

- **Found by** `FarFlows.AreMarkedWithinTwoSecondsWhenARelayHardlyHears`, on other seeds than its own.
- **Showed as** a valve at 1 Hz that was `admitted` for up to 16 s of the fault, on 11 seeds of 300.
- **Cause.** A way down is tried only by the valve's own commands, and a relay forgets its doubt 2 s after the last failure. So its warnings lapse while the link is as weak as before.
  The valve waited half as long as the link had been weak ([allowance.md](../allowance.md)), and then passed its trial on a few commands.
- **First fix.** A valve slower than 300 ms waits twice as long as the link was weak, still 16 s at most. That left 2 seeds of 300.
- **What failed.** To count silence and a lost route after a weak link as weak time left 8, and added nothing to the fix.
- **Cost.** Such a valve returns up to 12 s later after a real repair.
- **Fix.** That wait has given way to [openings](../downlink-lease.md), which try the hop every 300 ms after its warning. A link that really is clean for a while still can't be told from one that is mended.
- **Test.** `SlowValveBehindAWeakHop.StaysOutForAsLongAsItsOpeningsAreLost`.
- **Two wrong lines in the stories.** One wanted a mark 2 s after the fault, where the promise counts from the first miss, which the same test checks. It failed on 7 seeds of 100.
  The other wanted a first miss within 28 s of the fault, which no promise says, and failed on 2 of 300. It now wants one in time for its mark to be checked.
