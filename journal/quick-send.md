# A single command in 0.15 s

## The problem

`send` took 1.1 to 1.3 s in a user's trial, though a command and its receipt take tens of milliseconds. All the rest was three waits of a new controller, which overlap:

| wait | why it was there | now |
|---|---|---|
| up to 1 s for a way to the valve | Gateways repeat their ways once a second | A gateway tells a new client those of the last second at once |
| 600 ms before it asks for the valve | The holder may have been cut off with it, and be about to return | Skipped if the valve has never had a term, or a majority saw the holder of its highest term stop |
| 250 ms after it first hears the gateways | Another controller may have taken over unheard | Not for a term that was won since |

The waits hide each other, so they were not timed apart.

## Options for the second wait

| option | verdict |
|---|---|
| Skip it for any new process | Just after the gateways restart, `send` could take a valve from a holder that is dialling again |
| Gateways say that a term was released | Exact, but a new field on the wire, which a restart forgets too |
| **Use the checkpoint's writer and the gateways' list of stopped controllers** | **Kept.** Both exist for the budgets. Where they don't tell, the old wait stands |

Only clients with `sends_openings` skip it. A restarted primary could gain as much, but that was not tried.

## A wrong guess

"Telling the ways sooner only gains." As a split healed, a primary then heard of a way from the far gateway a moment before that gateway had named the valve's holder, and took the valve from a working standby.
`Splits.AValveThatKeepsItsControllerLosesNoCommandsAsOneHeals` failed on 8 of 16 seeds, against none before. The race had been there, but needed the way's repeat to fall into that moment. A way now counts only from a gateway that has named the owners.

## Result

Two plants of `punctual init` ran side by side, one of each build, and each got 20 sends in turn, at random times, on a busy machine. All were confirmed.

| | least | median | most |
|---|---|---|---|
| d484781b | 745 ms | 755 ms | 1,170 ms |
| now | 139 ms | 150 ms | 248 ms |

`--take-over` still listens for 250 ms first. A valve whose controller froze, or that still runs and has closed it, costs the 600 ms as before.

## The trial

A model that had not written them tried the quick `send`, `--hold`, `watch --metrics` and `punctual.Device` from the manual. `send` never took a valve from a running loop, three times just after all gateways were killed. A hold rode out a gateway's kill and a freeze with no fail-safe action.
It found four unclear messages, since mended. The worst was a hold whose credential was revoked, which blamed the route and went on trying. With no controller at all, a valve's cause is still `other_controller`.

## Holding

`send --hold` is the same client with a timer. It does not take back a valve that it has lost, since whoever ousted it meant to. It ends with `finish`, and so commands on until a waiting controller has the valve.
