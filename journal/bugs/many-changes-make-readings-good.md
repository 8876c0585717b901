# Over 10,000 changes of status made unadmitted readings `good`

Found by a tester, a model, on real processes.

**How it showed.** A query called 75 readings `good` that were sampled after the controller had frozen.

**Cause.** A gateway leaves the changes out of its replies if there are so many, and the client then judged without them.

**Fix.** The client then asks for the changes by themselves, page by page. The same goes for a valve's fail-safe actions, which used to give a warning.

**Cost.** A second pass over the span, in that case alone.

**Test.** `HistoryTest.ReadingsAreJudgedByChangesThatAreTooManyToComeWithThem`.
