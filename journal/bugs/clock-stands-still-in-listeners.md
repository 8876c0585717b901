# The controller's clock stood still inside a listener

- **Found by** the clients' tester, a model.
- **Showed as** 22 of 22 expired readings that passed a listener's own check after 150 ms of work. Its commands were dated as far back, and none arrived.
- **Cause.** Inside a listener, `now()` and every call of the port used the instant at which the listener had been called.
- **Fix.** `now()` reads the clock, and each call first brings the flows up to date. Time stands only inside `at_once`. No beat takes place inside a listener, since one may replace the directory that it is reading.
- **Cost.** A reading of the clock for each call.
- **Test.** `ControllerClient.TimeGoesOnInsideAListener`.
