# `send` moved another plant's valve

Found by the connectors' tester, a model.

**How it showed.** With `PUNCTUAL_STATE` or `PUNCTUAL_ACCESS` set for plant A, `punctual send B PV-101.OUT 42` moved A's valve and exited 0.

**Cause.** The parser filled the options from the environment, and the options won over the plant's folder.

**Fix.** `cli/live_options` reads the variables itself, and refuses one that it can't show to lead to the plant that is named. A state folder notes where it was run or provisioned from (`origin.txt`), and a client's
folder must have the named plant's addresses. Ignoring the variables was my first idea, but `PUNCTUAL_STATE=DIR punctual apply PLANT` is ordinary use, and `apply` always names a plant.

**Cost.** A state folder from an earlier release has no origin until its next `run` or `provision`, and needs `--state` beside a plant's folder until then.

**Test.** `tests/live/test_send.py`.
