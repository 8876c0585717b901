# The scheduler: from a survey to a plan

## The problem

The planned mesh needs a pure function from a survey and the flows to each node's slots. A prototype showed what such a
plan can carry: 0.99 of Marrowind's alarm with two radios a gateway. But it knew every link down to -97 dBm, served one
bit rate and tables of 32, had about 200 fitted options, took up to 14 s of a core, and could leave a node without a way.

## The design

| step | file | rule |
|---|---|---|
| links | `link_model` | Both ends' reports are averaged. A try fails by the margin over the noisier end, with 3 dB of fading, and by the measured delivery |
| load | `demand` | Calm traffic first, then the headroom of priorities 0 and 1, then a common share of the others' |
| tree | `tree` | Shortest paths, then annealing on the price of busy radios, weak links and air |
| appointments | `appointments` | From the gateways outwards, each just before its parent's |
| commands | `command_routes` | One path a valve through idle relays, and a detour round each next node |
| other ways up | `ways_up` | Two alternates, and up to four rescue links |
| windows | `windows`, `collisions` | One cost, the collisions suffered and caused, picks every time and channel |

Durations come from `Timing`, and message sizes from the frame's own encoder. The weights of the tree, the routes and the
collisions are the prototype's, converted to cycles. They were fitted there, and not again here unless said below.

**Soundness by construction.** Each radio keeps one stretch free of appointments, with one reserved window for each
direction at its start. A child that gets no appointment keeps its parent's stretch free too. So every device has room for
a parcel both ways, whatever is placed later, and no step has to undo another. The stretch costs 13% of a relay's time,
about what the prototype left unbooked. Placing the essential windows first was considered and dropped: a window for one
direction can take the only place where the other would fit.

**Newcomers get only windows.** An appointment would shorten windows that other nodes hold already, and an extension may
only add.

**Regions.** Cells are balanced by tolls of up to three hops. Cells with 3% of their links in common are planned as one, up
to 500 devices. At 12%, `hall` stayed three regions, because tables of 32 hide most of a crowd's links.

Left out of the prototype: routing and placing appointments a second time, timing a window just after the one before it,
and room for a window before each appointment. Its notes showed no gain for the last two. The first was not measured.

## What was measured

A rig ran plans on the real air and data plane, from surveys made over the air, with no admission, shedding or marks.
Figures are the share of readings, and of commands, that were on time in flows that met their q, over 3 to 8 s of an
alarm. The data plane was changing meanwhile, so only figures in one row compare. Another seed for the plan alone moves a
site by up to 0.1, so **most of these differences are within the noise**.

| change | sites | without | with | kept |
|---|---|---|---|---|
| A price on overfilling a full gateway's slot | Marrowind and `works`, 2 radios | 0.68, 0.45 | 0.76, 0.47 | yes |
| No more slots than fit at full length | the same | 0.76, 0.68 | 0.80, 0.58 | yes |
| the same | five of `any`, and `skid` | 0.66, 0.72 | 0.69, 0.74 | |
| A gap for commands of 18% of the cycle, not 15% | Marrowind and `works`, 2 radios | 0.80, 0.60 | 0.80, 0.72 | yes |
| Alternates within the first ring, and in other branches | Marrowind and two `works`, two plans each | 0.80, 0.98 | 0.83, 0.95 | yes |
| Busy relays cost commands 80, not 30 | the same | 0.83, 0.95 | 0.84, 0.96 | yes |
| Priorities 0 and 1 lose headroom that does not fit | `any` 4 | 0.73, 0.92 | 0.84, 0.96 | yes |
| No spare channel that costs 0.3 more than the first | six of `any`, `hall`, `skid` | 0.73, 0.75 | 0.74, 0.78 | yes |
| A parent shares out only what fits its gaps | Marrowind and two `works`, two runs each | 0.78, 0.94 | 0.78, 0.95 | yes, see below |
| The most loaded child places all its appointments first | the same, one run | 0.79, 0.97 | 0.74, 0.92 | no |
| Every true interferer added to the survey | five of `any`, and `skid` | 0.69, 0.74 | 0.70, 0.77 | a ceiling |
| Regions of up to 900 devices | the same | 0.69, 0.74 | 0.68, 0.72 | no |
| 4 dB less power, or 4 dB more | the same | 0.69, 0.74 | 0.64, 0.76 and 0.70, 0.69 | no |
| 1.5 dB of doubt on links that only one end reports | Marrowind and `works`, 2 radios | 0.85, 0.81 | 0.76, 0.76 | no |

`plan_figures` prints a plan's figures and times. One core took 0.5 to 0.7 s for a cell of 430 devices, and 0.06 s for the
pilot's larger region. Dividing a grid of 25,857 devices took 0.6 s, and one of 2,592 took 0.05 s. The charged time is two
to three times that. A device has 24 entries on average in Marrowind, and at most 169.

## What failed, and wrong guesses

- **Unknown interferers looked like the main loss** in crowds, since planned and real success were 0.2 apart on `skid`. The
  next step would have been to estimate positions from the survey. Adding the true links first showed that this could gain
  0.03 at most. The larger cause was traffic that the plan did not expect: single receipts, and overflow.
- **Growing the worst-served child step by step** gave a full gateway's child two slots of 38 ticks for one of 54. That
  gains 10 bytes, and takes 68 from the others. A further appointment is now tried as a whole, and kept if the sum gains.
- **Sharing out a parent's free ticks as one sum** ignored that its own appointments split them. On one `works`, four loaded
  children got under 70% of their planned load, and one lost 44% of its readings. Shares must now fit the gaps. That loss
  went, but the total did not move, since the first ring then lost more.
- **Two radios, one of them for commands, by the commands' rate alone** left a cell of `works` with one receiving radio for
  two radios' readings. It now also takes readings that fit one radio.
- **A report shorter than the table** was taken to mean that the table had room, and so that a link which it lacked was
  one-way. But reports leave out links that were hardly heard, and lose parts. Most links of a crowd are told of by one end
  only, so nearly all became last resorts. The report must now be under half the table.
- **A survey's weak links can be 15 dB too good,** when only their best beacons were heard. The scheduler can't tell, so that
  is the survey's to correct.

## Where it falls short

- With two radios, `works` is bound by its first ring. Relays there are offered 1 to 12 messages a cycle for a slot that
  holds 10, partly because nobody knows which sensors will burst. Planning again from measured rates would even that out.
  Commands that pre-empt a gateway's slots cost that ring about 8% of its frames, and single relays up to half.
- One radio with mostly commands (`any` 7) serves neither commands nor readings well.
- With tables of 2, the tree is made of chains and found greedily, so it may leave out a device that another tree would reach.
