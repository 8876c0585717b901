# After a step of the gateways' clocks, clients had a valve's receipt and action in the wrong order

**Found** by a tester, a model. A step back hid the fail-safe of a valve that had restarted, or revived one that a command had ended. A step forward hid one too.

**Cause.** The actions of two starts were ordered by their dates, and so was a receipt against an action. A gateway also dated a recalled receipt anew, and not the action.

**Fix.** `ValveState` compares instants on its own clock, which it has from the ages that gateways give. A gateway puts an action that it has just heard after those of other starts. It calls a stored row's age unknown if its date lies ahead of the gateway's own start, and the client then goes by the rows' dates. Serials alone would not do, since a valve that has restarted knows only its fence. Nor would boot counts, which a new transmitter begins anew.

**Cost.** If the clocks step between the two rows and the gateways then restart, only the dates are left.

**Test.** `ValvesState.AReceiptEndsAnActionThoughTheClocksWereSetBackBetweenThem`, `TheActionOfALaterStartHoldsThoughItsDateIsEarlier` and `RecalledValves.KeepTheirDatesAndTheirOrderAcrossAStepOfTheClocks`.
