# `punctual restart` marked valves, and tripped some

**Found by** a tester, a model, on 0.4.0. In Marrowind's alarm one restart marked 163 to 180 of 180 valves, while each gateway said that it had been away for under 100 ms.
On the pilot, with gateways that ran by themselves, 7 rounds of 10 marked valves.

**Causes.**
- The deputy let the radios go first. Only then was its place encoded, written, read and learnt, and every TLS link made, that to the air too. The radios' clock was fitted from one round trip.
- Each new link then had both ends encode and learn the whole plant, and list their deliveries again, on the loops that serve the radios.
- The gateway forgot that an alarm was on, which is what holds the standby plans' deliveries back.
- `away` ended before all that began, and `restart` went on as soon as one peer answered.

**Fix.** [The two programs overlap](../restarts-that-overlap.md). Peers tell each other only what has changed. `away` runs until readings and commands pass again, and `restart` waits for every peer and controller.

**Tests.** `test_the_new_program_has_its_links_before_its_deputy_gives_any_up`, `RestartOnAGrid.PassesOnlyWhatHasChangedOnceTheRadiosHaveChangedHands`,
`PlannedRestart.IsNotOverUntilItsControllerAndEveryPeerAreBack`, `Wires.ThatAreInvitedHaveTheirNextLinkBeforeThisOneEnds` and `RemoteAir.LeavesRadiosWithTheirHostUntilTheNextHasReadTheirClockAndTakesThem`.
