# A valve that was given a longer period failed safe between its commands

**Found by** three testers, all models, on the programs of 726987eb.

**Showed:** `apply` exited with 0. A valve on another machine then shut in every period while Modbus read it as open and `good`. One that read the state folder tripped once, in 12 edits of 18.
**Cause:** controllers take up a period at once, and a valve has its watchdog from its file.
**Fix:** `apply` first writes only the longer watchdog. The rest of the row follows once the device has that: by itself if it runs from the state folder, and otherwise with `--files-copied`. Two other designs were rejected on paper. A watchdog in a grant is sealed only hop by hop, so a relay could lengthen it. One in each command costs air for good.
**Cost:** 3 s, or a second `apply`.
**Test:** `test_slower_valve.py`.
