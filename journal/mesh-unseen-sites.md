# The planned mesh on sites that nothing was tuned on

**The problem.** On the `any` sites of draws 0 to 3, a third had a share under 0.7, and five were near 0.1. A prototype had
0.73 to 0.98 on the yards among them, and 0.38 to 0.65 on the worst skids.

**How it was measured.** A temporary trace followed every try, with the air's verdict. Alarms lasted 20 or 40 s, and began
at 45 to 60 s. **Each figure is one run or the mean of a few,** any change moves a site by up to 0.1, and the rest of the mesh
changed meanwhile, so compare only within a row. These 48 sites have now been tuned on.

## The causes

| sites | cause | change | figure | before | after |
|---|---|---|---|---|---|
| a cluster behind repeaters | One lucky beacon gave a node too low a rank. The cluster's nodes then vouched for each other, and their reports went round in circles | A newcomer to a full table counts after three beacons | `any` 6: devices with no report in the first plan | 83 | 0 |
| any with long links | A report's best three links were exempt from the filter for flukes. One of -100 dBm, heard once, was planned as -87 | A fluke is reported at the sensitivity | priority 0: `any` 5 on three seeds, 102, 310 | 0.94, 0.76, 0.70 | 1.00, 0.97, 0.97 |
| skids with one radio | Commands pre-empted half of the gateway's appointments, and so their own receipts | Such a gateway keeps to its gaps | share, mean of four | 0.10 | 0.64 |
| the same | Time that held no whole slot was wasted | It joins the gaps | the same | 0.64 | 0.77 |
| crowds on 4 to 6 channels | Bursts were planned up to the gateways' capacity. Half of all nodes had appointments, 28% of whose frames were empty | Headroom is cut where rivals would fill a third of the air, and behind busy relays of long commands | share: `any` 102, 207. Commands lost on `any` 6 | 0.40 to 0.52, 0.57. 31 to 153 | 0.65, 0.76. 30 |
| 4 dB of fading | The survey's error is 2.7 dB, and the model had none | A deviation of 4 dB, for 3 | share and priority 0, mean of eight | 0.74, 0.84 | 0.79, 0.90 |
| chains | Busy relays cost a command more than a link that mostly fails | Their cost is capped | priority 0: `any` 310 | 0.70 | 0.92 |
| busy gateways | All of a gateway's links had their windows at the same twelve times | Twenty on its links (measured with 22) | commands lost: `any` 3, 111 | 66, 65 | 9, 8 |
| ten hops | Waits by choice and expiries went into a relay's news, so the next commands did not fit | See below | priority 0: `any` 6, three seeds | 0.89 | 0.94 |
| the same | Lost acknowledgements sent copies down slow detours | Six failures leave a link, for three; 16 windows; relays keep more time in hand | the same, with standby parts held back | 0.955 | 0.98 |

The second row's figures for 102 and 310 include the cap on busy relays.

## A command's bound

Every try now asks the bound, which includes the commands that wait at later hops. They ride in three bits of the news, and
fade in half a second. A relay's statistics hold what a fitting command gets: its wait for a first try, less any by choice, and
one window for each retry. So asking again no longer feeds on itself.

Flows that sent at least 60 messages, on all 48 sites. A flow counts as admitted if its bound at q fitted more often than not.
In this run readings asked again at each retry too.

| | flows | met q | admitted | by Chebyshev alone | admitted, and missed q | the admitted ones' misses |
|---|---|---|---|---|---|---|
| valves, 43 sites | 1,920 | 1,837 | 1,918 | 1,634 | 81 | 0.29% |
| valves, five skids with one radio | 600 | 216 | 502 | 1 | **297** | **10%** |
| sensors | 5,289 | 4,594 | 4,928 | 4,773 | 481 | 6.5%, with those that were shed |

One miss fails a valve that sends 80. The second row is a false bound: it leaves out what commands wait once they go last.
Counting those stays at the gateway admitted 54 valves for 292 on three of these sites, which then missed 0.34% for 8.2%, at
the same share. Counting them at relays too cost priority 0 about 0.015.

Asking a reading's bound again at each retry cost 0.01 of the share on eight sites.

## What failed, and wrong guesses

- **The bound looked like the limit,** since most lost commands were unfit. With every command taken to fit, eight sites gained nothing.
- True strengths for the surveyed links took `any` 102 from 0.48 to 0.67. All the unreported links added 0.04.
  That pointed at the survey's spread. The few errors of over 10 dB were found only by looking up single bad links.
- One cap on headroom for all sites costs a rack 0.1, since nearly all its sensors burst.
- Planning appointments as less used, so that windows might spread, lost 0.1. They are now planned as 1.6 times as used, with no gain beyond noise.
- No gain, or a loss: regions of 900 devices, 15 to 25 links from a gateway, three gaps for two, 24 windows a relay, and busy relays at 30 for 80.

## What is left

| draw | share | priority 0 | loops |
|---|---|---|---|
| 0 | 0.905 | 0.974 | 0.85 |
| 1 | 0.884 | 0.952 | 0.81 |
| 2 | 0.811 | 0.909 | 0.69 |
| 3 | 0.868 | 0.963 | 0.78 |

- `any` 6 has 0.90 on one seed of six, and 0.96 to 0.99 on the others. Several 64-byte valves share nine hops. Standby parts still
  pass there in the alarm. Slowing them by their hops gave two seeds 0.95 and 0.96, for 0.90 and 0.95, but delays the standby plans.
- Skids with one radio have 0.4 to 0.9 for priority 0, and hold almost no loops. Valves there would need shedding by rank.
- Yards on four channels have shares near 0.5. `any` 101 has paths of 11 hops in 80 ms, and 0.82 to 0.86 for priority 0.
- A hop between two busy relays can have no clear window. A command that no longer fits then gets no try.
- `skid` has 0.96, 0.997 and 0.5 to 0.9 of its loops, which its sensors lose more often than its valves.
