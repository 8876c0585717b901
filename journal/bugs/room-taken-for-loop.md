# A column `Room` or `Load` was refused as a misspelt `loop`

Found by a model that reviewed how headings are read.

**Cause.** Two edits count as a misspelling, and they are half of a word of four letters. `Floor`, `Tool` and `Loss` were refused too, if the list had no `loop`.

**Fix.** For an optional column of up to four letters, a heading must be one edit away, have the same letters, or begin alike. Treating `loop` as `min` and `max` are treated would have ignored `Loops`, and the plant's loops with it.

**Cost.** Two slips in so short a heading pass for a column of the user's own. `Look` is still refused.

**Test.** `HiddenRows.NorIsAShortWordOfTheUsersOwnTakenForLoop`.
