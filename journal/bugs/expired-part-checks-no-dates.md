# A part whose certificate has expired accepts any expired one

- **Found by** reading the code. It **is open**.
- **Showed as** a link to a client whose certificate had expired 300 days before the gateway's.
- **Cause.** Such a part turns the check of dates off, so that a forgotten renewal does not stop the plant.
- **Fix.** None was tried. It could check dates as of its own expiry.
- **Test.** `KnownIssueAnExpiredPartAcceptsACertificateThatExpiredLongBeforeItsOwn`, which is expected to fail.
