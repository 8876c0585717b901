# A clean record excused a bound that does not fit (narrowed)

- **Found by** a model that read the code.
- **How it showed.** A slow sensor with a clean record stayed admitted while its bound fitted only at q = 0.75, even on a new path. One that had lost its record got it back once.
- **Fix.** The record is deleted. The sensor reports its verdict at its own q, and only [readings that the controller had on time](../path-proofs.md) overrule it.
- **What remains.** That proof follows the sensor to a new path, until its second miss there. To end it with its path left 80% of `herd`'s flows admitted after 5 s, where `failover.herd` asks for 95%. A tighter bound won none of that back.
- **What it needs.** A burst of probes with the flow's deadline, which proves a new path within a second or two.
- **Tests.** `Forwarding.ASlowSensorWhoseBoundDoesNotFitIsCarriedButNotVouchedFor` and `PathProofs`, of which `KnownIssueAProofFollowsItsSensorToANewPathUntilTheSecondMiss` is expected to fail.
