# A new program's first command did not wait for the term

**Found** by a tester, a model. `connect`, `open` and `send` in a row ended as `not_sent` at once, though the valve was free and D was 3 s.

**Cause.** Commands waited only while the controller asked for votes. A new one first listens for 0.6 s.

**Fix.** They also wait while it listens: after `take_over`, and for a primary for 2 s after `open`, unless a gateway names another holder or none is heard.

**Cost.** Such a command that can't go in time is told so up to 0.6 s later.

**Test.** `FirstCommand.*`.
