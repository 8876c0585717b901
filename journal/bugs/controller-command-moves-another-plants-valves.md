# `punctual controller` moved another plant's valves

Found by the tester of clients and connectors, a model.

**How it showed.** With `PUNCTUAL_ACCESS` set for the live plant, `punctual controller TRIAL` swung the live valves along its test wave.

**Cause.** Readers were let through where the named plant has no state to tell by, and reading was the default use, which this command took.

**Fix.** Every command has to state its use. `controller` and `apply` command.

**Test.** `test_send.py`, `test_a_name_keeps_its_brackets_and_the_environment_leads_to_no_other_plant`.
