# One record of links' health, and one function for the next step

**The problem.** `Repairs`, `LinkFaults` and `Silences` each kept their own maps, which were filled by reports and emptied when a repair was *ordered*. A repair that was then lost was never made again,
and a gateway that took over the planning had other maps. Of three failing swarm seeds that were traced, two showed one loop: a patch voided the whole plan on its way, whose delivery then began anew.
In one of them, five whole plans were issued in 105 s and none started.

## The design

`LinkHealth` holds only evidence with its dates: when a link was lost, last told and trusted again, and when a node was heard, restarted or had other noise. A region holds the date at which its plan was ordered.
`next_step` is a pure function of the two, and says whether to patch or to plan again. So the need ends only when a later plan is in force. `Repairs` keeps the pacing and the newcomers.

| choice | why |
|---|---|
| A plan on its way is patched, like the one in force | A patch changes 2 to 16 parts, and the rest stay delivered. Starting it and patching afterwards would be simpler, but cuts a newcomer off for seconds |
| Standby plans are not patched | Each fault would cost five patches. One that starts is patched at once, since the need follows from the dates |
| A relay is dead once two children have lost it, or after 5 s if it also lacks its part | Patches kept dead relays as parents of the children that had not reported, and sent them hundreds of tries. `yard` 1, with a twelfth of its slow devices dead: 0.942 to 0.955 |
| A dead relay counts towards a whole plan with each device that had to leave it | A trunk's death otherwise waits five minutes. Its own gain was not measured |
| A large plan that has stalled starts undelivered only after 60 s, not 12 | Such a start took Marrowind with two radios from 0.80 on time to 0.45 |
| So does a small one that fewer than half hold, unless it is urgent | In one swarm seed, a plan that no device held replaced one that worked, and flows were stuck. Its gain over many seeds was not measured |

## Wrong guesses

**That no plan on its way need ever be dropped.** One that was made just before most channels were jammed was patched again and again, and then started on those channels. In `channels-jammed-later`,
8 of 108 seeds kept the valves under 0.8. Such a plan is now dropped, and 4 of 100 do, against 2 of 100 at c12b1956 and 6 just before this design.

**That a plan need not wait for the devices behind a silent relay.** In a jam that relay lives, and plans started as they were issued, with 1 of 16 devices holding them. That rule was taken out.
The counts above are from before that. Afterwards 6 of 148 seeds were under 0.8, and the worst had 0.59 in place of 0.08.

## Even loss

With a tenth of all frames lost, 50 s of alarm brought five patches on `hall` 1, two on `skid` 1 and none on `yard` 1, and no whole plan. Nodes report a link only if every try fails for 1.3 s.

## Trials

A model that had not written it tried the design on the pilot, with dying relays, obstacles, noise and a dying planner, and on `hall` and `skid` with a dip during a late gateway's plan.
No promise broke, every plan started and all flows returned. It found two things that remain. Whole plans still came up to 110 s after the last obstacle had passed.
And a device that restarts during a change is sent the old plan before the new one.

## What is left

- `Strays`, `SurveyCheck`, `excuse_absences`, `is_choked` and the classes of `mesh/join` still judge links by their own rules. `mesh/manage` has grown, and not shrunk: the redesign added about 100 lines.
- The swarm's rate is not shown to have changed: 3 of 120 seeds failed on an early form, against 3 of about 100 before. None of the three showed the loop, and they were not traced further.
  [The commonest cause](mesh-slow-returns.md) needs a planner that knows which flows its last plan held.
