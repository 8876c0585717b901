# Sparkplug filled a gap with faults after a flow's values were edited

- **Found by** a tester, a model.
- **Showed as** 64 of 64 filled rows that were null and `fault`.
- **Cause.** Stored rows were unpacked with the present format.
- **Fix.** A row that the present format does not read is unpacked as it was meant. Each value goes to the metric of its name, if the units agree and the type holds it. The other metrics are null and `none`.
- **Cost.** A value that has since been removed or renamed has no metric, and is not sent.
- **Test.** `test_sparkplug.Sparkplug.test_a_gap_is_filled_with_the_values_that_its_rows_had`.
