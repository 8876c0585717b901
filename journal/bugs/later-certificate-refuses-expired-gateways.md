# A controller with a later certificate refused the gateways once theirs had expired

Found by the tester of access, a model.

**How it showed.** Seen once, in a plant that had never been renewed.

**Cause.** A part checks dates while its own certificate holds, and a later one holds for longer.

**Fix.** A certificate that is issued between renewals ends with the others. So it may hold for much less than two years. Those that 0.3.0 issued keep their dates until the next renewal.

**Cost.** Those shorter lives.

**Test.** `Provisioning.ALaterClientsCertificateEndsWithTheOthers`.
