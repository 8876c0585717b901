# One crash during a removal stopped every reading

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** While one gateway of three was handing over its devices, another died. The two that were left delivered nothing, and putting the file back exited with 3.

**Cause.** The leaver's disk stopped counting at the first stage. Undoing needed the joint majority, which in a plant of three is both of those that stay.

**Fix.** The leaver's disk counts while it has a vote, and after that whenever fewer than two others work. Its recall needs only a majority that counts it. See [changing-gateways](../changing-gateways.md#when-another-gateway-dies).

**Cost.** None. Once the leaver of a plant of three has given up its vote, the dead gateway must come back or get a new machine before flows are promised again.

**Test.** `StagesAndFaults.*`.
