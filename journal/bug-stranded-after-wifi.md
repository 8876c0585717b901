# Two sensors are sometimes stranded after Wi-Fi starts (open)

Found by the case `wifi-after-start`, which is under 0.99 on about one seed in 40. A model traced seed 19.

**Cause.** The noise drives their neighbours to channels on which the links are dead: 247 of 2,875 tries arrived on one whose mean over the band is 7 dB. The two are too far off to hear the noise,
so they never ask for the appointment that would pick another channel.

**Tried, with no gain** (0.9854 became 0.9866, 0.9865 and 0.9847): suspecting noise after 10 s on a weak best link; and rescuing a link that a survey found strong once its outage is over 0.3, or over 0.1.
The estimate flatters such a link, and the node keeps leaving it for its one neighbour, whose own way is back through it.
