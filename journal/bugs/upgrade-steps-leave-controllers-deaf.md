# The upgrade's steps left controllers deaf

**Found by** the operator's tester, a model. The changelog said to stop gateways and devices. Controllers that ran on got nothing for good, and
marks blamed the gateways' power. `systemctl reload`, as deployment.md advised, passed its check and left the gateway off the air.

**Cause.** The wire's version had changed, and nothing said so: both releases were 0.1.0, a message of another version was only counted, and the
check before a restart read files alone.

**Fix.**
- This is 0.2.0. `find_package(Punctual 0.1)` still finds it, since the released examples ask for that and build unchanged.
- `LinkWire` notes each peer whose messages begin with another version. A gateway has `trouble` and logs the name. A client gives it as its refusal.
  Every release's gateway speaks first on a new link, so a new client can name an old gateway. An old client still blames the power.
- A gateway leaves its versions in its environment, which the program that it rehearses inherits. That program fails its `--check` if they differ
  or are absent, so a running 0.1.0 goes on as it was. It knows a rehearsal by its parent holding the folder's lock, so a check by hand still only reads files.
  It leaves its reason in the folder for `restart` to print, as the old gateway's own words are fixed.

I first thought of keeping the versions in `process.lock`. That goes stale, and needs room on the disk.

**Checked** from 904b622 and from f5a17a5, both under `run` and as separate parts, by the steps of docs/changes.md. Readings were back after 7 s, history lacked
none of the earlier ones and gave no warning, and `apply`, `restart` and `send` worked.

**Tests.** `tests/live/test_takeover.py`, `other_version_test.cpp`, and `tests/install/test_install.py` for both releases' state and example.
