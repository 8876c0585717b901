# A bridge that missed a renewal blamed the gateways' power

Found by the tester of clients, a model.

**How it showed.** Its statuses said to check their power and network, and its log said nothing.

**Cause.** Only `connect` looked at why handshakes fail.

**Fix.** While a client has no link, a failure over a certificate is its refusal, which its flows' reasons and its log give. The gateways' own states still read `lost`.

**Cost.** None.

**Test.** `test_retired_authority.py: test_a_connected_holder_of_a_stolen_authority_*`.
