# `send` could not move a valve with a slow flash

- **Found by** a tester, a model. It is K63.
- **Showed as** `unknown` for every `punctual send`, where a sync of the valve's flash took longer than D.
- **Cause.** A valve writes a new controller's fence before it obeys, and each `send` is a new controller. Its only command expired during the write.
- **Fix.** `send` first sends an *opening*, a command with a payload too short for any flow. The valve writes its fence, reports, and does not move. The command follows that report, or 1.5 s without one.
- **Not taken.** To obey before the write leaves a time in which a power cut brings the old controller back. To repeat the command moves the valve twice if only its receipt was lost.
- **Cost.** A round trip on the air for each `send`, or 1.5 s if the valve is dead. A sync that outlasts 1.5 s + D still costs the command, and other clients send openings only if asked to.
- **Tests.** `Commands.TheOnlyCommand*`, `Commands.AnOpening*`, `Openings.*`, and in `test_send.py` a real device whose syncs take 600 ms.
