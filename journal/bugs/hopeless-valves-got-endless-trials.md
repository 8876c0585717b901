# Valves that could never be admitted got trial after trial, and sensors were marked

- **Found by** the tester of the second fix for starved valves, a model.
- **Showed as** a promised share of 0.07 to 0.69 for sensors beside six valves of priority 3 at 100 ms and q = 0.999, where 0.4.0 had 1.00.
- **Cause.** A valve without answers now keeps a trial's air, and these lack answers on any path. They had that air for 3 s in every 5.
- **Fix.** A valve whose budget does not outlast its deadline and 200 ms for the receipt gets no such trial. The next tester showed that the deadline alone let valves with D = 120 ms through. Any other rests for as long as its misses have lasted, up to 20 s.
- **Cost.** A valve whose first such trial fails waits longer for the next.
- **Test.** `StarvedValves.OneWhoseBudgetCannotOutlastAnAnswerGetsNoTrialsForLackOfAnswers`.
