# `plan --fix` threw its copy away if a trace was named by a link

- **Found by** a tester, a model.
- **Showed as** an empty folder after all the planning.
- **Cause.** The copy named the link's target, and the new check compares traces by name and contents.
- **Fix.** The copy names the link.
- **Cost.** None.
- **Test.** `PlantCopy.NamesATraceOutsideThePlantByItsLink`.
