# A complex handed out a credential with another end than was asked for

- **Found by** a tester, a model.
- **Showed as** a confirmed command 5 s after the stated end.
- **Cause.** The held end was copied over the wanted one before they were compared, so that a span could be repeated.
- **Fix.** The end is worked out once for all areas, and must be the held one. The refusal gives the `--until` that repeats it.
- **Cost.** A span can't be repeated as it is.
- **Test.** `test_a_client_is_not_issued_again_with_another_end`.
