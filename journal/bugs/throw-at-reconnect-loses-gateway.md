# A listener that threw as a gateway reconnected left the controller deaf

- **Found by** the clients' tester, a model.
- **Showed as** gateways that stayed `lost`, and `std::out_of_range` from `Loop::run`.
- **Cause.** A dialled link's number was stored only after the controller had been told of the link, which calls listeners. A throw as one of several links was closed left the others open, likewise.
- **Fix.** The number is stored first, and closing goes on at the next turn.
- **Cost.** None.
- **Test.** `Wires.GoOnAfterTheirHostHasThrown*`.
