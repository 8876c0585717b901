# A clean record excused a bound that does not fit

- **Found by** a model that read the code.
- **How it showed.** A slow sensor with a clean record stayed admitted while its bound fitted only at q = 0.75, even on a new path. One that had lost its record got it back once.
- **Fix.** The record is deleted. The sensor reports its verdict at its own q, and only [readings that the controller had on time](../path-proofs.md) overrule it.
- **The rest.** That proof at first followed the sensor to a new path, until its second miss there. With [a tight bound](../setbacks.md), it [ends with its path](../path-proofs.md#it-does-now), and [probes](../path-proofs.md#probes) prove the next.
- **Tests.** `Forwarding.ASlowSensorWhoseBoundDoesNotFitIsCarriedButNotVouchedFor` and `PathProofs`.
