# A gateway with a new disk dropped the readings of a sensor with a former deadline

Found by the developers, models, while they fixed [propose-silences-sensor](propose-silences-sensor.md). It was shown in a test of the gateways, not on real processes.

**Cause.** Former deadlines are in the directory's past, but not in provisioned files. Peers sent their directory only to one with a lower version, so a new disk with files of the version in force never got them.

**Fix.** A gateway that knows former deadlines sends its directory on each new link. The receiver takes the deadlines from any directory that does not clash with its own.

Putting them in the files was weighed, but `propose` changes a deadline without the state folder.

**Cost.** One directory on each new link between gateways, in a plant that has changed a deadline.

**Test.** `Lists.ANewDiskLearnsTheFormerDeadlinesThatItsFilesLack`.
