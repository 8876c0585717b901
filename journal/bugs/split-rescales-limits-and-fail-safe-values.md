# `split` multiplied or divided limits and fail-safe values by 1,000

- **Found by** a tester, a model.
- **Showed as** a fail-safe value of 1250 bar for 1.25, on a list with decimal commas.
- **Cause.** The rows that settled the decimal mark went to another area. The guard against that compared a few chosen fields.
- **Fix.** `read_back` loads what was written, and compares every row whole, and every setting. `split`, `plan --fix` and `backup` all call it.
- **Cost.** Such a list is refused until its numbers are written plainly. Deleting the settling row by hand still changes how the others read; `apply` shows that as a difference. Refusing every cell like `1,000` that nothing settles would also refuse lists that load today.
- **Test.** `PlantParts.*`, `PlantCopy.IsNotKeptUnlessItLoadsAsMeant`.
