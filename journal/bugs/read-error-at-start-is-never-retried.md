# One read error at a start left a gateway off under systemd

**Found by** the tester from outside, a model.

**Showed.** EIO in `addresses.toml` or `credential.pem` gave exit 2, after which the unit starts nothing.

**Cause.** Every failure to read a user's file counted as bad input.

**Fix.** A fault of the machine is an `UnreadableFile`, which exits 3. It is still a `BadInput`, so running parts that ride out a bad file ride this out too.

**Cost.** None.

**Tests.** `test_a_read_error_at_a_start_is_no_bad_input` in `test_disks.py`.
