# One HTTP request aborted a gateway

Found by the connectors' tester, a model.

**How it showed.** A chunked request with a 64 KiB trailer made Beast throw on the metrics thread. Three requests stopped the plant.

**Cause.** Beast's header limit does not cover trailers or chunk lines, the buffer had no limit, and nothing caught the exception.

**Fix.** Only the header is read, into 16 KiB at most. An exception ends its own connection and is logged.

**Cost.** None.

**Test.** `ScrapeServer.*`.
