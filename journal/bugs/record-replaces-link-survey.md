# `--record` deleted a user's `links.csv`

Found by the files' tester, a model.

**How it showed.** A record was written to the folder that held the plant's measured links, and deleted them.

**Cause.** Only `plant.toml` and `flows.csv` were guarded.

**Fix.** Unless the folder holds an earlier record, any file that a record would replace gets it refused. No cost.

**Test.** `RecordFolder.NeverReplacesAFileThatNoRecordWrote`.
