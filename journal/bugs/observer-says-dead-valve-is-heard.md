# After a controller's restart, observers said of a dead valve that it "is heard"

**Found by** the clients' tester, a model.

**Showed:** MQTT's reason for a valve without power went from "has not been heard" to "is heard, and is admitted once", for as long as the new controller had it `pending`.
**Cause:** a claim of `pending` has no cause, and an observer put `on_trial` in place of the one that it knew. The words of that cause said more than it means.
**Fix:** the mark keeps its cause, unless the claim itself refutes it. `on_trial` no longer says that the device is heard.
**A regression of it,** found by the tester of these fixes, a model: `no_replica` outlived the gateways' return by 35 s. `watch` had always done that. Now only a cause in the field is kept, by both. That list first lacked `over_rate`, as the next tester saw.
**Cost:** a valve that comes back during the restart keeps its old reason until the new controller has decided.
**Tests:** `Observers.ADeadValveKeepsItsReason*`, `NextKeeper.ThatHasYetToDecide*`, `NextClaim.*`.
