# Changing the channels while the plant runs

## The problem

A new Wi-Fi network means another list of channels, and that stopped the plant. Every node took the list from its setup,
and used it for three things: the timetable of beacons and home channels, the layout of its reports, and a check of its plan.
A device that is off, or whose file nobody has replaced, has an old setup for good.

## Options

| option | why not |
|---|---|
| Only plans change, and nodes go on meeting on the setup's channels | The plant would send beacons for ever on channels that it was told to leave |
| A new epoch on the new channels | That is a cold start, without a message for many seconds |
| Beacons always carry the list | Two bytes more in each slot of every survey, for plants that never change |
| Beacons carry it once it has been changed | Chosen. A plant that has never changed its list sends what it sent before |

Only the last was built.

## The design

The lists get the new channels, and a count of the changes. Any gateway that sees them names a start, some beacon periods
ahead, and the latest start for the highest count wins. So it needs no leader, and a recorded beacon can't undo it. A device
that has a hop key takes it only from a beacon under that key.

The timetable and the plan change apart from each other. At the start nodes move their beacons and homes, and scan the
noise. 3 s later each region's plan counts as outdated, and is replaced like any other. A device that has missed the news
still has its slots, so it calls its parent in a planned window and learns of it from the answer.

Reports then name their channels. Gateways keep each link's figures by channel number, so the survey outlasts the change.

## A device with an old file

It calls on its own channels, and one in common is enough. I first let a device that had searched in vain listen on all 16,
which would have needed no rule. But a radio's contract is that it uses only the plant's channels, and in a plant with few
channels that listening would have slowed every late cold start. So the lists remember the earlier ones, and `apply` refuses
channels that miss any of them, until the user says that the files have been copied.

## Channels that were never measured

Marrowind-1000, from channels 11 to 18 to channels 18 to 25. Flows that were marked in the 130 s from the command:

| a link's new channels are taken to be as its | seed 1 | seed 2 |
|---|---|---|
| upper quartile | 32 | 66 |
| median (chosen) | 31 | 49 |
| lower quartile | 63 | 65 |
| worst, within 4 to 11 dB of the best (on an earlier build) | 67 | |

With no change, 15 were marked on that earlier build. I had expected caution to pay. Many of its marks were for paths that had
become too slow. Two seeds don't tell the median from the upper quartile.

On the pilot, with the worst as the guess, the same change marked 0, 0 and 2 flows of 69, and dropping every other channel
of 16 marked none. Both took 26 s or less. On Marrowind-1000 the latter took 48 s and marked 21, beside those 15.

The tests' plant of 30 devices passed on ten seeds. On a build shortly before, one seed of six had two flows marked for weak
links in each of the two tests that replace most channels.

With channels that differ by 12 dB, seeds 1 to 6 of that plant had 23, 1, 1, 9, 1 and 1 flows marked. Three guesses that were more cautious only for links with such a spread gave 37, 30 and 42 in all, against
those 36, and seed 1 had its 23 with each. So no guess was kept: only measuring will do.

## Left open

- Links should be measured on added channels. The late survey that newcomers take could do that, a few devices at a time.
- A gateway's number of radios. It is one setting for the whole plant, and the simulated air builds every gateway's radios
  from it, so a restart of one gateway can't change it yet. The mesh already plans for each gateway's own number.
