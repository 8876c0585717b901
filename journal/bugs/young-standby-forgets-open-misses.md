# A standby that had not promised a sensor took over without its outage

- **Found by** a tester, a model.
- **Showed as** 78 promised misses of 50.
- **Cause.** A controller that had run beside another was never charged for that one's open promises, since it saw the same readings. But it counts only the misses that it has promised itself.
- **Fix.** It is charged those open promises up to the readings that it lost itself, or in full if it began to watch too late. A standby that has promised before takes them in when the other goes. The first version of the accounts made this worse: any claim of the other waived the charge.
- **Test.** The three tests `StopInAnOutage.AStandby*`.
