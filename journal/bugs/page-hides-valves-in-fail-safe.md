# The page was green, and called a loop whole, while its valve was in fail-safe

**Found** by a tester, a model. It did so if it was started after the controller's death, and if a running controller had stopped sending to a valve. The front page of a complex did too.

**Cause.** The board had only flows' states. An idle valve stays admitted, and one without a controller was shown as pending. The actions went only to the flow's own panel.

**Fix.** `LiveSource` puts a valve that has failed safe, or whose watchdog ran out a second ago, on the board as degraded, unless it is marked anyway. Alarms, loops, events, the map, the front page and `watch --notices` all read the board.

A valve that has never been commanded and has no controller stays pending. The first try made that an alarm too, and a new plant was then red until its last loop was commissioned.

**Cost.** A valve that is commanded only now and then is an alarm whenever its watchdog has fired. The page of a saved run is as it was.

**Test.** `tests/page/test_fail_safes.py`, in a browser.
