# `backup` took its own target for the complex

- **Found by** a tester, a model.
- **Showed as** exit 2, and no area saved.
- **Cause.** Whether the first word is a plant was worked out anew at each call, after the command had made that folder.
- **Fix.** It is settled once.
- **Cost.** None.
- **Test.** `test_a_backup_needs_no_name_of_the_complex`.
