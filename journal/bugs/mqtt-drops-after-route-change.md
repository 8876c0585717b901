# A longer route made the MQTT bridge drop messages for good

**Fixed,** and its cost too: see `Probes.OnARouteThatHasBecomeAboutAQuarterSecondLongerDoSoToo`. The rest of this page is from before that.

Found by the files' tester, a model.

**How it showed.** Once the round trip had risen by 0.4 s, four readings of five were dropped.

**Cause.** The shortest round trip of the whole connection was the measure for ever.

**Fix.** When every probe has lagged for 2 s, although messages were dropped, it is measured afresh. A minimum over a moving window would creep up behind an overloaded broker, by 250 ms a window.

**Cost.** A rise that stays right at 250 ms, with probes on both sides of it, still costs some messages.

**Test.** `Probes.*`, of which `Probes.KnownIssue*` shows that cost.
