# After a controller restarts several times in a split, the valve obeys it after a later one

**Found by** a tester of the fixes to standbys, a model.

**Showed:** as the split healed, with no new `on_charge`. 0.3.0 does this too.
**Cause:** each restart outbids an untried term, so `outbid_term_` climbs past the other side's later term.
**Fix:** [rounds count what the valve has obeyed](../fencing.md#the-valve-alone-puts-controllers-in-order), and it obeys one term in each. That also stops the earlier controller when the valve crosses a standing split unheard.
**Cost:** a new controller whose gateways have not heard the valve can lose its commands until they do.
**Tests:** `Charge.NoValveObeysAnEarlierTakeover*`, `CrossedTakeovers.NorIfTheValveCrosses*` and `Charge.EndsWithALaterControllersMove*`.
