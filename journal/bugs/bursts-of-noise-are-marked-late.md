# Under bursts of noise, a sensor that loses 40% is marked late

- **Found by** a tester, a model. It **is open**.
- **Showed as** 45 of 69 live trials marked over 2 s after their first miss, the slowest after 8.1 s. Steady noise is marked in time.
- **Cause.** By reading, `HopWatch` warns only of a hop that fails most of its tries. A burst of about D kills a reading, and the tries between bursts clear the suspicion. `MissTest` then needs five misses.
- **Fix.** None was tried. The hop could count the messages that it lets expire.
- **Test.** `test_known_issue_bursts_of_noise_are_marked_within_two_seconds`, which is expected to fail.
