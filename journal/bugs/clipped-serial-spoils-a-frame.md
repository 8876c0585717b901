# A clipped serial spoilt a merged frame

- **Found by** the model that had just added [clipping](../mesh-heartbeats.md), from a rise in `bad_tag` drops: 42 and 25 in two halls, for 15 and 0. It is **fixed**, and was in no release.
- **Cause.** A relay clipped any serial that closely followed the last that it had passed. But a fast flow's readings with a long deadline can wait there while over twelve later ones take another way. The gateway then guessed the wrong page, and lost all the frame's merged messages.
- **Fix.** Only a proof or a vital reading is clipped: among brief readings, or after another such message and if it has not waited 300 ms.
- **Tests.** `Merging.Clips*`.
