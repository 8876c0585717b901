# Finding and keeping network time

## Problem

Neighbours must agree within a guard of 200 µs, with crystals of up to 1,000 ppm, over any number of hops. A start must not depend on
one channel. Parts that began apart must merge, and neither a recording nor a revoked device may take a node off a working plan.

Figures are from `join_bench` (joining alone, on the simulated air), `tests/join` and `punctual sim`, with one seed unless stated.

## Finding the time

| option | verdict |
|---|---|
| a joining phase on one channel | not built. One jammer stops the start, and it takes 2 s of a tiny plant's 5 |
| that phase on three channels | not built. It does nothing for a node that is in another epoch |
| calls and answers alone | not built. Each hop would wait for its searcher's next sweep |
| whoever takes a time sends a beacon on every channel | kept. Marrowind's 2,580 devices all had the time by 0.42 s |

Calls remain, for a device that comes late. It can ask for a plan after 0.3 s at the median. One beacon may be a recording, so a time is
taken from an answer that repeats the caller's random number, or from two beacons that agree.

## The rate

| option | widest gap between neighbours, on a chain of 30 devices at 1,000 ppm |
|---|---|
| from samples of the neighbour's network time, over half the clock's life (7732b91) | 6,175 µs in the first 20 s, and 821 µs in the next five minutes |
| the neighbour's own rate, times the ratio of the two crystals, as in IEEE 802.1AS (kept) | under 200 µs, and then at most 126 µs, over 60 seeds |

The first looked sound on every real site: at most 47 µs on `marrowind-1000` at 1,000 ppm. But each hop takes its parent's corrections for a
change of rate. The second costs 34 bits of each beacon, which made the survey of 200 devices 5.2 s long in place of 4.8.

## Loops and dead times

Only gateways raise a beacon's stamp, and a device takes samples that have a newer one, or the same from upstream. A time that goes round a
loop stops rising. A device returns to an epoch only for a stamp from after it left.

At first a device called its parent whenever its stamp was old. One weak link then set a whole subtree calling: about 1,590 probes in 45 s on
`yard` 4. Now only a device that does not hear its own parent calls.

## Moving between epochs

On the wire, the epoch with more gateways stays, or else the older. On the air:

| rule | what happened |
|---|---|
| leave when a probe of the parent fails, and then wait to hear the stranger again | after all gateways restarted, a tenth of Marrowind took over 9 s. Keeping the first beacon while probing made that 1 s |
| without a plan, take the epoch that offers the lower rank | a rank rests on one sample at first. One device changed sides 16 times in 2 s |
| without a plan, take the younger (kept) | it has one direction |
| prefer gateways that serve | too little: two gateways of five serve although they have never had a controller. `two-islands-merge` stayed at 0.55 |
| then prefer a majority of the listed gateways (kept) | 0.99, 0.89 and 0.78 on three seeds |

Relays still took 25 s to follow in `punctual sim`, where the tests took under 6. The tests' nodes had no receive windows. Each turn for a
window drops a frame that began outside one, so a relay is nearly deaf on its home channel. Calls and their answers now go into planned windows,
and a device whose parent is gone pauses its plan while it searches.

That search first began after 8 s without a new stamp. On `yard` 4, 83 searches then paused working relays in 75 s, and the alarm's share was 0.993.
With 17 s, and calls into the appointment of a parent that has no window, there was one search, and the share was 0.999.

## What is left

A holder of the join key can take a device off its plan if seven calls to its parent fail in a row. A minute of forgeries moved a device in one
run of 60, on a link with 11 dB of margin. The run was not traced, and a fade is the likely cause.

## A batch of pings that a cut shortens

A cut of the wires for 3 s made one cell of the pilot miss its slots ten seconds after the cut had healed, on one seed of 100. The cut had begun during a batch of pings, and the few answers gave a rate that was 3 ppm off.
The gateway kept that while it was alone, and its devices took it over and trusted it. Such a batch now counts only if its round trip is as short as the best. That cured the seed. The new rate of such seeds was not measured.
