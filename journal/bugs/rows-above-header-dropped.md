# Flows above the header vanished

Found by the files' tester, a model.

**How it showed.** A list sorted together with its header passed `check` with some flows missing, and `apply` removed them.

**Cause.** Every row above the header was taken for a title, unseen.

**Fix.** A row there that has a direction or a role in a cell of its own, and enough cells, is a mistake. Reading it was the other choice, but an example row above a header would then become a flow.
The same silence was in headings: `Priority (0-255)` and `Loop ID` were taken for the user's own columns, and are now mistakes if the column that they name is absent.

**Cost.** Such files are refused until they are mended.

**Tests.** `HiddenRows.*`.
