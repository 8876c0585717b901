# MQTT stated a valve's old <D, q> for ever after `apply`

Found by the connectors' tester, a model.

**Cause.** A stricter pair waits until the client's own delays support it, and an observer sees no command's delay.

**Fix.** A claim carries the pair that is promised, and an observer shows that. It costs 16 bytes a claim.

**Test.** `Observers.AValvesTerms*`.
