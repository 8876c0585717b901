# The outside check and the wait for a hop key

**The problem.** `not_applied` broke in four runs of four, on a busy host. The check kills each `apply` after 8 to 24 s, which was more than it could take in 0.3.0.
Since [K28's fix](bugs/K28-revoked-relay-makes-commands-late.md), `apply` also waits for the new hop key. That takes 12 s if a device does not take its plan, and longer while gateways fail.
In the two most starved runs, the key was still owed 25 and 32 s after the removal.

| option | verdict |
|---|---|
| Give each `apply` more time | It would redraw every plan, and judge the telling of the gateways more loosely |
| Stop an `apply` that only waits for the key, and judge what it prints | A second reader, a model, found that looser: a mesh that never took the key would pass |
| The same, and the last `apply`, or one more at the end, must finish | Chosen. The gateways must be told as soon as before, and the key must come within the run |

**Not judged:** how soon the key comes. The manual says "usually within seconds".
