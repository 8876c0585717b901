# The promises that 0.3.0 had weakened

**Problem.** A reader, a model, listed every promise of 0.3.0 and found 25 that were weaker than in 0.2.0 or the requirements, or that contradicted another. Each is restored, kept for safety, or an open bug.
Only safety excuses a weaker promise: the rest stay in the README's known issues until they are fixed.

## Restored to the manual

The product had kept these, and `tools/check_promises.py` or a test holds it to them.

| | what was missing |
|---|---|
| W15 | A takeover within 1 s, a watchdog within 250 ms of its time, changes told within 3 s, a revocation within 2 s, bridges that notice an outage within 2 s, and the order of MQTT's readings |
| W16 | A resumed controller marks first. The page's checks of requests. Equal records from equal seeds, and plans that do not depend on `--jobs`. One run for each state folder. Callers check which gateway answered. Metrics hold no readings. A refused bridge says why |
| W21 | "Any two gateways deliver" now says that a new connection needs half of them |
| W22 | The header now says what a closed flow is still handed |
| W23 | A `confirmed` comes by D + 1 s. `unknown` can only be said once that time is over, so it comes when the host next wakes the controller |

## Weaker because safety needs it

| | the weaker promise | what the stronger one allowed |
|---|---|---|
| W1 | Changes and revocations need a majority | Two sides of a split gave one flow number to different flows, and a revocation that one disk held was lost with it |
| W2 | A gateway must hear half of them to serve a new connection, and edits need half to be read | A lone gateway that had missed a revocation served that client. Half is the least that meets every majority |
| W4 | Certificates expire, and a backup from before `renew authority` is of no use | Such a backup holds just what a thief of the old authority holds |
| W13 | `gateway_lost` is only for a flow's own gateway | The blame sent an engineer to a gateway that had nothing to do with the mark |
| W14 | `open` gives charge only after a round trip | Two controllers that opened a valve together both had it |
| W14 | A resized valve needs its file, now only if its row names no values or units | Its program would be handed bytes of another length, whose meaning nothing states |
| W20 | Repair within 10 s needs syncs within 10 ms | A copy counts only once it is synced, and no design bounds a disk's time |

`--router` (W14) went with the old mesh, by [an earlier decision](deleting-the-old-mesh.md) with an upgrade step.

## Not safety, so bugs

| | what | where it is listed |
|---|---|---|
| W3, and N1 of W12 | Rollbacks that nothing reports | Stores and history |
| W5, W7 to W10, W24 | The mesh's start, recovery and share, and W15's "no gap of 0.5 s with one gateway away" | Flows that the mesh fails |
| W6, W18 | Late states and marks | Late or wrong states |
| W11, W12, W17, W19 | Exceptions to the four promises | Late or wrong answers, Late or wrong states, Security |
| W25 | Cases that were both bugs and limits | Each is a bug until a checked argument shows that no design could fix it |

Two readings of the requirements in W17 are those of the fixed `tools/audit.py`: only promised messages count against a window, and a receipt has D + 1 s.
