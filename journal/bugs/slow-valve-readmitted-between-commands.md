# A slow valve that lost every command was readmitted between two

- **Found by** a model, as the cost of [an earlier fix](slow-valve-waits-a-period-on-trial.md).
- **How it showed.** A valve with a period of 2 minutes was heard, but got no command. It was admitted again 45 s after each.
- **Cause.** The wait for a confirmed command ended after 45 s, whatever had lost the last one.
- **Fix.** That holds only if an outage or bad luck explains the loss. After two commands in a row are lost while the valve is heard and has a way, it waits for a confirmed one, or for two periods if none is sent.
- **Cost.** Such a valve returns with its first command after the repair, which may be more than a minute later.
- **Since then,** [openings](../downlink-lease.md) have replaced this rule, and the valve needs no command to return.
- **Test.** `SlowValve.StaysOutUntilItIsReachedAndThenNeedsNoCommandToReturn`.
