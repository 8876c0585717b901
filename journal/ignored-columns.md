# Columns that nothing reads

**Problem.** A tester, a model, headed columns `Alarm period (ms)`, `Eng Units` and `Fail position`. `check` said "no mistakes", so `plan` tried no alarm, and the valves had no fail-safe value.
The loader guesses at misspelt headings, but no guess covers every plant's words.

| option | verdict |
|---|---|
| More guesses | Each tester has found further headings, and each guess also refuses someone's own column |
| Refuse every unknown column unless `plant.toml` lists it | Never silent, and the guessing could go. But an instrument index has dozens of its own, and every such plant would stop at the upgrade |
| Name the ignored columns, and drop the guessing | `priorty` and a valve's `Upper limit` are refused today. They would then be ignored, with a line that a service's log hides |
| **Name the ignored columns, and keep the guessing** (kept) | Nothing that was refused is now taken |

Every command that loads a plant names them, with the optional columns that the file lacks, which is how `Alarm period` leads to `min_period_ms`. A column with cells and no heading is named by its number.
`check` also names what such a column costs: each valve with no fail-safe value.

A q above 0.999 is a mistake for `check` alone. Such a flow is carried, though never promised, so a plant that has one must still start.

About 230 variants of the lists and `plant.toml`, as spreadsheets and people save them, were each read as the clean file or refused with their line and cause.

**Tests.** `tests/cli/test_check_command.py`.
