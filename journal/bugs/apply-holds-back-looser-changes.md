# One harder row held back a revocation for the whole watch

Found by the operator's tester, a model.

**How it showed.** A stolen device's removal took 20.2 s. It now takes 0.2 s.

**Cause.** The first watch came before anything was put in force.

**Fix.** All but the harder rows are put in force first.

**Cost.** Such an edit takes two versions.

**Test.** `test_lists.py`, `test_a_removal_comes_at_once*`.
