# `plan` said that a relay carries twice the load at which a loop through it was lost

**Found by** the tester of old leads, a model.

**Cause:** a relay's limit looked only at the share of its messages, and one lost valve among many readings leaves that high.
**Fix:** as for a gateway, a load is not carried if a flow through that relay loses a loop that was whole when quiet.
**Test:** `test_sizing.py`, `test_a_relay_does_not_carry_a_load_that_loses_a_loop`.
