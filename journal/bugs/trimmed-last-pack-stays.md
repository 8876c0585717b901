# A trimmed pack at the log's end stayed in the file

**Found by** the property test of retention, which a model wrote.

**Showed.** After a refill at the size limit, the file held 100 kB more than the log counted, for good.

**Cause.** A trim left the last entry, which tells the next start where the log ends. A refill writes the oldest rows last, so that entry was a whole pack.

**Fix.** An entry that holds nothing takes its place.

**Cost.** None.

**Test.** `RealStores.KeepEveryRowWithinTheLimitsAndKeepToThem`.
