# The upgrade from 779c9f2a, and where old data is read

## Played as an operator

A model ran a live plant on 779c9f2a: 3 gateways, 14 devices and 15 flows. It got 9,000 to 26,000 readings, three valves' fences, two revoked credentials, and an `apply` that removed one sensor and replaced another's transmitter.
Freezing the air spent the budgets of strict flows. The plant was then upgraded by the changelog's steps alone, both under `run` and as separate parts.

Each row is one run at 964fd8ae, on a busy host. Every kind of row was exported before and after. The budgets are as the release's own next controller gave them.

| the upgrade | rows | budgets | fences, revoked credentials and the replaced key |
|---|---|---|---|
| as written | none missing or twice | the same | whole |
| killed 26 times, from 10 ms to about 2 s after each start, across the stamping and packing of the stores | the same | the same | whole |
| one gateway first, while the other two ran on as the release and were then killed | the same, with what those two had stored | the same | whole |
| then one gateway got its old backup, and another was stopped | the same, with the rows since | the same | whole, with a revocation since |
| then the whole old backup was put back | all of the backup's, and a warning for the time since | all spent | as in the backup, with a revocation since |
| the same under the release, and upgraded again | the same | all spent | the same |
| then `backup` and `restore` | the same | all spent | as in the backup |

The release refuses an upgraded store, and says which format it has.
Its C++ and Python examples, and a program made of its manual's snippets, worked unchanged once rebuilt. The loops' controller, and a `BootCounter`, `Radio` and `ControlPort` of one's own, were only compiled.

### What failed

**A quick upgrade left the plant dead.** With the parts started half a second after their stop, no reading came in the 90 s that we waited. Each gateway said that it had kept its place in the mesh.

| stopped, then started | pause | sensors heard, of 11, in each 5 s |
|---|---|---|
| 779c9f2a, 0c33504d | 0.5 s | 0 for all 50 s |
| 779c9f2a, 0c33504d | 4 s | 0, and then 11 |
| 0c33504d, 0c33504d | 0.5 s | 11 |
| 779c9f2a, with the fix | 0.5 s | 11 |

A gateway that stops in good order leaves its place, which holds for 3 s. `restart` compares the air's versions first, but a plain start did not, and the place had the same format name in both releases.
The name now includes the air's version, as that of the stored plan did already. `ReleasedPlace.*` gives a gateway the released bytes. The tests had missed it, since an archived state is too old to resume.

**A step of the changelog could not be taken.** It had the new `modbus --map` check a map while the old plant ran, but the old gateways turn that program away. The map is now checked at the bridge's start.

**The archived state of 779c9f2a had no spent budget and no applied change,** and its test did not compare the fences in `.boot` files. A second archive has all three.

### What differs, and is no loss

Where two gateways stored one reading or receipt, the release gave either copy, and history now gives the earlier. That redated up to 15 of 1,750 receipts, all from the air's freeze, by a few milliseconds in those that we read.
The earlier copy may be the less certain one: 765 ms for 16 ms in one case.

**Not traced:** in two early runs, a sensor's reason said that 6 misses were left before the stop, and 7 after the upgrade. The first figure was that of the mark, and may have been out of date.
The other runs, about 15, gave the same figure on both sides. So did all that asked a new controller of the release first.

## One folder for the readers

Readers of old formats were spread over five parts, beside today's logic. They are now in `src/punctual/migration`, and each answers in today's types.

| option | verdict |
|---|---|
| A library of its own | No. It would need `gateway` and `controller`, which need it, and programs that link the client's libraries by name would break |
| Rewrite each store as it opens | No. A store on a full disk must open too, a kill would need its own recovery, and peers copy entries byte for byte |
| One folder, whose files are built into the part that opens the data, as `values` is | **Taken.** No behaviour changes, and the test of isolation covers those files too |

Three kinds of old data are still read where they are met. Rows without labels stay on the disks, and `values/revisions` reads them as it does today's bare bytes. Fields that old files lack are marked `absent_from_old_files` beside their structs.
And the state folder's records each say what their absence means.

Only one piece was left that served old programs: `renew` took a gateway's silence about retired authorities for a yes.

## Libraries for plumbing

| piece | state |
|---|---|
| The binomial tail | Boost.Math |
| Case folding | Boost with the C library's tables. [utf8proc was tried](bugs/accented-names-are-case-sensitive.md), and broke programs that link by name |
| Dates on the command line | Left. It is one pattern and `std::chrono`. The `date` library takes one format a call, so the accepted forms would need a loop over about ten, and a new dependency |
| `wire/number_set` | Left. It has 45 lines, and its vector of runs is the stored and the wire's form. Boost.ICL keeps a tree, which would have to be converted and checked at each use of the codec |
| Two HTTP servers, with two Asios | **Still so.** cpp-httplib [does not limit a request](bugs/page-request-bloats-view.md), so the page wraps it, and it takes a thread for each connection. Moving the page to Beast is a rewrite of its server |

The last three were judged by reading, and not built.
