# `backup` took the store that a gateway had left behind for `--disk`

Found by a tester, a model, by reading.

**How it showed.** A gateway's store was copied elsewhere, and the gateway ran on it with `--disk`. A backup while it was off saved the old store in its folder, and called that whole.

**Cause.** Only the gateway's command line knew where the store was.

**Fix.** A gateway that runs with `--disk` writes that path to `disk.note` in its folder, and `backup` goes by that. Like the other notes, it is in no backup.

**Test.** `test_a_stopped_gateways_store_is_taken_from_where_it_last_ran`.
- **Then** its tester, a model, showed that a folder with no old store in it was still passed over, since `local_gateways` looked for one. That and `provision`'s reading of a stopped gateway's lists now go by `last_disk_of` too. `test_a_stopped_gateways_store_is_taken_if_its_folder_has_none`.
