# `set_setup` silently kept a device's revoked key

Found by the tester of clients, a model.

**How it showed.** A device was removed and put back. Its program took the new file as the manual says, and no reading came.

**Cause.** `set_setup` took only flows and instruments.

**Fix.** It throws for the file of a new transmitter, and asks for a restart. Taking the key alone would leave it with the plan and the hop key of the revoked device.

**Cost.** A restart of the device's program.

**Test.** `DeviceClient.RefusesTheSetupOfANewTransmitter`.
