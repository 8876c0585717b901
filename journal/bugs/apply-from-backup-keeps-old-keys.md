# After a restore, `apply` and `run` left devices their retired keys

Found by the tester of access, a model.

**How it showed.** No reading came for 70 s, while `apply` said that nothing had changed.

**Cause.** `run` did not ask the gateways unless the lists were edited, and `apply` judged the files by the lists alone.

**Fix.** `run` asks the gateways that run elsewhere, `apply` compares the files' keys too, and `renew` says if they are behind. `run --without` starts up to 2 s later if one of those gateways does not answer.

**Cost.** That delay.

**Test.** `test_retired_keys.py: test_gateways_keep_their_keys_*`.
