# States that stay late or wrong

These bugs of flow states are open. For each, a model argues either that no design can fix it, or what a fix needs. Nothing here was built.
A second model [checked the arguments](checked-limits.md). It found that the first three hold only for narrower cases than their known issues, and that the next three hold.

## Argued to have no fix

| bug | argument |
|---|---|
| A slow valve is readmitted in a lull | A link that is clean for a time T and then weak again gives the same frames, probes included, as one that was mended, until T is over. A mended link's flow must return within some time, and any longer lull readmits it. Probes would help only where the link stays weak and the lull is the luck of few tries |
| A late heartbeat makes its device `device_silent` | The mark is due 2 s after the last sign of life. A dead device and one whose heartbeat waits at a relay have sent the controller the same until then. Less waiting makes it rarer, but a lossy link has no longest delay |
| Loss that no hop sees is marked late at one message a second | After 2 s, the flow's messages show one miss and one on time. A sound flow at q = 0.95 shows that every 20 s, so a rule that marked it would admit no slow flow for long. Probes could show a loss that strikes all messages alike. To see a third lost 19 times in 20 takes four a second on each path for a single loss, and several times that to tell it from 5% |
| Three marks in a minute, and the long second trial | [Each is the other's cure](bugs/second-mark-waits-30s.md) |

## Argued to break no promise

| bug | argument |
|---|---|
| A gateway's return gives new free marks | `relapsing` covers a stretch in which nothing changes, and a gateway's return is a change. It also takes load off flows that never use it, which a pardon for its own flows alone would hold out |

## Fixable, and not done

| bug | what it needs |
|---|---|
| A clean record vouches for a new path | `CleanRecord` must end with its path. That undoes part of [a gain after relays' crashes](mesh-retries.md) |
| A command's bound omits waits at relays | A second delay in `WayDownNews`, for the verdict alone. Putting them in the present one [cost priority 0 about 0.015](mesh-unseen-sites.md) |
| A sensor learns its state late | States that ride on frames which go down anyway. Grants of their own [cost promises](mesh-upkeep.md) |
| A round trip near 1 s marks flows | Heartbeats that come sooner by the wire's delay, since their gap of 1.35 s and that delay must fit in 2 s. From a round trip of 2 s, nothing can help |
| A dead repeater's only device is blamed | Heartbeats of repeaters |
| A controller's death leaves assumed misses | Valves that report what they were handed. A reading's fate dies with its controller |
