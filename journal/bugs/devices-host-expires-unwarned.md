# No command warned that a devices' host's certificate was ending

Found by the tester of access, a model.

**How it showed.** `renew` gave the host the new date although it had not got its file. At its next restart, all of its devices were refused.

**Cause.** Only the air has links to the hosts, and `renew` asked only the gateways.

**Fix.** It asks the air too. The gateways still do not know, and the manual now says so. An air of 0.3.0 costs `renew` 2 s.

**Test.** `test_retired_authority.py: test_a_devices_host_that_has_not_got_its_certificate_is_named`.
