# `--revoke` revoked twice in one area, and said so of two

- **Found by** a tester, a model.
- **Showed as** exit 0, and a confirmed command in the area that had been down.
- **Cause.** The areas came from `PUNCTUAL_ACCESS`, and each one's state folder was then guessed as the one that ran.
- **Fix.** Commands that need keys never take areas from a client's folder. A guessed plant must be that of `PUNCTUAL_ACCESS`, and a revocation there is refused if another plant on the machine has that client.
- **Cost.** With a second state folder that has the name, the plant must be named.
- **Test.** `test_a_revocation_that_names_no_plant_is_not_made_in_one_area_of_several`.
