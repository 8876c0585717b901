# With a gateway off, a valve with a slow flash obeyed no new controller

- **Found by** a tester of valves, a model.
- **Showed as** 0 of 20 commands obeyed, and a takeover every 4 s. It was never released.
- **Cause.** The fence's sync cost a term's first command, so the valve had not obeyed that term, and refused its marked second.
- **Fix.** A term counts as taken up once its fence is written.
- **Cost.** None.
- **Test.** `Commands.OfAControllerThatIsCutOffAreObeyed*`.
