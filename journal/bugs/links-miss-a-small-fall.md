# `links` misses a fall of under 8 dB

- **Found by** reading the code. It **is open**.
- **Showed as** a parent link whose signal reads the same before and after a fall of 6 dB.
- **Cause.** A device reports [only a step of 8 dB or more](../showing-links.md), and only on its parent link.
- **Fix.** None was tried. It could report the signal of its real traffic.
- **Test.** `test_known_issue_the_signal_of_a_parent_link_follows_a_fall_of_6_db`, which is expected to fail.
