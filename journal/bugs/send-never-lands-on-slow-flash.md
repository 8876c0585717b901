# `send` never moved a valve whose sync took half its deadline

**Fixed** [by an opening](lone-command-lost-on-a-slow-flash.md), with the test `Commands.TheOnlyCommandOfANewControllerIsObeyedOnASlowFlashAfterAnOpening`. The rest of this page is from before that.

Found by a tester of the fence's fixes, a model.

**Cause.** A new controller's first command waited for two syncs, of the fence and of its folder. Each `send` is a new controller.

**Fix.** The folder is synced when the valve opens, so the command waits for one.

**Still open.** Where one sync takes longer than the command has left, `send` ends as `unknown`. To obey first would let a replaced controller back in after a power cut.

**Test.** `BootCounterFile.WritesAFenceWithoutSyncingItsFolderAgain`. `Commands.KnownIssueTheOnlyCommand*` shows what is left.
