# The stricter check of headings refused `Description 1`

**Found by** a tester of that fix, a model.

**Showed:** a list that 0.3.0 loads was refused, though nothing in it could be misread.
**Cause:** the spelling check was turned on for `description` too.
**Fix:** in a list without the newer columns, such headings are the user's own again. `Loop No`, `LRV`, `Max pressure`, `100%` and text that is not UTF-8 stay refused, since each can be a misread. The changelog has the step.
**Cost:** None.
**Test:** `InstrumentColumns.AnOlderListsOwnDescriptionsAreNoMistake`.
