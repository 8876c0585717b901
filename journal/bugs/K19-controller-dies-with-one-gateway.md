# When the controller died with one gateway, the others stopped serving

Found by a review of the code, by a model.

**How it showed.** Two sound gateways of three sent their devices away, and stored nothing.

**Cause.** Any one peer lost within a second of the controller was taken for a partition.

**Fix.** It takes two. One gateway alone is never ready, so it is no better place for devices. Serving on while a majority is in reach was left out: it would keep devices from a controller that lives on with the minority.

**Later.** A controller that died with two gateways still stopped the rest from serving for 15 to 20 s. For gateways in a majority [that is now 5 s](../valve-ownership.md#a-controller-that-dies-with-two-gateways).

**Test.** `Serving.NoneWithdrawsWhenTheControllerDiesWithOneGateway`.
