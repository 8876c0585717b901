# A returned gateway served the retired authority

Found by the tester of access, a model.

**How it showed.** It was off during `--force`, and started with the first step's credential. A retired client got history and live readings from it.

**Cause.** That credential trusts both authorities, and gateways told each other nothing of retirements.

**Fix.** They tell each other ahead of any message, so it knows before it has the quorum that lets it serve. No cost. See [the design](../retiring-keys-and-authorities.md).

**Test.** `Renewal.AGatewayLearnsOfARetirementFromAGateway*`, and `test_retired_authority.py: test_force_goes_on_without_a_gateway_*`.
