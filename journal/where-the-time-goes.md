# Where the time goes

## The question for a quiet machine

All of Marrowind has not run live since the mesh became a planned one, and a machine that also compiles can't show it: hosts that are kept from their cores lose share.
Does the main job hold live at full size, what are its processes doing meanwhile, and what gives way first under more load? That takes one machine of 32 cores that does nothing else.

A second question followed from the first runs: live, the share is near 0.7 where the simulator gives 0.998, though 19 cores are idle. What are the hosts late for?
