# A dead controller's misses left the window at once, so its successor overdrew it

**Found by** the fault swarm.

**Showed:** swarm seed 830708 had 101 misses of 100, and 830104 had 21 of 20.
**Cause:** a controller saves only when something changes, so its last checkpoint may be hours old. Its successor ages the misses that it may have left unsaved from the moment it finds it gone. If the sensor was still unheard by then, the first reading aged them by every serial since that old checkpoint: 4,624 in seed 830708 and 810 in 830104, by a trace of the accounts. The second seed's rolled-back disks were not needed for that. The first guess, that a refund reverses only some accounts, was wrong.
**Fix:** those misses are aged only by serials from `Exposure::until`, the first that is known to follow the writer's end. That serial is saved, so later controllers go on from it.
**Cost:** one more checkpoint for each flow after a death. Assumed misses now stay for their full window in this case too.
**Test:** `AssumedMisses.AreNotAgedByReadingsFromBeforeTheirControllerDied`.

Live, a controller was killed after 75 s of readings at 20 ms, with its sensor frozen. In 0.3.0 the successor's `budget_left` rose from 174 to 200 at the first reading. Now it stays at 174.
