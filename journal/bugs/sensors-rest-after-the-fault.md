# Sensors stayed marked for minutes after a spell of loss

- **Found by** the tester of [the turns for extra heartbeats](../mesh-heartbeats.md), a model. It is a regression of those turns.
- **Showed as** twelve slow sensors with small budgets, of which five to six were not back a minute after 80 s of heavy loss. Before the turns, all were back in 21 s.
- **Cause.** A lossy link counts as crowded, so the fault doubled the turns and drew rests of up to 448 s. A rest went on though the way was clear.
- **Fix.** Turns and rests are forgotten once the way has been clear for 25 s.
- **Cost.** In a crowd that is clear while all rest, turns stay short, so a flow that needs a long trial may stay out there.
- **Test.** `SmallBudget.EndsItsRestOnceItsWayHasLongBeenClear`.
