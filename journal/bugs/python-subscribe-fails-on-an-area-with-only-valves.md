# Python's `subscribe()` raised if one area had only valves

**Found** by a tester, a model. The later areas were then not subscribed. A bare loop across areas was refused as ambiguous.

**Cause.** Each area raised for itself, and names were not looked up with `locate_all`.

**Fix.** It raises only if no area has anything to read. A bare loop is in every area that has it, as for the commands.

**Cost.** None.

**Test.** `test_a_subscription_passes_over_an_area_with_only_valves`.
