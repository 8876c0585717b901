# Two controllers together overdraw a valve's window by one (open)

Swarm seeds 900538 and 901977 break `shared_window`: the commands of both controllers to one valve have 21 promised misses in a window that allows 20. They are two of a batch from seed 900001, which was cut short before its 2,000th.

**Not traced.** No earlier batch showed it, but none had all of this release's changes, so it may be new. The suspects are the refund of a valve's assumed misses, the bids for valves, and the mark that now comes just before a lost command.

**Test.** `SwarmTrialWithTwoControllers` in `tests/cases/test_known_seeds.py`, expected to fail.
