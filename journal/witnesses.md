# Who can show that every store has gone back

## The problem

Stores that are rolled back together agree with each other. [Store ids](store-ids.md) made a running controller a witness, but whatever takes all gateways back often restarts the controller too.

## Options

| witness | verdict |
|---|---|
| Every crash, as in 0.2.0 | Dropped before: 696 of 696 answers warned needlessly |
| A file elsewhere on the gateway's machine | Not built. A snapshot of the machine takes it along, and the service has no home |
| A founding command that works once | Not built. It breaks every script that deploys a plant, and a folder that is copied after it is a first folder again |
| The folder of each client that may command | Chosen. Promised readings go to such a client, and it already gets every mark |
| Readers' folders | Dropped. A reader could then put losses on record and spend every budget |
| Devices | [Tried](#devices-as-witnesses), and not finished |

A mark in a file may be of any age, which raised two cases. So each is kept with its date.

- A client comes back weeks after every machine was replaced. Its stores are unknown, and would have been lost anew, up to the latest start. An unknown store is now ignored if a loss on record covers its date.
- The gateways have restarted again since the rollback. The doubt of this start then misses the lost time, so the loss runs from the beginning.

## Devices as witnesses

What devices keep already proves nothing. Boot counts and serials grow while the gateways are off. A valve's fence may be from a controller that no disk had confirmed, or from an earlier plant.

So a prototype gave them marks. Every five minutes, each gateway sent three sensors 60 bytes with a grant: its own mark, a peer's, the date, and a tag under the plant's key. It takes two marks, since one lost store is no loss.
A sensor kept that in its flash and repeated it after each routine report, and gateways checked it like a client's.

| simulated: two gateways, one sensor two hops out, all lose power, and the client's folder is lost | history | budgets |
|---|---|---|
| Rolled back by five minutes | a loss is on record | still refilled |
| Started from their first folders | a loss is on record | still refilled |
| Only restarted | none is | kept |

Why the budgets refilled was not traced. The likely cause is that the controller reads its checkpoints seconds before the mesh has formed. For the same reason, history is silent until a witness is heard.
The prototype also misses a rollback of under five minutes, and its cost on the air was not measured. It is not in the product.
It is the commit "Make some sensors witnesses of the stores", which the next one reverts. It lacks runs of the swarm, the cases, the scoreboard and a live plant, the manual's part, and a cure for the budgets.

It could not end the needless losses below. Those need proof that nothing ran, which takes the word of every device, and not of a few.

## If everything goes back

Take two histories. In one, the whole plant is off from Monday to Friday. In the other it runs, and on Friday every disk and flash of every gateway, client, device and operator is put back as of Monday.
Each part starts with the same bytes and the same time of day in both, and hears only from parts that do so too. So any design answers alike in both: it is silent in the second, or warns after every stop, as 0.2.0 did after every crash.
A founding that works once is the case where Monday is before the founding, since the note that it has been used goes back too.

## What is left

| case | the two histories | can a design tell them apart? |
|---|---|---|
| Gateways and every commander's folder go back, or are new | The plant ran on, or it was off | Only through devices that ran on, or readers. That is open. If those went back too, every byte is the same |
| Every gateway has the stores of one other plant of 0.1.0, with the same lists | They are this plant's, or the other's | Not from their contents, since nothing in them depends on a key. Asking at every upgrade gets the same answer in both |
| All gateways start blank from later folders, though only one had run | Its peer never started, or ran and was replaced too | Only through devices, as above. The one disk that knew is gone, and a folder that never ran equals a fresh copy. Only the operator knows, and says so by leaving the peer its first folder |
| Only lost disks saw their clocks be wrong | The lost rows bore right dates, or any others | No, by the gateways or by devices, which have no time of day. The loss is reported for the time at which the rows were really sampled |
