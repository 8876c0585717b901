# A sensor that had lost its radio held `admitted` for ever

Found by the library's tester, a model: 225 s after the air's process was killed, no `on_state` had come.

**Cause.** A grant was renewed whenever the router had a way on its list. A way is given up when frames fail, and without a radio they only wait.

**Fix.** A grant is renewed only to 150 s after the device last had a frame or an acknowledgement.

**Cost.** None known.

**Test.** `Grants.OneLapsesWhileTheRadioGivesNoWord`.
