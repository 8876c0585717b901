# `send` ignored a `max` that came while it waited

Found by the connectors' tester, a model.

**How it showed.** `send PV-101.OUT 95` waited for the valve while `apply` lowered its `max` to 80, and then sent 95.

**Cause.** The name, size and range were checked once, before the wait.

**Fix.** They are checked again against the list in force, just before the command is sent. No cost.

**Test.** `tests/live/test_send.py`.
