# One real miss keeps a sensor with q = 0.999 out for 2,000 readings (open)

- **Found by** the case `long-absent-root`, on 8 seeds of 20.
- **Showed as** gas detectors that stayed marked after all gateways had been off.
- **Cause.** A reading was sent between the outage and the mark. That is a real promised miss, and leaves one of two.
- **Why no design can avoid the miss.** The reading may follow the outage by less than any mark takes.
- **Why none can readmit the flow.** Let it be admitted with one miss left, before the first has left the window. Its radio fails just as a reading is due, and an alarm or a restart brings a second at once. Both are promised and lost, which makes three in a window that allows two.
  A mark that comes before every reading avoids that, but then no reading is promised.
- **Cost.** None, since nothing was changed.
- **Test.** `test_known_issue_every_flow_returns_with_gateways_that_were_long_off`, expected to fail.
