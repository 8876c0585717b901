# Holes on the air that are still open

None of these has been fixed. Each needs a change of the air format or of the joining rules, and a new measurement of the mesh.

| hole | what is known | a remedy to try |
|---|---|---|
| A sender takes another's bare acknowledgement, or a forged one | With 60 sensors at 50 ms around two gateways, 1 of 101,142 acknowledged frames had reached nobody (three simulated runs of 40 s). That is too rare for a test, so `ShortFade.KnownIssue*` forces it | Keep a frame's messages until a tagged statement of the receiver covers its number |
| The join key takes a device off its plan | A fade is enough. In 5 s without its parent, forged beacons of another epoch make the device give up its plan, which the fade alone does not. `HopKey.KnownIssue*` | Keep the plan and its epoch until the new epoch has sent something under the device's own key |
| A renewal improves a forger's odds | While two keys are open, several merged tags fit one frame, up to 65,536 extra guesses in all. `RenewedKeys.KnownIssue*` | Do not merge a device's tags while it has two keys |

[The review of the link layer](review-of-the-planned-link-layer.md) has the remedies for a revoked device's hop key and for replayed heartbeats.
