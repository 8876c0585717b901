# `restart` killed a gateway that could not look up its own name

**Found by** a tester, a model. With the name server silent, the check passed, the deputy was ended, and the new program exited: "cannot listen".

**Cause.** The check read files alone, and the address was looked up only after the deputy had gone.

**Fix.** The rehearsal looks the address up and listens there, on another port if the gateway holds that one. That tries the credential too. The new
program looks it up while the deputy still serves, and if that fails it keeps the address that the gateway had.

**Cost.** A gateway whose name can't be looked up can't be restarted in place until it can. It says so, and serves on.

**Test.** `test_it_goes_on_if_the_installed_program_could_not` in `tests/live/test_takeover.py`, with a port that is taken. A silent name server needs
a network namespace, so only the tester's script tried that.
