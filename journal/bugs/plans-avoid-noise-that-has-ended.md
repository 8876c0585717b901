# Plans went round noise for minutes after it had ended

**Found** by a model that traced the swarm's seed 3300180 at 6e4052f7. The first word of the noise's end came after 48 s, and no plan followed.

**Causes.** A node looked whether long noise had ended only every 68 s. One node's word then earned a whole plan only after five minutes, unless links broke too. And if the noise had made the node survey again, the links that it had hidden counted as lost for good.

**Fix.** It looks every 25 s at most. A small region is planned again when any node has got four channels back, at most 48 s after its last plan for noise. That node's old links count again.

**Cost.** More scans while noise lasts, and each may miss a source that is seldom on.

**Left.** The story fails on two seeds of eight. In the one that was traced, the relay's links broke and mended many times, and such a link is held out for up to ten minutes.

**Test.** `LongNoise.IsLeftOutOfThePlanSoonAfterItEnds`.
