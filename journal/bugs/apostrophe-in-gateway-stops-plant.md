# A gateway named O'Neill stopped the plant

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Every `addresses.toml` became invalid TOML, so no part started again.

**Cause.** toml++ 3.3 writes a key with an apostrophe without quotes.

**Fix.** That file is written with every name quoted. No other file has a name as a key.

**Cost.** None known.

**Test.** `AcceptedLists.KeepTheirNamesInEveryFile` provisions a plant for each ASCII sign and several other letters.
