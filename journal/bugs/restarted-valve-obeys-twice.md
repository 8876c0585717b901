# A valve with an old file obeyed commands twice after a restart

Found by the tester of the mesh, a model, on real processes.

**How it showed.** `apply` loosened a deadline from 200 ms to 4 s. The valve kept its old file, lost some acknowledgements and restarted. It was handed 165 166 167 165 166 167.

**Cause.** A valve refuses commands from before its start. It dated each as its expiry less the deadline in its own file.

**Fix.** A command says, under its seal, whether it set out with at most 1 s of life or with up to 4 s. That takes a code that was unused, and no bit.
Four more bits for the life in whole seconds were tried first. With the longer frames, swarm seeds 24 and 40 each left sensors of a crowded plant marked (`not_readmitted`). Why they did not return was not traced.
Sealing the exact deadline would have stopped every valve with an old file. Assuming 4 s for all would have kept each valve deaf for that long after a start.

The other uses of a device's own row were read for the same mistake. A reading's deadline is sealed, and so are the flow's name and now its values and units. A gateway could take noise for a reading of a sensor with a former
deadline, which [is mended too](../labelled-payloads.md). An old period changes only when the watchdog fires, how long a command waits behind a gap, and which rate the sensor holds itself to.

**Cost.** Air version 6. A command that is issued up to 1 s after a start may be refused, or up to 3 s if its deadline is over 1 s, or 4 s if its flow has been given up.

**Test.** `Commands.AreNotHandedOverAgainAfterARestartWhateverDeadlineTheValvesFileHas` and `Commands.CannotBeMadeToSeemYoungerThanARestart`. Swarm seeds from 1,000,000 on draw old deadlines, q and units, but not periods.
