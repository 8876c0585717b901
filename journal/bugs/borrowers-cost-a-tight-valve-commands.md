# A refused valve that borrowed appointments cost a tight valve some commands

- **Found by** a full run of the tests, read by its author, a model.
- **Showed as** a mean share of 0.9949 for the valve of `refused-commands-starve-valve` over 120 seeds, against 1.0000 in 0.4.0.
- **Cause.** Lending weighed promised readings, and not promised commands.
- **Fix.** Commands with little time in hand end the lending to valves of a lower priority.
- **Cost.** A marked lesser valve gets nothing on such a link.
- **Test.** `test_refused_commands_do_not_starve_a_valve`, unchanged, and `Lending.ToALesserValveEndsForACommandWithNoTimeInHand`.
