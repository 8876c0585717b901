# A drill's OPC UA server moved the real plant's valves

- **Found by** a tester, a model.
- **Showed as** a real valve at 77, written through a drill's server that had the usual folder of callers.
- **Cause.** A caller's connections went wherever its folder led.
- **Fix.** A caller is turned away unless its folder has the served plant's authority, and is a drill's exactly if the server's is.
- **Cost.** None.
- **Test.** `test_rights.Rights.test_a_drills_folder_or_another_plants_lets_nobody_in`.
