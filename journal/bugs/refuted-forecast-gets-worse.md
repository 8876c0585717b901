# A refuted forecast that got much worse marked nothing

- **Found by** the reviewer of changed tests, a model, who put a test's old ending back.
- **Showed as** a sensor of 1 s and D = 120 ms that had been on time under a bound of 130 ms. The bound leapt to 200 ms, and the flow stayed admitted. 904b622 marked it within 2 s. Only the controller's bench has shown it.
- **Cause.** `PathNews` kept the credit that messages had earned against forecasts, but since 2f69a3c not the bound under which they earned it.
- **Fix.** It keeps that bound again. One that is over a quarter higher wipes out the credit of an admitted slow flow, which then has to refute it anew.
- **Not taken.** To do so for flows on trial too, as 904b622 did. A bound that wanders in an overload would then start their trials again and again.
- **Cost.** Such a flow is out for 1 / (1 - q) messages, even if the router is wrong again.
- **Tests.** `RefutedForecast.*`.
