# A controller of 0.3.0 needs no restart to move a valve after a later one

- **Found by** a tester, a model, on the real programs.
- **How it showed.** While the valve was out of reach, B took it from A, which was of 0.3.0. The wires split, A took it again, and then C took it on the majority's side and moved it. Once the split healed, the valve obeyed A.
- **Cause**, from reading. 0.3.0 starts a round above the highest term that it has heard of, even an untried one. That puts it two rounds ahead of the valve, as its own restart does, whereas [later releases stay within one](../fencing.md#the-valve-alone-puts-controllers-in-order).
- **Fix.** Gateways refuse controllers of earlier releases, and [a majority grants each term](../valve-ownership.md).
- **Test.** `SplitControllers.NoTermIsGrantedTwiceAndALaterGrantHasAHigherOne`.
