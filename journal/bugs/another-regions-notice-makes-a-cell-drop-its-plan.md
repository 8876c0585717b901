# Another region's notice made a whole cell drop its plan, 8 s later

- **Found by** `test_a_late_gateway_brings_back_every_flow`, whose seed 19 showed it once [heartbeats](../mesh-heartbeats.md) had redrawn the plans. It is **fixed**.
- **Showed as** 25 sound flows of one cell that were marked as silent over 20 s, with no fault, after the next cell had got a new plan.
- **Cause.** A node tells a recent notice to any neighbour that calls it, and so to one of another region. That one takes itself to lack a part, and passes the notice on through its cell. They all ask, and each is told at once that the part which it runs is in force. But `Member` noted the end of its asking only with a new assignment. So after 8 s each pleaded as a stray, and dropped its plan for a new survey.
- **Fix.** The asking also ends when the device no longer lacks a part. That seed's share went from 0.9878 to 0.9999.
- **Left as it is.** The notice still crosses, which costs the cell one round of asks.
- **Test.** `AMember.ThatIsToldOfAnotherRegionsPlanIsNotLostOnceItsOwnIsConfirmed`.
