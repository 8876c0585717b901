# With a valve open, `late_readings` left out most dropped readings

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** 4 of 40 were counted.
**Cause:** the connection pauses with an idle program, so those readings never reached the inbox.
**Fix:** the serials that are skipped across such a pause are counted too, up to the most that fit into it. Counting the controller's own drops gave only 12 of 39, since gateways stop sending to a silent client.
**Cost:** a reading that the mesh loses during such a pause is counted too.
**Test:** `test_a_program_that_idles_with_a_valve_sees_its_command_end_and_its_late_readings`.
