# One request filled the page server's memory

Found by the connectors' tester, a model.

**How it showed.** 25,000 header lines took `view` from 15 MB to 306 MB.

**Cause.** cpp-httplib 0.11 limits neither the number of lines nor one that it is still reading.

**Fix.** It reads through a stream that gives 64 KiB and 2 s for a request. Looking for the same mistake showed that each range in a `Range` header made another copy of the answer, so ranges are ignored.

**What failed.** The first version closed with input unread. That reset the connection and lost the answer to a malformed request, which `test_a_body_is_never_served_as_a_request` caught. It now half-closes and drains.

**Cost.** No partial answers, which the page never asks for.

**Test.** `PageServer.*`.
