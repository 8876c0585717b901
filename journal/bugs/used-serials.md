# A replaced transmitter's readings were missing from history

Found twice, by the operator's tester and the library's tester, both models (`replaced-transmitter-readings-not-in-history`, `new-transmitter-hidden-in-history`).

**How it showed.** A transmitter was replaced without its `.boot` file, as the manual allows. Its readings were acknowledged and handed over, and history lacked all of them, with no warning.

**Cause.** The new life used the old one's serials. Gateways take serials up to a block back, and history kept one row for each serial.

**Fix.** History tells rows apart by serial, payload and time (`wire/history_rows`), so whatever was acknowledged is returned. And from the first report that shows the count has gone back, a gateway
refuses readings in the blocks of the earlier life, so only the first few can be out of the order of time.

| option | verdict |
|---|---|
| only refuse used serials | a reading has no life in it, and can come before the report. No gateway knows the exact last serial: peers hear of every 32nd, and the disk has the block |
| only keep both rows | two transmitters' rows would alternate for up to 16,384 serials |
| tell rows apart by payload alone | a steady value is the same in both lives |
| begin a new transmitter's count from its `hardware` number | misses a device's folder that is put back from a backup |

**Cost.** A sensor marked `boot_counter` now delivers nothing until its count is set, as was already so once its predecessor had passed a block.

**Tests.** `UsedSerials.*`. The test of paging had its second copy of a reading claim a sample time a minute later than the first; that is now another reading, so the copy is heard at the true time.
