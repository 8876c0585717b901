# With one failed disk, `apply` undid an earlier change, and `history` left out flows

Found by the operator's tester, a model, as two bugs.

**How it showed.** A refused row that "stays as it was" went back to its terms from before the disk had failed, and so lost its valve's `max`. In 21 of 30 answers, `history` lacked a flow that had been added since, and exited 0.

**Cause.** A gateway gives clients only the lists that it has saved. `connect` returned with the first lists that came, and waited for the other gateways only while it was dialling them.

**Fix.** It waits up to a second for the lists of all gateways that it reaches, or in a controller for those of a majority. `apply` no longer says that such a gateway "does not answer".

That left a client which reaches only the failed gateway with its old lists. Now each pong names the lists on its sender's disk, and a gateway whose disk has failed gives out those in force once a peer has saved them.
They are marked as unsaved, so `apply` still does not count that gateway. Giving them out with no such word would confirm a change that a power cut can take back.

**Cost.** A controller that starts while most gateways hang is a second later.

**Test.** `test_failed_disk.py`, `test_commands_go_by_the_lists_of_the_others`; `Directory.AGatewayWhoseDiskHasFailed*`.
