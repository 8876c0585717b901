# Who is in charge of a valve

**Replaced** by [a term that a majority grants](valve-ownership.md). The tests named here went with the design.

A standby has to take over within 1 s, an old primary must not take the valve back, and two halves of a partition can
each serve a controller. Only the first of these options was built; the others were rejected on paper.

- **Terms in the serials, with claims relayed by the gateways** (kept). A valve already refuses serials that do not
  rise, so a takeover that jumps to a higher range fences the old controller with its first command, at no cost on the
  air. Claims only keep controllers from taking over without need. A wrong guess costs a takeover, never an old command
  after a new one.
- **A lease granted by the gateways** needs them to agree, which is consensus, and stops commands whenever no majority
  is in reach although two gateways could deliver them.
- **Watching receipts in place of claims** needs no new message. But a mesh outage looks just like a dead primary, and
  receipts may be a second late, so a takeover within 1 s would often be wrong. It remains as the fallback, with a 2.5 s
  wait, for a rival that is known only through the valve.

Three details matter.

- A term has 16 random bits, because two sides of a partition may start the same round, and equal serials would mix
  their commands.
- Silence counts only while the gateways are being heard. Otherwise a standby that wakes from a pause finds every claim
  stale, and takes the valves from a healthy primary.
- A successor is charged for what its predecessor may have missed unseen. Charging a sensor's fastest rate, as for an
  outage, would take 41 of 100 misses from a quiet 1 Hz flow at each restart of the controller, and two restarts would
  refuse it for half an hour. So the checkpoint carries the charge at the flow's current pace, and is written again when
  the pace changes.

## The valve alone puts controllers in order

**The problem.** A term ordered only the takeovers that knew of each other. Across a split, random bits or the number of restarts decided, and the controller patched that with rules that needed news in time. Testers found three holes in them.

**The rule.** A term is a round and a rank. A takeover enters the round after the one that the valve is known to have *reached*, and outbids untried takeovers only by its rank. A valve obeys one term in each round.
If it obeys A after B, B's round is below A's, and the valve had reached it before A took over. So A is the later, whatever news was lost.

- A controller that the valve has obeyed knows that no other term of its round will be, for as long as it hears the valve. It does not give way to one, and moves to the next round, since gateways keep the checkpoint of the highest term.
- A new controller must know the valve's round, so gateways answer `Hello` with what they last heard of each valve. To wait for a heartbeat would cost each start up to 0.8 s.
- A controller of 0.3.0 takes a valve again only when that shows a serial above its own. So a valve whose watchdog has fired moves beyond a term that it refuses.

**After a restart** a valve can't tell a restored flash from a sound one. A takeover needs only one gateway, so only a controller that hears all of them can vouch that there has been none. Any other has to take the valve again.
Its commands are marked, and a valve refuses a marked term that it has not obeyed since it started. A takeover's first commands are unmarked while the valve has been heard without a break since then.
A controller that hears of the restart takes the valve again at once, so that a lone command is not lost days later.

| option, none of them built | why not |
|---|---|
| The takeover's age in each command | More bits on the air, and a coarse age refuses the first command of an idle controller |
| A random number from the valve in each seal | Exact with a lost flash too, but every start of every valve would cost a takeover |
| No commands to a silent valve while a gateway is unheard | That is the state after every gateway's death |

**What failed.** At first a charge ended at the first word of a valve after a blackout, before the last gateway had answered. A standby then got the valve. The controller now listens for 1.3 s first.

**What it rests on.**

- About 24 takeovers in a row that never reach the valve use up a round's ranks. The next is a round ahead, and is stopped only by hearing the valve.
- Two takeovers that outbid the same untried term on two sides of a split draw the same rank once in 4,096 times, and otherwise once in 32,768.
- A valve can't obey a rival, restart and rejoin within 2 s.
- To close a valve and open it again with a majority continues a term, and is no later takeover. A new round each time would use them up in weeks.
- A controller of 0.3.0 starts a round with each restart, so it can still outbid a later one.

## Turns

**Built, and undone.** The commit is "Fence unheard takeovers when a valve is opened again". A tester, a model, showed [two bugs in its jump of the serial](bugs/reopening-refills-old-standbys-budget.md), one of them in plain use.

**The problem.** To close a valve and open it again continued the old term. So a takeover that had been made unheard, and had not moved the valve, still won afterwards.

**The rule.** The top 10 bits of a serial's count are a *turn*. Every taking begins the turn after the one that the valve is known to have reached, and a valve enters a new round only with a later turn.
So a reopening fences each takeover that did not know of it. Turn 0 follows the last, and is always taken. Only the valve's own controller gets there without news, and it then takes a round.

| option | verdict |
|---|---|
| A round for each reopening | A Modbus master that writes every 3 s would use them up in 36 days, and the valve would then obey nobody |
| The same, only while a gateway is unheard | The same, with one dead gateway. It also misses a rival that is paused |
| More bits for rounds | A boot counter has room for a term of 36 bits, and controllers of 0.3.0 count through all the others |
| **Turns** | A billion reopenings, and no bit more on the air |

A turn is not written to flash, which a write for each command would wear out. After a restart, a fenced controller that is cut off must take the valve again anyway. One that is not has the turn's checkpoint, and gives way to that.
Two controllers that both began turns unheard could pass each other, so one without a majority still takes a round.

**Cost.** A controller enters a new turn by itself every 262,144 commands. A takeover that has not heard of that is refused, and has to be made again.
