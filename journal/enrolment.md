# An added gateway's disk counts only once two others know of it

## The problem

A loss is found from the table of stores. A gateway that was added with the plant stopped took rows beside the first peer that it met. If both were lost, no table had it.
The disks that were left were the same whether it had run or not, so history was either silent or warned needlessly, and we had one case of each.

## Options

| option | verdict |
|---|---|
| Take every unmet gateway to have run | That was the needless warning |
| A new store counts once a majority has it on record | Dropped on paper. From two gateways to three, the newcomer and one other are a majority, and both can be lost. It would also stop a replaced machine beside its only peer |
| Once any two others have | Dropped on paper. Newcomers would vouch for each other |
| Once two *enrolled* others have, or all others | Chosen. Whoever is left either has the record, or sees two known stores go together |
| The same for founders | Not built. A founder that first starts while another is dead would deliver nothing. The first lists are its record instead |

Enrolment belongs to an address and to its time on the lists, not to a store. A table that lacks a later store still has the earlier one, and finds that gone.

A founder with no store on record is taken to have run if it is removed, or if it starts from a later folder. That is never silent. It is needless if the founder never ran,
another disk was lost meanwhile, and the operator did not leave the founder its first folder.

## What went wrong

The first version went only by what offers had told. A blank disk then counted nobody for its first 125 ms, which `Repair.AnEmptyDiskIsRefilledWithoutDelayingLiveReadings` showed. So pongs say it too.

## Cost

A gateway that is added, renamed or put back with the plant stopped does not deliver beside just one other while a third is listed. That ends within a second of its running together with two enrolled ones, once.
After every machine was replaced, all must have saved the table once. Offers grow by about 8 bytes a gateway.

## Details that the manual leaves out

`--never-ran` holds until the next `provision` or `apply`, and is refused once a gateway has been added, renamed or removed.

A gateway that was added or renamed counts as one of a reading's two disks only once two others have met it, or all others. Otherwise its loss could go unnoticed.
Once a plant has run, `provision` and `apply` put the file `founded` in each gateway's folder, unless `--never-ran` names it. If all gateways then start with blank disks, the whole past is a possible loss.
