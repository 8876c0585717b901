# A review of the planned link layer, the radio's table and the history checkers

**The question.** Can the planned mesh give a wrong answer or crash, and did the radio or a checker become kinder since 0.2.0? Most of it was answered by reading.

## Faults found

**A restarted device takes a recorded plan, and the hop key that a revoked device knows.** A parcel's seal holds the epoch and the sending time, and nothing of the device's life.
So a recording is good for 64 s with the true time. It is good at any age if the device is told an old time, and a device with no plan believes any answer under the join key, which a revoked device keeps.
With that key the thief can give a held command fresh time. `AfterARevocation.*` showed both ways, from the parcels to an accepted frame. They hand the device its time, and do not play the beacons.
By the code, and with no test: a device that the new plan never reaches, as behind the revoked relay, accepts the old key for good.

| remedy | closes | costs |
|---|---|---|
| A device draws a number at each start, reports it, and takes only parcels that are sealed with it | both ways after a restart | about 4 bytes a report. A gateway can send no plan before it has heard the device's present life |
| Keep the last plan's version in flash | the same, within an epoch | a write for each plan, and epochs have no order |
| A hop key is a lease on the device's own crystal, which a gateway renews in answer to a fresh question | the device that is not reached, after one lease | a parcel each way for every device and lease |

The first is built, as `Challenge`, and the two tests of a restart are now plain. The device that is not reached is still open, and `AfterARevocation.KnownIssue*` now shows that.
Only commands can be late there, since a gateway refuses the old key. So a fourth remedy needs no lease: gateways send no command to a valve that they have not heard under the new key.

**A relay with over 1,023 command routes ends the gateway that plans it.** The format has 10 bits for their number, and neither the scheduler nor `check_plan` knows that.
Sixteen actuators with 64 valves each behind one repeater are enough, and `check` accepts them. Since e034706 the further valves get no route, and `PlanLimits.*` is a plain test.

## Where nothing was found

- **Drift.** The source shortens a message's life once, by twice the tolerance, and each hop's bound allows for both crystals since the statement.
- **Held and replayed frames.** A deadline is on the receiver's life clock, so waiting gains nothing. An old statement only lowers the bound. A question for the clock can be replayed for as long as its key lasts, which costs air and no more.
- **Restarts and saved places.** Each start draws a new life clock. A saved one is taken only by the next start, and only if the clock has run on.
- **`Radio::time_doubt`** makes a statement earlier and its reception later, and both lower the bound. A beacon's sender takes it off twice, which is safe.
- **Pieces of plans** are kept apart by version and length, and a plan is taken only whole.
- **Damaged frames.** Data frames are parsed before their tag is checked, within fixed capacities. All other frames are checked first.

1,000 random plants of up to 28 nodes ran for 30 s or more, with `[radio]` values and flows from the ends of their ranges, and with pauses and power cuts. In half, 5% or 30% of frames were damaged past the checksum.
None crashed or broke a promise. Many carry nothing: of the first 40, 15 had a promised share above 0. One took 27 s of processor time for its 30 s, mostly in `DataPlane::next_gap`, at 4,000 kbit/s with a host delay of 100 ms.

## The radio

Propagation, reception and the defaults are unchanged. A table holds at most 64 windows, and each costs its turn of 192 us.
A table that is loaded during one of its windows opens the rest of it after a turn, as `listen` would. Joining a group changes only which counter a try goes to.

## The checkers

`LostPast`, `Wraps`, the planted bugs, `possible_losses` and the test of an edited trace are as strict as before, or stricter. These were looser than they need be when they were read:

- `NonceChecker` took its rule from the run's first frame. A default router that sealed nothing would have been held only to distinct last bytes.
- `loses_most_disks` counted gateways that come into the lists. Two that are added to three within 10 s excused every spent budget, though the three whole disks meet every majority.
- `history_gap` excused a row of an unwitnessed rollback even while another disk that answers held it. A rollback of under 2 s never has a witness.
- The excuse for a gateway that came and went was named in `docs/gateways.md`, and not in the fault model.

## A second reading, of 11ce0cc to 58916e1

By a model that had written none of it. The tests of keys and heartbeats hand parcels and messages to one node, and play no whole plant.

**Notices let a revoked device bring the old hop key back, or keep the new one out (fixed in c53df91).** A notice needs only the hop key of the part that it names. `ForgedNotice.*` failed in three ways, with no restart and no jamming.

| way, as it was | remedy |
|---|---|
| Pieces of an old plan that are under 64 s old are played again after the new key has started. `PlanKeeper::store` takes them, and a forged notice starts that plan at any later time | Refuse parts with a key that has been retired |
| A standby part has no key of its own, and takes the running plan's. At a node that hears the new key's notice late, that is the old key. Its edition is the later, so the switch keeps it | At a change of key, drop every part with the old one |
| A forged notice names a start up to 18 minutes ahead. The node then takes the true start and notice for overtaken, and passes the forged one on | A word for a later edition with another key always counts |

**A recorded heartbeat is a sign of life at any later time (open, and as old as heartbeats).** Its tag covers the flow's next serial and no time. Whoever has the hop key can date it anew, on either mesh,
and the gateway tells the controller that the device lives: `RecordedHeartbeat.KnownIssue*`. By the controller's code that keeps a dead device from being marked as silent. A sure fix needs a time or a long count under the tag.
Bare heartbeats did not make this worse: one recording was enough before.

**A lesser valve's bound ignored its lost commands (fixed in 1abeed6).** After one command of priority 0, a valve of priority 1 with q = 0.95 was said to fit for all of 639 commands, of which 67% were on time.
An expired command had entered the meter as a quick one. `LostCommands.*` holds that now.

Where nothing was found:

- **`DelaySamples::prompt` and `ClassBounds::tighten`.** A message is late only if this hop delays it at all, or the rest exceeds its bound. That is Boole's inequality, and the lesser of two true bounds is true.
  All bounds still take the samples for the truth. A delay under one tick counts as none, an expired message as one more try, and a command that no bound fitted not at all.
- **Forwarding.** A message gets a claim on a neighbour only by a bound at its own q. As before, it keeps that claim through retries, when the bound would no longer fit. A command's bound has no present queue of a later hop, only measured waits.
- **Merged tags.** Each has 32 bits, and the gateway makes one guess at each serial. Two equal tags in a frame, which would cancel, are refused. A bare heartbeat is shorter only in its payload's code.
- **`Radio::centre_times`.** A frame is never placed before the lower bound on which `time_doubt` rests. A reception's date is too early by at most the upper bound's error, which that doubt covers.
  `HopGuard::open` takes a deadline from the life clock, so a later date gives a message no time.
- **`Challenge`** is in the seal of every parcel that goes down, and is drawn from a seed that differs between starts. It does not cover notices.
