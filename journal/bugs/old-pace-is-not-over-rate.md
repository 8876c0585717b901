# A sensor at 125 times its allowed rate was admitted most of the time

- **Found by** a tester, a model.
- **How it showed.** `apply` raised a period from 40 ms to 5 s, and the sensor kept its old file. Of 1,500 readings a minute, 1,114 to 1,410 were promised.
- **Cause.** Only the device policed its rate, by its own file.
- **Fix.** The controller polices it too, by the lists (`Pace::charge`). It counts lost readings as well, and takes each sending time at its kindest, so readings that were held up together are no excess. The reason names the device's file.
- **Cost.** After `apply` lengthens `min_period_ms`, the sensor is marked until it has its new file.
- **Tests.** `OldPace.StaysOverRateUntilItKeepsItsRate` and `LateStates.ReadingsThatWereHeldUpTogetherAreNotOverRate`.
