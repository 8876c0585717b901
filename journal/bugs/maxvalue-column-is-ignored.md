# `MaxValue` and `Max psig` were ignored, and `Max age` was refused

**Found by** the third tester of clients and connectors, a model.

**Cause:** a heading counted as `max` if the rest of it had at most three letters, and words were split only at spaces and signs.
**Fix:** words are also split at a capital. A heading counts as a column if the two are the same without their last words that are units or say nothing, which are now listed.
**Second fix:** the list alone let `Max kW`, `Max pH` and `Max ppm` pass unread, as the next tester of clients saw. After "Min" or "Max", any word of one or two letters is a unit too.
**Limit:** no list has every unit. Refusing every heading that begins with "Max" would refuse plants that the releases load.
**Test:** `HiddenRows.NorALimitForTheWordsOfItsHeading`.
