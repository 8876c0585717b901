# Beside a Modbus server, a standby's marks reached neither history nor `watch`

- **Found by** a tester, a model, on the real programs.
- **How it showed.** A primary and a standby had only sensors. The primary was killed, and the standby later marked a sensor. History and `watch` ended on `admitted`.
- **Cause.** A standby left a flow to any keeper that had it open, and a server that takes writes has every sensor open.
- **Not chosen.** Leaving the server out of the keepers would not help beside any other program with that sensor. If such a standby always wrote, every pair of monitors would double its rows.
- **Fix.** A standby with no valve open can't tell its own primary from another keeper. So it becomes a keeper itself once a mark of its own has gone unwritten for 0.7 s.
- **Cost.** From then on, a change has a row from each. Its first mark reaches history up to 1.8 s late, with its right date unless it is over 2 s old by then, and `watch` up to 2 s after that. A standby that is only away for 4 s so puts its own `degraded` in history, though the primary stayed admitted.
- **Tests.** `DifferingStandby.WritesItsMarkBesideAnUnrelatedKeeperOfTheFlow` and `AStandbyWithNoValve.*`. With the tester's script, history and `watch` now have the mark.
