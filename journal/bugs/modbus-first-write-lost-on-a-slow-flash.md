# The first Modbus write to a valve with a slow flash is lost (open)

It is what is left of K63, which a tester, a model, found.

- **Cause.** The first write takes the valve, which syncs the new fence before it obeys. The write's D counts from its reception, so it expires during a longer sync.
- **Ways that were weighed, and not built.** [An opening](lone-command-lost-on-a-slow-flash.md) before the write would use up the same D, and add a round trip on every flash. To count D from the opening's end would move the valve after the client may have timed out. To take each vacant valve at the server's start would fence controllers that it can't hear. To obey before the sync lets a replaced controller back in after a power cut.
- **What holds.** The valve's registers do not show the lost value, and later writes arrive. The reply says only that the command was sent, so the master is told nothing false.
- **Test.** `test_known_issue_the_first_write_moves_a_valve_with_a_slow_flash`, expected to fail.
