# A bridge published one sensor's readings under another's name

Found by the connectors' tester, a model.

**How it showed.** A plant was put back from a backup while `punctual mqtt` ran on. 20 of 40 readings went out under the wrong name, as `good`.

**Cause.** The plant gave out version 2 and flow 2 again, and a client ignored any directory without a higher version.

**Fix.** `run` takes the numbering from its copy outside the state folder. Without that copy, a client sees that a number means another name, leaves those
gateways alone, and says why. It remembers names that it has seen even after the plant has gone back.

**Cost.** Such a client has to be restarted.

**Test.** `RestoredPlant.IsLeftAloneOnceANumberMeansAnotherName`, `RestoredState.CatchesUpWithTheCopyOutsideIt`.
