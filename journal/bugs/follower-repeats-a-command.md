# A follower gave a command twice

**Found by** `ScannedSwarm`, whose followers die every few seconds. The seeds are those of ddaa6cf0.

| seed | cause | fix |
|---|---|---|
| 68607 | The issuer's row was given before a restart. The gateway's row came late, when the window had forgotten the first and it could not be read again | Rows that a resumed scan reads again go into `GivenCommands` |
| 70807 | The issuer's row was given as a late row. When the clocks were set back, its receipt, dated 75 s away, gave it again | A distant row gives no command whose serial has been given |
| 74607 | A receipt with 49 s of doubt in its date stood in for the command. The issuer's row came after a restart | The cursor keeps such a serial until the doubt has passed |

Keeping every valve's serials in the cursor would cover all three, but a follower prints its cursor with every page. At 500 valves that is about 10 KB more each time.

**Cost.** If two controllers chose one serial, which takes a rollback of every disk, and the clocks disagree too, the second command can be left out.

**Left.** Seed 1048 repeats a reading, in a follower and in an export. It takes ten minutes to play, and was not traced. Copies of a reading that are far apart are a known issue.

**Test.** The two of `FeedTest` with `AfterARestart` in their names, and `GivenCommands.ACommandIsNotGivenAgainForADistantRowOfItsGroup`.
