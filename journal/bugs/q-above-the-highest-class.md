# A q above 0.999 was bounded as 0.999

- **Found by** a model that read the code.
- **How it showed.** Until its grant came, such a flow's messages were forwarded by a bound that was too low for it. None was promised.
- **Cause.** A message names one of four classes of q, and the highest stood for all above it. Any finite list has such a top.
- **Fix.** A flow with no class sends spare messages from the start, and those go by no bound. No such flow can be admitted.
- **Cost.** None.
- **Tests.** `HighQ.*`. They replace a test that asked for a class of 0.9999.
