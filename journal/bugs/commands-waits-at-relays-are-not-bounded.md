# A valve's bound leaves out its commands' waits at a busy relay (open)

- **Found by** a model that traced commands on unseen sites.
- **How it showed.** Over half of a valve's commands died at a relay, and its gateway's verdict stayed `fits`.
- **Causes.** There were three, of which only the first was known.
  1. A relay's meter left out the wait of a command that had to go last, since [forwarding by that costs share](../mesh-unseen-sites.md).
  2. It did not count a command at all that had never fitted there, such as one that a full queue refused.
  3. A relay moved on to the next valve's news whenever it loaded an acknowledgement, and most of those are never sent. With two valves, the gateway heard only ever of one.
- **Tried.** While commands go last on a link, its relay keeps a second meter with their whole delays. It tells that in turn with the usual news, and only the verdict uses it. A valve's turn ends when its news has been sent. That passed the test.
- **Its cost.** None on the small rows of draw 23. Over eight seeds of `skid` on draw 22, priority 0 went from 0.941 to 0.926, and the share from 0.874 to 0.873.
- **Why it was undone.** Swarm seeds 16, 23 and 24 then failed. In 16, a later plan gave a trunk relay one appointment where it had had two. The others were not traced.
  The work is in the commit "Correct underrated hops, and bound commands' waits at relays", which the next one reverts.
- **Test.** `Commands.KnownIssueOnesThatLoseTheirFitAtARelayAndExpireLeaveTheValveItsVerdict`, expected to fail.
