# After the gateways restarted in turn, a new controller left flows pending for 42 s

- **Found by** the tester of the record, a model.
- **How it showed.** A dead sensor was `pending` for 42 s after `open`, where 10 s is promised.
- **Cause.** The controller told a cold start from the age of the gateways' processes.
- **Fix.** Gateways pass the plant's age on in their pongs, and each takes the greatest. To save it at a planned restart would have missed crashes in turn.
- **Cost.** None. Gateways of 0.3.0 pass no age on, so it can show once more at that upgrade.
- **Tests.** `Pulses.GiveThePlantsAgeThoughEveryGatewayHasRestartedInTurn`.
