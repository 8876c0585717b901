# Commands and marks were dated by the controller's clock

**Found by** the storage tester, a model.

**Showed.** With the controller an hour behind, `history --from 10m` had 40 receipts and none of their commands.

**Cause.** A controller's rows took its machine's time of day.

**Fix.** They take the time in the gateways' pulses. The machine's own is kept only while it agrees with that. Otherwise it is moved to the nearest date that does. The fix's tester, a model, showed that taking one gateway's own date fails when one clock of two is wrong. Rows from before the first such pulse are dated again. `--from 10m` counts back from the gateways' time too.

**Cost.** No row is written until a gateway has compared clocks with a peer, which it must do to store one anyway.

**Tests.** `Notes.AreDatedByTheGateways*`.
