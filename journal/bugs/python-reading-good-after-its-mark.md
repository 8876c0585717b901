# A Python reading was `good` after `events` had given its flow's mark

**Found** by a model. It was a known bug.

**Cause.** Changes overtake the readings that wait, and a reading kept the state of its arrival.

**Fix.** A reading gets its flow's last state as it leaves the inbox.

**Cost.** One look-up for each reading.

**Test.** `test_no_reading_is_good_once_its_flows_mark_has_been_given`.
