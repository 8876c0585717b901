# Restarting the gateways in turn passed for a restart of the plant

**Found by** the model that had made `needs_restart` outlast `provision`.

**Showed:** over an hour after `provision`, the gateways were restarted one at a time. `apply` then no longer named the edited settings, though the air and the devices still had the old ones.
**Cause:** `apply` compares the plant's age with the time of `provision`. A gateway that starts learns that age from its peers, and cut it to an hour, which had been enough for controllers.
**Fix:** it keeps the whole age.
**Left:** the air and the devices' hosts are not asked. So a stop of all gateways at once counts as a restart of the plant.
**Cost:** none.
**Test:** `Pulses.GiveAnAgeOfDaysAfterTheGatewaysHaveRestartedInTurn`, with `EditedSettings.*`.
