# On a full disk `run` could start neither a dead device nor the plant

Found by the operator's tester, a model.

**How it showed.** The device exited once a second, and the next `run` failed at `numbering.json`.

**Cause.** Each start made a journal that only a scenario uses, and rewrote files that had not changed. A sensor's note could fail its start too, and each failure left a draft behind.

**Fix.** Journals are for scenarios only. `write_private_file` clears up, and succeeds on a full disk if the file already holds the text. A note that can't be written is left out, which is its safe state.

**Cost.** None. A change of the plant still needs room.

**Test.** `test_full_disk.py`.
