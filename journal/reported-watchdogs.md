# A valve reports its watchdog

**The problem.** Controllers have a valve's period from the lists, and the valve has its watchdog from its file. `apply` guessed at that file from the row in force and the operator's word.
Testers, who were models, led that guess astray in two ways. The valve then failed safe between commands, and stayed admitted.

| option | verdict |
|---|---|
| Send the watchdog down | [Rejected earlier](bugs/longer-period-trips-a-valve.md): a relay could lengthen it, or it costs air in each command |
| Have the state folder keep the shortest watchdog that any file may have | On paper. It still rests on the operator's word, and no controller knows |
| Have the valve report that it has tripped | On paper. `apply` must know before, and a controller that pauses trips it rightly |
| **Put the watchdog in the valve's reports** (kept) | It takes the two bytes of the bounds of the way up, which nothing read for a valve. So no frame grows |

Reports come once a minute, which is too seldom for `apply` or a new controller. So each gateway gives a new client the last that it has heard, with its age, and forgets it after 130 s.
A valve whose watchdog changes reports three times in 2 s.

The mark's cause is `over_rate`, whose cure is the same file. Clients of 0.3.0 would drop a status with a new cause.

A tester found three gaps ([one](bugs/killed-apply-keeps-faster-valve.md), [two](bugs/switched-off-valve-cannot-be-slowed.md), [three](bugs/restart-forgets-short-watchdog.md)) in the first version.

**What is left.** For up to a minute after the gateway that heard the valve restarts, `apply` may not know the watchdog. It then goes by the row and by `--files-copied`, as it does for a valve that is off. If that was wrong, the valve is marked once it has tripped twice.
