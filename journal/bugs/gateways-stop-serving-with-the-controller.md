# Gateways stop serving if two others die with the controller

- **Found by** reading the code. It **is open**.
- **Showed as** 5 s in which none of the three that are left of five serves.
- **Cause.** `Serving::peers_went_with_controller` takes that for a split, and sends the devices to the other side.
- **Fix.** None was tried. Gateways could go by the majority's record of each valve's holder.
- **Test.** `KnownIssueGatewaysStopServingIfTwoOthersDieWithTheController`, which is expected to fail.
