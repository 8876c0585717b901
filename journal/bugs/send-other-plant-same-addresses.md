# `PUNCTUAL_ACCESS` was refused for the right plant, and taken for a wrong one

Found by the clients' tester, a model, in the fix of send-moves-another-plants-valve.md.

**How it showed.** `view PLANT` was refused on a machine without the state folder. `send` still moved the other plant's valve if both had been provisioned with the same addresses.

**Cause.** The check needed a state folder, and compared addresses alone.

**Fix.** It compares the authorities too. Where the named plant has no state on this machine, nothing can be compared: commands that read go on, and those that move valves are refused with the cure.

**Cost.** `send PLANT` and `modbus PLANT --allow-writes` on such a machine need `--access`, or no plant's folder.

**Test.** `tests/live/test_send.py`.
