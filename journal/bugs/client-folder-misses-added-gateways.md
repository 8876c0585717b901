# After two gateways were replaced, one death kept clients from starting

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** They said that the plant was not running, beside a sound majority.

**Cause.** A client kept the addresses of added gateways only in memory.

**Fix.** It keeps them in `added-gateways.toml`, beside its credential. If it cannot write there, it says so, and names the file to copy. A client that has not connected since before the change still needs that copy.

**Cost.** None known.

**Test.** `test_folders_from_before_two_gateways_were_replaced_still_serve`.
