# k7 traces: two kinds of row in one format

The reader was written for the Grenoble trace, in which nodes take turns to send a burst and a missing row means that nothing
arrived. On a trace of SmartMesh's health reports that rule gave a share of 0: only one end reports a link, so no
acknowledgement came back, and each report set the sender's other links to 0.

The format's README (github.com/keomabrun/k7) does not tell the kinds apart. It says that an empty `src` or `dst` means all
neighbours, and an empty channel an unknown one. Its author's `evalab_1.csv` (dense_connectivity_datasets) has the header type
`SOL_TYPE_DUST_NOTIF_HRNEIGHBORS`, channel `11-25`, times with `Z`, and a few of a node's links every 22 minutes. That file also has
ratios in percent, from an older form of the format. They are refused, since 1.0 could be either.

## Telling the kinds apart

| rule | verdict |
|---|---|
| the header's type alone | the README's header has no type, so a converted trace may lack it |
| mirror any link that has one direction | Grenoble has 9 links that do work one way only. It would make the radio kinder |
| a row of several or unknown channels is a report, and so is every row under that type (kept) | a test burst is always on one channel |

A trace that still has no two-way link is refused, because nothing could be delivered on it.

## Memory

Each link and channel had its own list of steps, with one for every burst of its sender. So a row without a channel was
copied 16 times, and then once for each of the sender's neighbours. Rows for all neighbours would have multiplied that again.
Now each row is held once, and a link points to the series that speak of it. A look-up searches each of them.

| trace, `punctual check` | before | after |
|---|---|---|
| 45,000 reports among 100 nodes, 1.7 MB | 3.6 s, 2,270 MB | 0.09 s, 19 MB |
| ten times as many | not tried | 0.66 s, 82 MB |

On Grenoble, `punctual links` and the `alarm` run with seed 1 print the same bytes as before. That run took 1.5 s against 1.0 s,
once each on a busy machine.

## Details that the manual leaves out

- A row with one channel is part of a test burst, so a missing row means that nothing arrived.
- A row with a range of channels or none, or from SmartMesh, is a working network's report. A missing report changes nothing, and a link that one end reports works both ways.
- An empty `src` or `dst` means all the other's neighbours. An empty `pdr` is 0, and an empty `mean_rssi` is the link's mean or else -85 dBm.
