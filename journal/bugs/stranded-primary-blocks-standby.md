# A primary that could not command a valve kept it from a sound standby

- **Found by** the tester of the record, a model.
- **How it showed.** A primary that reached one gateway of three had no way to its valves, and the standby stayed `other_controller`. The valves failed safe for as long as the cut lasted. The clients' tester found the same as `standby-waits-for-useless-primary`.
- **Cause.** A claim said only that its sender had the valve, and one gateway was enough to pass it on.
- **Fix.** A claim also says whether its sender is `stranded`: no ready gateway offers it a way. A controller that has had a way for 2 s of such claims no longer holds back for them, and bids as for a vacant valve.
- **Not taken.** For the primary to let go, or stop claiming. It can't know whether anyone would do better, so a dead valve would pass to and fro, and observers would lose its state.
- **Cost.** The takeover needs about 4 s, where a death needs 0.7 s. A primary of 0.3.0 never says that it is stranded.
- **Tests.** `SplitControllers.APrimaryWithNoWay*` and `APrimaryKeepsAValveThatNobodyHasAWayTo`.
