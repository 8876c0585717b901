# Taking a gateway out of the plant could lose rows in silence

**Found by** the developers, models, by reading, after [renamed-gateways-lose-history](renamed-gateways-lose-history.md). The operator's tester, a model, then showed the second way on real processes: 73 of 85 readings were gone with no warning.

**Showed:** history exited 0 without acknowledged rows in three ways. A removed gateway's folder was moved away before repair, and the next one was removed. A dead gateway was removed while another
waited for it in doubt, which ended the doubt. Or one was removed, and the holder of the other copies was absent before repair, which the reader tolerates.
**Cause:** a gateway that left the lists was simply no longer counted, though its disk is lost as surely as a broken one.
**Fix:** the directory's past lists each departure, so that even gateways that were all put up afterwards know of it. A departure is open until every gateway has had all that every other has offered since.
Until then it counts as an absent gateway in each answer, `caught_up` is 0, and the gateways take over each other's trims. Two that are open at once are a possible loss, and so is one beside a disk that is in doubt or damaged.

Two other designs were weighed on paper. Each disk could note the gateways that it has known, but after three quick renamings no such disk is left.
The next gateway in the ring could take on a doubt in the name of the one that left, but then two disks would count as one.

**Cost:** while a departure is open, every gateway pings every other, and one absent gateway makes answers incomplete. It stays open for as long as any gateway is down.
Two gateways that are renamed before the plant has ever run put a loss on record, since nobody can tell that it never ran. Gateways that 0.1.0 removed are not known.
**Tests:** `Departure.*`, `HistoryTest.AGatewayThatHasLatelyLeftCountsAsAbsent`, seeds 20 to 39 of `LostPasts`, and `tests/live/test_renamed_gateways.py`.
