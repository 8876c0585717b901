# Telling a flow the rate that it could have

## The problem

`plan` offered a longer deadline or a lower q. Neither helps a flow that is shed: of 12 sensors that send 32 bytes every 20 ms through one repeater, 11 were out, and none had an offer.

## Options

A relay's spare room would give a figure at once, but relays shed by rank and not by rate, and several flows would be told of the same room. So `plan` tries
rates in the simulator and confirms them. On that plant:

| search | result |
|---|---|
| Each flow takes the first step at which it was admitted | 50 to 2,000 ms for equal flows, one without an offer, share 0.839 |
| Each priority takes the first step at which about all fit | 200 ms for all 11, share 1.000 |
| The same, after a change to the mesh let two flows keep their full rate | 1 offer for 10 flows: those two take all the room |
| **If flows are left over, their admitted equals slow down too** | All 12 admitted on each of six seeds: at 200 ms on four, with one flow at 500 ms on one, and at 500 ms on one |
| The same, after further changes to the mesh | 100 ms on 5 of 16 seeds, which then lost a flow or two on 5 of 12 seeds of `sim` |
| **The search tries each rate a third faster than it offers it** | 200 or 500 ms on all 16. At 200 ms, every flow held on all 12 |

Readings that merely miss get no rate, unless others are shed at their last relay. At a slower pace a weak link only takes longer to show, so a short watch would confirm a false offer.

It costs four short runs and up to three confirmations, twice if equals must share, and nothing where no flow is out for load.

A running controller names a pace only where arithmetic gives one: a budget that is too small for the flow's rate.
