# A restore undid a later renewal of certificates

- **Found by** a tester, a model.
- **Showed as** gateways with expired certificates, which every client refused.
- **Cause.** The renewed end was noted only inside the state folder, and only from the gateways' next answer.
- **Fix.** `renew` notes it, the note is recorded outside too, and provisioning issues anew any part's certificate that ends before it.
- **Cost.** None.
- **Test.** `test_a_renewal_of_certificates_outlasts_a_restore`.
