# Boot counters that go back

## The problem
A gateway on a new machine starts from its provisioned folder, at epoch 1. Devices took its beacons for old ones and went on sealing frames for its
earlier life, so it heard nothing for minutes while it showed as serving. Its own beacons could repeat nonces. A backup does the same, and no start can
tell by itself that its folder is old.

## Choices
These were argued, and tested in `tests/stories/lost_counters_test.cpp` and `tests/live/test_replaced.py`.

| option | verdict |
|---|---|
| take the count from the time of day | clocks may be stepped or wrong, and one wrong boot would spoil the count for years |
| ask the peers only when the file is missing | misses a backup |
| wait for every peer, or for a majority | one dead gateway of three would keep a restarted one off the air. A majority does not help either, since the member that has forgotten is part of it |
| **claim the count at every start; wait for all peers, or 1 s after the first** (kept) | an ordinary restart waits one round trip. A peer that was away may know too little, so a jump is 64 above its record, and a later answer still counts |

A record has the random life that made it. Without that, a gateway's own claim comes back through a third and looks like an earlier life's.

Peers can't help when all gateways are replaced at once, or the whole state folder is put back. Two changes on the air cover that, and repeaters, which
report nothing. A neighbour believes a lower epoch once its link to the higher one is broken; without this, both of those stories fail. And uptime begins
at a random value, so two lives with one epoch still have different nonces.

In the live test, a replaced gateway is heard again within 1.1 s of its start, which includes the 1 s that the test listens for.

## Devices
A sensor can't be mended from outside, since its serials would go back, and it has no wire to ask by. So its reports carry its count and life, and the
gateways' record names it. A valve would work again by the rule above, but recorded commands might pass with its old epoch, so it is marked too. Counts and
serials in a report have only the bytes that they need, which pays for the new fields.

## Details that the manual leaves out

A `.boot` file is synced ahead of its use, and its lock stops a second copy of the node on the same machine.
Restoring a state folder takes the gateways' record of the counts back too. So `run` keeps a copy of the counts under `~/.local/state/punctual/`, as it does of numbers and revocations.
