# `propose` of a new deadline silenced a sensor for good

Found by the library's tester, a model.

**How it showed.** 0 of 240 readings came after 120 ms was loosened to 200 ms.

**Cause.** A reading's tag covers its deadline, since the gateway works its age out from that. Only a new file tells the device.

**Fix.** The directory keeps a flow's last three deadlines. A gateway tries them on a reading that fails, until it has heard the one in force. The age is then right, and the
controller judges it by the new deadline. Trying one deadline a reading, in turn, would leave the odds of a forgery alone, but loses a reading at each change.

**Cost.** Until a gateway hears the new deadline, a forged reading of that flow has up to four tries there. The device still drops what misses its old deadline.

A gateway with a new disk [did not know the former deadlines](new-disk-lacks-former-deadlines.md).

**Test.** `ChangedLists.ASensorIsHeardWithItsFormerDeadline*`.
