# Under the packaged unit, a gateway with `--disk` never started

- **Found by** the operator's tester, a model.
- **Showed as** exit 3 with "Read-only file system". The tester made the unit's mounts by hand: no real systemd ran.
- **Cause.** `ProtectSystem=strict`, with no writable path but the state folder.
- **Fix.** `ProtectSystem=full`. The gateway's user can still write only where it has the right to.
- **Cost.** Folders that anyone may write to, outside `/tmp` and homes, are writable for the gateway.
- **Test.** `test_unit.Unit`, which only reads the unit.
