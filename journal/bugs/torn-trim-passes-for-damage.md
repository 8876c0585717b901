# A power cut in a trim passed for damage

**Fixed.** So is [the case that was left at first](trim-of-unlisted-segment-passes-for-damage.md).

**How it showed.** At c8fbbaf, seed 4012 of `RandomLosses.OfOneStoreAtATime*` warned of lost rows, with none lost. One commit later that seed passed by chance.
Two power cuts of two gateways are enough, with no lost disk, which breaks the promise that a power cut is no loss.

**Cause.** A power cut tears the last entry. The next start closes it as a segment with no rows, which is trimmed at once. That write deletes the entry,
removes the segment's note, and saves in `expiry` how far the log is trimmed. A second cut may keep the first two and lose the third.
The next start finds a hole that no note covers, takes it for damage, and retires the store. Two such stores are a loss.
Only simulated disks tear a write so: SQLite makes it one transaction.

| option | result |
|---|---|
| Make the simulated trim atomic | not built: it would make the disks kinder |
| Save `expiry` in a write before the trim | not built: trims would go at half the pace of writes, and a full disk can't take the first write |
| Keep the segment's note as it is until after the trim | not built: a crash in between would leave a real disk claiming rows that are gone |
| Leave the note of an empty segment, and remove it with the next write (828d6e4) | either version of the note covers the hole, and one that is left over is trimmed again. The format is the same. But every trim costs one more write of a note, which redrew the swarm's seeds and showed [another fault](swarm-seed-leaves-flow-shed.md) |
| **The same, only if no later segment is listed** | a start reads only what follows the last listed segment, so no other hole matters. Other trims write what they always did |

**Left at first, on simulated disks.** A segment that is trimmed as soon as it closes has no note yet, as on a disk that is short of room and has no other segment.
A cut that keeps that trim and loses both notes still passes for damage. The result is a needless repair, or a needless warning if another store is lost with it.
Holding the trim until the note was synced passed the test, but was dropped. Repair brings ever older pages back to back, so the oldest segment could always be the unlisted one,
and the log would outgrow its limit. Nor can a full disk save the note first.

**Tests.** `TornTrim.*` tries all four outcomes of the notes, of which one failed. Seed 4012 passes at c8fbbaf with the fix of 828d6e4. `PowerCut.InTheTrimOfASegmentThatHasJustBeenFilledIsNotTakenForDamage` has the other case.
