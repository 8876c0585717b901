# `[V1]` was taken for `V1`

Found by the connectors' tester, a model.

**How it showed.** `send '[V1]' 42` moved the valve `V1`, and `[PLC1]Valve[3]` could not be named.

**Cause.** CLI11 reads `[a,b]` as a list for any option that allows extra arguments, as a list of positional words does.

**Fix.** No option allows them. A positional list instead expects endlessly many, and takes all that it gets (`cli/arguments.cpp`). That covers every command. No cost.

**Test.** `tests/live/test_send.py`.
