# One lost command left a healthy valve "not heard"

Found by the mesh tester and, as `live-valve-called-silent`, by the library tester. Both are models.

**How it showed.** A new controller's first command was lost. Minutes later the valve was still refused as silent, though it sent every heartbeat.

**Cause.** Gateways move a valve's window of serials to a new term when a command *leaves*. The valve was still in the old term, so its heartbeats fitted nothing and
counted as noise. After 16 of those, `KeyDoubt` wanted two fits running, and so refused the reports that could have told the serial.

**Fix.** A valve's heartbeat may also be where this gateway last heard it, or in the block in which the term before ended. Reports have a `KeyDoubt` of their own.

**Cost.** Those two blocks come out of the eight that a heartbeat may be in, so a forger gains nothing.

**After a gateway's restart.** One that has restarted since the lost command knows neither block, and waited up to a minute for the valve's next report. It now asks: a message that fits no serial is answered with the flow's grant,
and a valve or sensor answers a grant with a report. The asks to one flow come ever more seldom, down to one in 24 s, since a device with an outdated key never gives an answer that fits.
Having the valve report whenever its gateway's life changes was not built. A planned restart keeps that life, and still forgets the blocks.

**Test.** `LaggingValve.*`, and `UnknownSerial.*` for the restart.
