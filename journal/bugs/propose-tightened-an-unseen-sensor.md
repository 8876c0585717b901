# `propose` put a hopeless deadline in force for a sensor that it had not opened

- **Found by** the clients' tester, a model.
- **Showed as** D = 2 ms in the lists, an empty `change_waiting`, and 0 of 150 readings after the controller's restart.
- **Cause.** Only a flow that the proposer had admitted was checked.
- **Fix.** A sensor's pair is tightened only by a client that has the flow admitted. Any other keeps the old pair and says why.
- **Cost.** A tool must open the sensor and wait for admission first, or use `apply`.
- **Test.** `Status.ASensorsPairIsNotTightenedByAControllerThatSeesNoneOfItsDelays`.
