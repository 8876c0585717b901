# Under `run`, `restart` kept the old program

Found by a tester, a model.

**How it showed.** With the program installed through a link, `restart` reported success and the gateway was still the old release.

**Cause.** `run` started gateways by the resolved path.

**Fix.** It starts them by the path that it was given itself.

**Cost.** None.

**Test.** `test_installed_program.py`.
