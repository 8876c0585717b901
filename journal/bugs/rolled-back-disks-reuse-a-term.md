# After all disks were rolled back, a restarted valve obeyed a replaced controller

- **Found by** the fault swarm.
- **Showed as** a valve that obeyed both a paused primary, once that was back, and the standby that had replaced it.
- **Cause.** Disks that are rolled back in place [record no loss](../valve-ownership.md#when-every-disk-is-lost), so the standby won the primary's term again. A restarted valve has only its fence, which is that term's first command.
- **Fix.** A controller sends nothing until the valve has shown its serial, to this controller or to a gateway since that one's start. If the serial is of the controller's own term, it takes the valve again.
- **Other options,** on paper. Gateways that vote only on a valve that they have heard would leave a dead valve without a controller to mark it. A random leap for every unheard valve would lengthen serials on the air in every plant, and still fail once in 4,096 times.
- **Cost.** When a controller and all gateways have just started, a valve's first command waits for its first report or heartbeat.
- **Left.** A term that the old controller had won, and that had not reached the valve, leaves no trace. That stays in the fault model.
- **Test.** `AllDisks.ThatAreRolledBackAsAValveRestartsDoNotLetItObeyAReplacedController`.
