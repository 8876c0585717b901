# `propose` gave a name a second number, and hid its history

**Found by** the clients' tester, a model, as the next thing to try once `propose` refused to move a flow to another device.

**Showed:** `history` of that flow went from 18 rows to none with exit status 0, its registers moved, and `apply` refused the unedited files. A proposal with impossible terms was dropped without a word.
**Cause:** both checks of a proposal looked up by number, and none by name. Only the gateways checked the terms, and they have no answer for a proposal.
**Fix:** `propose` throws for a name that gets a new number, and makes the gateways' own check first.
**A regression of it,** found by the tester of these fixes, a model: on a plant of one gateway, `apply` wrote the files and then failed at that check. It now refuses first (`Rules.APlantOfOneGateway*`).
**Not done:** gateways don't refuse such lists themselves. A plant on which an earlier release took them must go on running.
**Tests:** `CommandedValve.KeepsItsNumberAsDoesItsDevice`, `CommandedValve.IsNotGivenTerms*`.
