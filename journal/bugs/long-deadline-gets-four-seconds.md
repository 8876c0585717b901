# A reading is given up after 4 s, whatever its deadline

- **Found by** reading the code. It **is open**.
- **Showed as** six readings lost to an outage of 10 s, although D was 60 s.
- **Cause.** The air can't express a life over `longest_life`.
- **Fix.** None was tried. `check` could at least name such flows.
- **Test.** `KnownIssueAReadingIsGivenUpAfterFourSecondsWhateverItsDeadline`, which is expected to fail.
