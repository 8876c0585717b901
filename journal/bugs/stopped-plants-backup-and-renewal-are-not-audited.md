# A stopped plant's backup and renewal had no rows

- **Found by** a tester, a model.
- **Showed as** a copy of every key, and a new authority, with nothing in the trail.
- **Cause.** `backup` left no word for a gateway that was off, and a gateway took the first certificate of each start as unchanged.
- **Fix.** `backup` leaves a file that the next start records. The store notes the certificate's serial number.
- **Cost.** The rows have the time of the start. Such a renewal is the "gateway's folder"'s, and not an administrator's.
- **Test.** `test_what_is_done_to_a_stopped_plant_is_recorded_at_its_start`.
