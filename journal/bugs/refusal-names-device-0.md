# A refusal called the gateway "device 0"

Found by a tester, a model.

**Cause.** Names came from the directory, which a client that is turned away never gets.

**Fix.** Until then, a gateway has the name that its link was authenticated under.

**Test.** `Refusal.NamesTheGatewayWithoutADirectory`.
