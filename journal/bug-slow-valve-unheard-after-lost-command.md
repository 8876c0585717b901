# One lost command left a healthy valve "not heard"

Found by the mesh tester and, as `live-valve-called-silent`, by the library tester. Both are models.

**How it showed.** A new controller's first command was lost. Minutes later the valve was still refused as silent, though it sent every heartbeat.

**Cause.** Gateways move a valve's window of serials to a new term when a command *leaves*. The valve was still in the old term, so its heartbeats fitted nothing and
counted as noise. After 16 of those, `KeyDoubt` wanted two fits running, and so refused the reports that could have told the serial.

**Fix.** A valve's heartbeat may also be where this gateway last heard it, or in the block in which the term before ended. Reports have a `KeyDoubt` of their own.

**Cost.** Those two blocks come out of the eight that a heartbeat may be in, so a forger gains nothing. A gateway that has restarted since the lost command, and so knows neither, waits for
the valve's next report: a minute at most.

**Test.** `LaggingValve.*`, of which `LaggingValve.KnownIssue*` shows that wait.
