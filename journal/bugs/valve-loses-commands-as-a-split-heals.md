# A valve lost seconds of commands as a split healed

- **Found by** a tester, a model, in live runs of repeated splits.
- **Showed as** no command for 1 to 3 s, in about one heal of 12. In simulations of 20 heals, 9 seeds of 12 had a gap of 1.25 to 1.5 s. After a split of 20 s, each of four heals had one.
- **Cause.** As a split heals, the layout with the latest notice wins whole. One side had changed the other's cell in it, in one of two ways. That cell's gateways then left the plan which their devices still ran.
  - Gateways that were cut off together were given up for lost up to 50 ms apart. In between, the first one's standby plan was put in force for the second.
  - After 10 s, a cell that no gateway could take was struck from the layout.
- **Wrong guesses.** A step of the network time: the sides were within 10 µs. The valve's search for a majority: it made no call.
- **Fix.** A gateway is given up only once the others that fell silent with it have been heard or given up too. A gateway that is sent a layout without a cell that it knows to be running puts that cell back, and tells its peers.
- **Cost.** If a second gateway falls silent within 100 ms of the first, the standby plan starts up to 100 ms later.
- **Not covered.** Devices that [both sides plan for](../../docs/known-issues.md#controllers-gateways-and-changes) still have to change to the plan that wins.
- **Tests.** `Splits.AValveThatKeepsItsController*` and `Splits.NorAsALongOneHeals`. Both pass on seeds 1 to 12.
