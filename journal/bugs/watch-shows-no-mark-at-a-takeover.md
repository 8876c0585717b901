# At a takeover, `watch` went from `admitted` to `pending`

**Found by** the clients' tester, a model. [An earlier fix](observer-bad-states.md) covered only observers without `mirror`.

**Showed:** admitted, pending for 1 s, admitted; and marks of under a second.
**Cause:** each controller's states follow the allowed steps, but the mirror joined two controllers' states, or one's and its own, end to end.
**Fix:** the mirror goes by what it has shown. After `admitted` or `degraded`, a `pending` or `refused` is shown as `degraded`, and a mark lasts 2 s unless the controller that made it ends it. An observer that has fallen behind still shows `pending`, and says why.
**Cost:** `watch` may show `admitted` up to 2.2 s later than the new controller does.
**Tests:** `NextKeeper.*`.
