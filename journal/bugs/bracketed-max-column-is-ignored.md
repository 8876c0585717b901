# A column `Max (%)` was ignored without a word

Found by the tester of clients and connectors, a model.

**How it showed.** `check` found no mistake, and `send` then moved a valve of 0 to 100 to 425.

**Cause.** `min` and `max` are too short to judge misspellings by, so they were left out of the search for headings that may mean a known column. That also left them out of the exact search by a heading's stem.

**Fix.** They take part in the search by stem. A stem now also drops a last word such as "value" or "name", and reads "minimum" as `min`.

**Cost.** A column of one's own with such a heading has to be renamed. One that is further off, such as `Upper limit`, is still the user's own.

**Test.** `HiddenRows.NorALimitForTheWordsOfItsHeading`.

**A second try.** The tester of these fixes, a model, got `Max %`, `Max. value` and `Max:` through. A stem now has only letters, and a word of up to three after `min` or `max` counts as a unit.
