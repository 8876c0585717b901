# `send --hold` quit if one gateway was back before the others

**Found** by a tester, a model. After a power cut it exited, and left the valve in fail-safe.

**Cause.** It ended on any refusal, also that of a gateway which hears too few peers yet, or has no place free.

**Fix.** It ends only on a refusal of its credential or release: `client::is_lasting`. That goes by the gateway's first words, so that it works with gateways of 0.4.0 too.

**Cost.** None.

**Test.** `test_a_hold_outlasts_a_power_cut_from_which_one_gateway_returns_first`.
