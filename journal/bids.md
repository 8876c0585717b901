# A controller bids for a valve before it takes it

**Replaced** by [a term that a majority grants](valve-ownership.md). The tests named here went with the design.

## The problem
A controller took a vacant valve, told its application, and only then claimed it. Timed turns kept most rivals apart, but not
[two standbys beside a third controller](bugs/two-standbys-both-take-the-valve.md), nor [two that open a valve together](bugs/both-controllers-take-a-newly-opened-valve.md). Both then got `on_charge`.

## Options
Only the last was built.

| option | why not |
|---|---|
| more turns | measured earlier: it moves the limit, and slows every takeover |
| gateways vote for the first bidder | they would keep a lease for each valve, and three bidders or an even number of gateways split the vote |
| withdraw at any rival's bid, and retry in turn | it needs the turns again. A retry can also overtake the claim of a rival that has won but is slow |
| **the one-bit algorithm of Burns and Lamport** | **kept** |

A bid is a field of `Claims`, which is a controller's whole state and has a number, so a withdrawal needs no message of its own. A gateway keeps nothing: it passes the message on and echoes its number.
A bidder wins once a majority has echoed and no rival's bid stands. The higher instance withdraws. A bid lapses after 600 ms, and a controller that was paused or deaf for 450 ms drops its own.

Without a majority, it waits for every gateway that it hears. So controllers on one side of a partition still have one winner. Across a partition only the valve's fence orders them, as before.
`take_over` makes no bid, since its purpose is to oust.

## Costs and gains
- A valve is taken one round trip later, or two if it is contested. But the turn of 150 ms is gone: beside other controllers, a takeover on the test bench took 752 ms and now takes under 615.
- `open` no longer gets a vacant valve within the call. The manual allowed a command straight after it, and the Modbus server sends one. Those commands wait for the bid, even if the valve is closed meanwhile.
- Further copies of one `Claims` are no longer applied, since the number is now kept anyway.

**Tests:** `Bids.*`.
