# A step of the gateways' clocks gave a real miss back

- **Found by** a model that read the code.
- **How it showed.** A reading that was on its way as its controller exited was dated just after a step forward. It seemed to follow the exit, so its miss was given back.
- **Cause.** An exposure's end is a date, and was compared with dates from the other side of the step. The same held where it is compared with the start of a sensor's next life.
- **Fix.** Each gateway's pulses carry the last eight steps of its plant clock, which a note keeps across restarts. An end that may straddle one is put off by the step's size.
- **Small steps.** Those under 100 ms were not noted at first. Now each is that a gateway can tell from its error in reading its peers' clocks, down to 1 ms. The last eight of those are kept beside the last eight large ones.
  A standing allowance of 100 ms was not built: it would keep assumed misses at every exit.
- **Cost.** An assumed miss from within a period and 7 s of a step may stay charged until it ages.
- **Tests.** `SteppedClocks.GiveNoRealMissBack` and `Pulses.*TellOf*Step*`.
