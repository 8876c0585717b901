# What `provision` and `run` hold back

## The problem

A refused row stays in the user's file, and replacing a machine needs `provision`. That gave the file a higher version, and the new gateway spread it. The same went for a
gateway that `apply` had kept, and for edited channels. A restart during a change of gateways was refused, or dropped the leaver with no hand-over.

## Options

| option | verdict |
|---|---|
| Refuse until the files are put back | The operator is replacing a dead machine, or the power has just come back. Neither should wait for an edit |
| Never take a harder row without `apply` | A plant that is still being designed could not be edited between runs |
| Let a new machine ignore its folder's lists | The devices' files and the state folder would still have them |
| **Write the folders with what is in force, and say so** (kept) | `live/provisioning/held_back` |

## The rule

| | while any gateway answers | while none does |
|---|---|---|
| a row that asks for more | held | held if `apply` has not granted as much |
| adding a gateway, or removing one that answers | held | held if a change is open, or `apply` has kept that gateway |
| a row that a killed `apply` left on trial | stays | taken back |
| channels | held | held if `apply` has refused some, and would refuse these |

What `apply` can't do is taken as before: removing dead gateways, and changing one's role or letter case.

## Left open

`provision` can't tell a stopped plant from one that it can't reach. Edited lists are then refused, but a first edit of the channels is taken.
