# Typed gaps, and cursors that pass only what was given

Testers of 0.4.0 found ten ways in which a historian silently lacked rows that the disks had. Most had one of four roots.

## The verdict

An answer's verdict was a string, and whichever text came first stood. The swarm searched that text. Now an answer has a list of `HistoryGap`s: cause, span, flows and words.
`incomplete` stays, since the manual of 0.4.0 names it, and is made from the list in two places.

A gateway still says `gap` and `loss` in words, so the wire is unchanged. A gap of the cause `lost` therefore has the span that was asked for, and not the loss's own.

## Names

| option | verdict |
|---|---|
| Fetch every flow, and filter in the client | A follower of one loop would pull the whole plant's week |
| Change the request's flows as the lists change | Batches in hand were filtered by the old set, and a limited credential is filtered by the gateway |
| Start again from the follower's own cursor at each new version | Chosen. It is the path that every resumption takes, and a follower is 3 s behind, so a new flow's first rows are still ahead of it |

A flow that moves into a loop is followed from the move. An export of the loop has its earlier rows too.

## Unfinished batches

A cursor said "these batches, up to this time". Keeping the whole resumed cursor as a second layer would need no knowledge of which batches straddle it, but nothing shows when that layer may go. Leaving such batches out would repeat their first rows.
So the cursor names them, with their own time. A story with four gateways and outages of two never showed the loss on the old code, in three variants. The test drives the feed with fake gateways instead.

## The place of `--append`

[The first design](history-export.md#the-cursor) refused a file beside the output, since a kill between the two writes repeats or loses rows. That holds only if the file beside it is the authority.
Now the output's last cursor still decides. `FILE.cursor` counts if the output has none, or if it names that same cursor as the last written. The rows are synced before it is replaced, so it is never ahead.
A row that holds only a cursor would have needed no second file, but every reader of the CSV would have had to skip it, and a rotation would still have lost the place.

## Rows with distant dates

A gateway can't know that its clock did not step while it was off, so each row of its first 5 s names other dates at which a copy may be. Dropping those dates in the gateway would not mend stored rows. The scan now stops at such a row, reads the other dates, and goes on.
It reads for at most 5 s of rows at a time: whether a distant copy has been given out must not change before the row's own turn.

The first form of this lost commands when clocks were hours apart, and about one swarm trial in 200 showed it: see [the bug](bugs/scan-drops-a-command-with-two-doubtful-receipts.md).
"Gives way" and "was given" are one state in the window, which is the root of both of its forms.

## Speed

`tools/time_history.py`, `--kind readings`, 2.3 million rows, old and new in turn on two cores of a busy host. The client's processor time was 5.8, 7.1 and 5.8 s with d508a24b, and 5.3, 5.6 and 5.4 s after these changes. That shows no cost, and is too noisy to show a gain.

## What is left of the two merges

Queries still have their own reader. `ScannedSwarm` holds the two against each other: the same rows, and for an export the order, quality, outcome and issuer too.
To make a query a scan of one flow, a scan needs the store's index by flow, a limit with an order by serials, and several feeds for each client. The audit trail's archive must stay apart.
