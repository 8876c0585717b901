# `view` took 900 MB on Marrowind

**Found** by a model that tested 0.4.0 at full size, with the Links tab open.

**Cause.** A document of links takes about 25 MB to make. The server's pool has a thread for nearly each core, and malloc keeps what each thread has freed.

**Fix.** Each request is answered on a thread that ends, and so leaves its memory to the next. In Marrowind's alarm `view` now takes 97 to 112 MB, against 878 to 882, and 0.21 to 0.25 of a core, against 0.45 to 0.48 (three runs each, in turn, on a quiet machine of 32 cores).

**Test.** `LargePlantsPage.KeepsNoMemoryForEachThreadOfItsServer`.
