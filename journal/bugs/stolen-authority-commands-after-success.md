# The stolen authority moved valves after `--stolen` had succeeded

Found by the tester of access, a model.

**How it showed.** A connected controller had 5 to 8 more commands confirmed, up to 1.8 s after the success.

**Cause.** A link has 2 s to show a renewed certificate, and the command did not wait for that. A handshake that was drawn out past the retirement got those 2 s at any later time.

**Fix.** The command waits for 3 s, and then until no gateway reports such a link. A link that is distrusted from its start carries nothing. Each renewal of the authority takes 3 s longer.

**Cost.** Those 3 s.

**Test.** `test_retired_authority.py: test_a_connected_holder_of_a_stolen_authority_*`, and `Renewal.AHandshakeThatEndsAfterARetirementCarriesNoMessage`.
