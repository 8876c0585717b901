# `plan --fix` leaves a sensor out of reach if the scenario restarts it

- **Found by** a tester, a model. It **is open**.
- **Showed as** `"enough": true` with nothing added, for a copy in which a sensor of priority 0 delivers nothing.
- **Cause.** `Search` leaves every flow with a stop or a cut-off out of `counted_`. The survey of reach uses that set too, although it runs without faults.
- **Fix.** None was tried. The survey could count every flow.
- **Test.** `test_known_issue_a_fix_reaches_a_sensor_that_the_scenario_restarts`, which is expected to fail.
