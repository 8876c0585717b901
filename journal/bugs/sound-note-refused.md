# A well-formed note got a plant refused, and ditto marks still hid a row

Found by the clients' tester, a model, in the fix of quote-in-note-swallows-rows.md.

**How it showed.** The note `"PSU, switch, gateway, UPS, fan"` was called a quote that takes later rows. Ditto marks in rows that are shorter than the header still swallowed one.

**Cause.** The check guessed from a cell's trimmed text whether it had spanned lines, and took any keyword for a row.

**Fix.** The splitter says which lines of the file a row took, and two of them must each look like a row. Looking at the later lines alone refused a note of two lines in an early column. A line is a row if it has a keyword and as many numbers as a row must have. Where none are required, the keyword must be in its own column. No cost.

**Tests.** `HiddenRows.AreFoundThoughRowsAreShorterThanTheHeader` and `AreNotSeenInTitlesAndNotesThatHaveKeywords`.
