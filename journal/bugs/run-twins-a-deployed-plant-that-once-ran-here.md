# `run` still started a twin of a plant that had once run from its state folder

- **Found by** a tester, a model.
- **Showed as** a twin while the gateways were out of reach, and a false "Revoked.".
- **Cause.** The first fix took a store in the state folder as a sign that the gateway ran here. An earlier `run` or a restore leaves one.
- **Fix.** Any gateway whose address is not this machine's loopback needs `--addresses`.
- **Cost.** A plant that runs here at other addresses needs that option at each `run`. Without it, its clients lost the plant anyway.
- **Test.** `test_run_takes_no_gateway_from_another_machine_unasked`.
