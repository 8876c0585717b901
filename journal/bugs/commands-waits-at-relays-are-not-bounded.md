# A valve's bound left out its commands' waits at a busy relay

- **Found by** a model that traced commands on unseen sites.
- **How it showed.** Over half of a valve's commands died at a relay, and its gateway's verdict stayed `fits`.
- **Causes.** There were three, of which only the first was known.
  1. A relay's meter left out the wait of a command that had to go last, since [forwarding by that costs share](../mesh-unseen-sites.md).
  2. It did not count a command at all that had never fitted there, such as one that a full queue refused.
  3. A relay moved on to the next valve's news whenever it loaded an acknowledgement, and most of those are never sent. With two valves, the gateway heard only ever of one.
- **Fix.** While commands go last on a link, its relay keeps a second meter with their whole delays. It tells that in turn with the usual news, and only the verdict uses it. A valve's turn ends when its news has been sent.
- **Its cost at the first attempt,** together with a correction of underrated hops. None on the small rows of draw 23. Over eight seeds of `skid` on draw 22, priority 0 went from 0.941 to 0.926, and the share from 0.874 to 0.873.
- **Why that was undone.** Swarm seeds 16, 23 and 24 then failed. In 16, a later plan gave a trunk relay one appointment where it had had two. The others were not traced.
  The work is in the commit "Correct underrated hops, and bound commands' waits at relays", which the next one reverts.
- **Taken up again,** without the correction of underrated hops. On `skid`, draws 0 to 7, it moved the share by +0.004 ± 0.005, priority 0 by -0.001 ± 0.002 (at worst -0.013), and loops by 0.00 ± 0.03.
  In `wifi-after-start`, the valves' worst share over 30 seeds went from 0.9992 to 0.9893, with other changes of the same day between the two builds.
  Swarm seeds 1 to 150 were stopped shortly before their end. Six had failed, where two had without it, all as `not_readmitted`. Five of the six are sensors, and they were not traced.
- **Test.** `Commands.ThatLoseTheirFitAtARelayAndExpireCostTheValveItsVerdictUntilTheRelayHasRoom`.
