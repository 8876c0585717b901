# After a power cut of host and broker, Sparkplug sent the gap to nobody

- **Found by** a tester, a model.
- **Showed as** 120 of 398 stored readings that the host never got.
- **Cause.** The broker restored the dead session's `STATE` from its disk, and had no will to send. The node trusted it, and later went back only 45 s.
- **Fix.** All that is sent on the word of a retained `STATE` is in doubt until the broker tells of that session's end. If a new session comes instead, it is all sent again. See [the design](../sparkplug.md).
- **Cost.** A host's new session that no will came before may repeat all since the bridge connected.
- **Test.** `SparkplugNode.ADeadHostsRestoredStateCostsNoRow`.
