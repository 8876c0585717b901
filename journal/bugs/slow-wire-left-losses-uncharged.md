# A slow wire left losses uncharged

- **Found by** a model that read the code. A test then showed it.
- **How it showed.** With readings dated 100 ms early, a sensor at 20 ms lost the first three after its admission, and was charged none. In the middle of a promise, three losses were charged as two if the reading after them was dated 50 ms earlier than the one before. So `window` could break.
- **Cause.** A gateway dates a reading at the earliest that it can be on the controller's clock, which is too early by the wire's delay. `skip_to` counted the promised losses that fitted before the next reading, by an estimate of its time that allowed only for the hops' rounding.
- **Fix.** The budget goes by the reading's whole uncertainty. So does `Reading::promised`. `SilenceWatch` keeps the estimate, since it only compares readings with each other, and a wider interval would mark a slow sensor for one miss.
- **Cost.** A reading that is lost just before an admission, by less than its successor's uncertainty, is charged too.
- **Test.** `EarlyDates`, of which five cases in six failed before.
