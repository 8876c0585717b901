# A refuted forecast that gets much worse marks nothing (open)

- **Found by** the reviewer of changed tests, a model, who put a test's old ending back.
- **Showed as** a sensor of 1 s and D = 120 ms that had been on time under a bound of 130 ms. The bound leapt to 200 ms, and the flow stayed admitted. 904b622 marked it within 2 s.
  Only the controller's bench has shown it. No miss is hidden: misses still mark the flow.
- **Cause.** `PathNews` keeps the credit that messages have earned against forecasts, but since 2f69a3c not the bound under which they earned it. The test was changed to fit.
- **Fix.** Not tried. 904b622 kept that bound, and believed one that was a quarter higher. To put that back changes which flows an alarm marks, and there was no time to measure it.
- **Test.** `RefutedForecast.KnownIssueMarksNothingWhenItGetsMuchWorse`, expected to fail.
