# After a removal that was cut short, two sound gateways delivered nothing

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `apply` was killed during a removal, and another gateway died later.

**Cause.** That of [crash-during-removal-stops-the-plant](crash-during-removal-stops-the-plant.md).

**Fix.** The same.

**Cost.** None known.

**Test.** `StagesAndFaults.*/OneOfThreeLeavesAndAnotherDiesUndone`.
