# Closing and opening a sensor cost a miss that never happened

- **Found by** a tester, a model.
- **Showed as** a sensor refused as `budget_spent` after six closings, with no miss.
- **Cause.** A closed flow ignored all later news, so it never learnt where its promised readings had ended, and charged the gap at the next opening.
- **Fix.** It takes the serial of such news, and nothing else, until its promise is settled.
- **Test.** `Budgets.ClosingAndOpeningASensorCostsNoMiss`, `Budgets.AReadingThatIsLostJustBeforeAClosingIsAMiss`.
