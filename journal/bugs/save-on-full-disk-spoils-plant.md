# `plan --save` on a full disk spoiled the plant

Found by the files' tester, a model.

**How it showed.** It left an empty `headroom.toml`, and no command would load the plant.

**Cause.** The old file was removed, and the new one written in place.

**Fix.** It writes a draft and renames it, or removes the draft.

**Cost.** None.

**Test.** `ReplaceText.LeavesTheFolderAsItWasWhenThereIsNoRoom`.
