# One disk that was lost at the end of an orderly removal put all history in doubt

**Found by** a tester, a model.

**Cause:** the leaver's store was gone like a lost one, so every other store had to have its rows confirmed again, although `apply` had waited for that.
**First fix:** a store counted as done once its gateway had the last lists. One that died before still warned, and rightly: it might have been cut off with the leaver, whose disk was a last resort to the end.
**Fix:** a further stage, `released`, in which that disk counts for nothing. A gateway reports its copies as made only from offers that peers have sent since they saved that stage. The last step then needs nobody's word.
**Cost:** a removal takes up to 2 s longer. In that time a plant of three has no failure to spare, as after the removal. Clients of 0.3.0 are shown `retiring`, so their proposals are refused meanwhile.
**Tests:** `Handover.*`, and `StagesAndFaults` with the new stage.
