# `propose` put rows in force that `apply` refuses

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Six edits, such as a fail-safe value over `max` and a flow on a gateway, went into force.

**Cause.** Most rules were the loader's alone.

**Fix.** See [one-set-of-rules](../one-set-of-rules.md).

**Cost.** Such a call now throws.

**Test.** `CommandedValve.IsGivenNoRowThatThePlantsFilesCouldNotHave`.
