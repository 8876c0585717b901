# Where to cut, so that two meshes can live side by side

## The problem

A mesh that the gateways plan is to replace the one that routes by local rules. It has to be built beside the old one, so
that both can be measured on the same commit. At bb34710 there was no place to put it. The ends of the flows held a
`Forwarder&`, `Device` and `Root` reached into `Station`'s topology, the gateway's saved place listed the fields of
`Neighbour`, and `plan` decoded the old frames and silently skipped any others.

## The cut

The cut is below the ends. Serials, tags, the valve's fence, heartbeats and the issuing of grants carry the promises, and
both meshes share them. A `Carrier` or `RootCarrier` only moves messages, and owes the ends one thing: to age them
truthfully. The old mesh is in `mesh/old`, behind two adapters.

| choice | taken | the other way, and why not |
|---|---|---|
| A gateway's interface | Its own | Deriving it from the device's, as first sketched. A gateway has no use for any of the device's hints, so every root would have had to stub them |
| Hints | A method each | One struct of all. `warns_of_way_up` is asked after every event, and the others seldom |
| When a carrier sends | In `on_wakeup`, which follows each event once the ends have run | In each call. A command and the receipt that it causes would then be handled in two passes, and the old mesh's frames would change |
| Telling of ways down | A call of its own, `report_ways_down` | Within `on_wakeup`. That also follows `send_command`, so the wired side would be called back in the middle of its own call |
| The saved place | Serials, and opaque bytes that begin with their format's name | Field lists in the gateway, which then includes each mesh's insides. The place's version went from 5 to 6 |
| Hops for `plan` | Each stack reads its own frames, and the simulator tells its taps | A list of flows in `Transmission`, which would put a measurement into the radio's interface and its protocol. The reader is a reference in the table of stacks, so a stack without one does not compile |

Only the first column was built. The others were rejected by reading, and have no numbers.

## The three ports

- **Peers.** `wire::MeshBytes` carries up to 8 MiB on the gateways' existing links, and is not batched. A link that
  replaces another is told as down and then up, since messages may have been lost between the two. A peer whose lists
  clash counts as down, because the gateway ignores all that it says. A large message delays the readings behind it on
  the way to their second disk. A link of its own would avoid that, and was not built.
- **Jobs.** A job returns its own charge, from work that it has counted. Timing it would make runs unrepeatable. The
  simulator computes at once and answers after the charge; a pause stops the count, and a loss of power forgets it. Live,
  each job has a thread that ends with it. A restart waits for the running job *before* it closes the disk, so the gateway
  serves in full meanwhile, and a stop does not wait at all.
- **Keys.** The sink already derived each device's key for its flows. It now does so by address, for repeaters too.

## Shared timing

The heartbeat's 1,350 ms was in the mesh, and the controller assumed 1,200, 1,500 and 1,600 ms in three other files.
`core/status_timing.hpp` derives all four from the 2 s of notice and three allowances: 250 ms for a heartbeat's journey,
400 ms for a fade, and 150 ms of jitter. The first was already a constant. The other two were chosen to give the old
values, and were not measured. The audits keep their own `receipt_wait`, so that they share no logic with what they check.

## How it was checked

Nine of the pilot's scenarios (all but `demo` and `shift`) were recorded with bb34710 and with these changes. Every file is
the same to the byte, but for `wall_s` in the summary.

That caught a wrong guess. I took it that running a carrier once more is harmless, and had `on_wakeup` follow the news
that a peer's link is up. The old mesh ignores that news, but the extra run alone changed three of the nine records. All
unit tests had passed. `on_wakeup` no longer follows it.

The carrier is one more pointer away from its device, which could have cost the simulator cache misses, so `Device`
prefetches it by a span that it keeps itself. The first 25 s of Marrowind took 25.8 and 25.7 s of processor time, against
27.1 and 27.0 s at bb34710, in two pairs of runs side by side on a busy machine.
