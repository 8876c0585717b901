# The page showed a moved device only after a restart of `view`

Left by [an earlier fix](page-states-a-false-past.md), and taken up by a model.

**Cause.** The files were read again at each new version of the lists, and a move makes none.

**Fix.** `view` looks each second whether `devices.csv` has been saved, and takes the places from it. An open page reloads when one has changed.

**Cost.** The map shows a move once it is saved, which may be before `apply` tells the air.

**Test.** `LivePast.AMovedDevice*`.
