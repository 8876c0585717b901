# `links` called working links stale after ten minutes

- **Found by** the command's author, a model. It is K66.
- **Cause.** A link was good only while its last survey was young, and a link that works is not surveyed again.
- **Fix.** An admitted flow's device is heard every few seconds, and its messages are on time. So the hops of its way up keep their verdict, unless an end reports the link lost or a mark speaks against it. Nothing more goes on the air.
- **Checked** by obstructing a sensor 640 s into a run. At 15 to 25 dB its link stayed good, with a signal that followed the loss, and its flow was never marked. At 30 dB it was measured again, and at 40 dB it was not good.
- **What stays.** A link that nothing rests on is `stale` after ten minutes, which is true.
- **Tests.** `test_links_that_carry_flows_stay_good`, which was an expected failure, and `Surveyed.AnOldMeasurementHoldsOnly*`.
