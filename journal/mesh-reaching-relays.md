# Reaching a relay without a link to it

**The problem.** A patch moves a device to a parent that it does not listen to yet, and a notice must enter a dead gateway's cell. Both contend for the receiver's home channel.
In one run of `half-made-change`, 61 of 1,149 tries going down succeeded, and a valve waited over 30 s for its part.

| cause | cure | evidence |
|---|---|---|
| bypasses took any link of the survey, and pieces for farther devices held up the neighbour's own | strong links only, and the neighbour's pieces first | `half-made-change`: 7 seeds of 20 fell short, then 3 |
| a relay's windows cut off what it receives at home | a parcel names up to three of the receiver's windows | with the next row, `late-branch`: 0 of 30 |
| standby parts, and hurried pieces, filled links that have two windows | they wait for the plan in force, and keep to half of a way's windows | |
| **acknowledgements had the plan's power, which reaches only the planned senders** | full power for 10 cycles after a frame that contended | a gateway had 4 of 536 tries acknowledged, by a relay that needed no second try of its part |
| requests for a survey went over links that one lucky beacon had shown | a newcomer that is probed probes too, unless it is in a crowd | `late-branch`: 5 of 40, then 1 of 20 |
| a whole plan started although newcomers or patches had overtaken it | it is dropped and made again | one seed of `time-source-loop` had lost half its devices to it |

**A wrong guess:** that windows caused all the failures. The acknowledgements were found last, so the named windows may gain less than it seemed. They were not measured alone.

Two other cures were not built. A window on the home channel in every cycle would collide with a relay's own about 40% of the time. Closing a troubled relay's windows every fourth cycle would cost its children as much.
