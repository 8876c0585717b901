# `run` started a simulated twin of a deployed plant

- **Found by** a tester, a model.
- **Showed as** a false receipt, and a revocation that the real plant never had.
- **Cause.** Only `restore` asked whether the plant answers. `run` went by its own lock file.
- **Fix.** Both ask `answering_gateway`, before anything is written. `run` also refuses to move a gateway from another machine without `--addresses`, since that machine may only be out of reach. A complex leaves such an area alone.
- **Cost.** A start waits up to 3 s if a gateway's address drops packets. A deployed plant on loopback that is wholly stopped is still started.
- **Test.** `test_right_plant.Twins`.
