# Clients never reached a gateway that a start of the plant had added

**Found by** a tester, a model, on the real programs.

**Showed.** Clients with older folders called the new gateway `lost`, and got nothing from its sensors.

**Cause.** Only `apply` put a new gateway's address into the lists.

**Fix.** `provision`, which every command goes through, does so.

**Cost.** None.

**Test.** `test_an_old_client_finds_a_gateway_that_a_start_has_added`.
