# Sparkplug loses what a dying broker held, if the host keeps its timestamp

- **Found by** reading the code. It **is open**.
- **Showed as** the 4 s of rows that the broker had answered for and not passed on.
- **Cause.** The node goes back only when the host's session ends, and tells that by the timestamp of its STATE. Without `--primary-host` it knows no session at all.
- **Fix.** None was tried. It could go back after every outage of the broker, at the price of repeats.
- **Test.** `KnownIssueWhatABrokerHeldAsItDiedIsLostIfTheHostKeepsItsTimestamp`, which is expected to fail.
