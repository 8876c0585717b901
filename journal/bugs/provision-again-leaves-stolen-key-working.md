# Copying new folders over the old ones never reached the gateways

Found by the operator's tester, a model.

**How it showed.** A removed sensor had 80 of 80 readings handed over, and one with a looser deadline had none.

**Cause.** A gateway read `gateway.setup` once.

**Fix.** It looks every second. Lists that it can't take are `trouble`, with the cure. It notes which file it last followed, so an old file is no trouble after changes that came by wire.

**Test.** `RestoredState.HasItsNewListsNoticed*`, `Lists.NewOnes*`, `test_lists.py`.
