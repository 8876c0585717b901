# Marked valves keep a narrow band collapsed

- **Found by** a developer, a model, on drawn small plants. It is **fixed**, but for crowds of valves on one channel.
- **Showed as** a share under 0.2 on ten of 24 plants with one to four channels. Fifty valves at ten commands a second on two channels had 0.03.
- **Cause.** A gateway rationed the commands of valves that are not admitted by its own radio's time, of which they took little. They kept all their air, so no mark lightened the load and no trial could pass.
- **Fix.** They are rationed by the air that their failed tries waste: see [the design](../rationing-the-band.md). Those fifty valves have 0.48.
- **Tests.** `test_more_valves_than_two_channels_can_carry_leave_some_their_promises`, and the three `CommandRation.Tries*` tests of the band.
