# A checkpoint of over 4,096 bytes was dropped without a word

- **Found by** the library's tester, a model, as a lead from the code. It was not shown live.
- **Showed as** nothing: the gateway would have kept an older checkpoint.
- **Cause.** A checkpoint grows with its accounts, and nothing bounded their number.
- **Fix.** The writer makes its oldest accounts one until the checkpoint fits, which loses no miss. The limit is now 12,288 bytes, so that two full windows always fit.
- **Test.** `Checkpoints.WithManyAccountsAreSmallEnoughToKeepAndLoseNoMiss`.
