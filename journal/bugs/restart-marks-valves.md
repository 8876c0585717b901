# `punctual restart` on a healthy plant marked valves

**Found by** a tester, a model, on the real programs.

**Showed.** In 2 of 8 restarts on a quiet host, valves missed commands and were marked. With one gateway of three off, a valve was marked even without a miss.

**Cause.** The old process took commands after it had let go of its radios, and the controller gave up those that were issued while it dialled again. At a high q, one miss is enough for a mark.
With two links of three closed, the controller also had to assume that a majority would report it as stopped.

**Fix.** A gateway says in its pulse that it is stopping in order, and from then on reports no controller as stopped. For 350 ms after such a link has ended, a command waits for that gateway until its deadline,
and one that has no receipt is sent again. That is safe because a valve takes each serial once, and refuses what may be older than its own start.
Handing the queue to the next process was the other option. It would have left out what is on the wire, and what is issued meanwhile.

**Cost.** A `not_sent` comes up to 350 ms later just after an orderly stop. A crash is treated as before. A command whose D is shorter than the restart still misses, and so may one from a controller of 0.3.0.

**Test.** `QuickStart.MarksNoValveWithAHighQ`, `MarksNoValveWithOneGatewayOfThreeOff` and `AHundredMarkNoValve`.
