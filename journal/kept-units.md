# A flow keeps its units

**Problem.** A tester, a model, left `examples/minimal_controller` running while `apply` changed its valve from `%` to `mm`. The commands went on, and history had them as `mm` and confirmed.
[Labels](labelled-payloads.md) protect only a payload that was packed with a `PayloadFormat`. `value_payload`, Python's floats and Modbus registers are bare numbers, and get whatever label is in force.
The opposite fault was known too: an edit from `%` to `% open` looked like a change of units, so the valve refused commands until it had its file.

## Options

All but the last were rejected on paper.

| option | verdict |
|---|---|
| Refuse bare numbers from a client that connected before the change | A restart of the same program, or of the Modbus server alone, brings the fault back |
| Have every program state its units | It breaks every program, and a Modbus master has no way to state them |
| Refuse every change of a flow's values | It would let the gateways' trial of several meanings go. But adding a value or changing a type misreads nothing, and plants do both |
| **Refuse other units. The operator may say that two spellings are one unit** (kept) | Other units need a new flow, which old programs and registers don't reach. Its history starts anew |

## The design

- The rule is in `revise_formats`, which `apply`, `provision`, `run` and `propose` already share. It goes by a value's place, as registers do, and by all revisions, so neither a blank nor a removal gets round it.
- Taking the units away is refused too. A heading that was mistyped would otherwise blank every flow's, and stop every valve.
- A row may go back to any spelling that it has had, since `apply` does that when a trial fails.
- `--same-units 'OLD=NEW'` names the units and not the flows. One word serves a whole column, and whoever passes off `mm` for `%` has to write that down.
- The respelling is stored as a revision of no size, which `Fillings` joins to the one before. A flag in each revision would be plainer, but revisions lie in the middle of five stored formats.
  Marking it by equal dates was unsafe: every flow's first revision has date 0, also in two copies of a state folder that are merged.
- Gateways don't check the rule. Restored ones must take lists whose units an earlier release changed.

## A wrong guess

The plan was that the code for outdated meanings would shrink to what stored rows need. None of it could go. A renamed or added value and a new type still change a meaning,
and a device may still have a file from before an earlier release changed its units.

**Tests.** `Revisions.AFlow*`, `Revisions.ARespelling*`, `EditedUnits.ARespellingOnTheOperatorsWord*` and `test_kept_units.py`.
