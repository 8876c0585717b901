# A planned restart lost a reading, in the simulator

Found by a model that played the stories on other seeds: `PlannedRestart.LosesNoReadingAndMarksNoFlow` failed on 16 of 100.

**Cause.** In the two seeds traced, the gateway acknowledged the frame about 1 ms before it stopped. A real gateway lets go of its radios first, and then passes on what it has heard. The simulated one did both at one instant.
So the bug was the simulator's.

**Fix.** It lets go of its radios 10 ms before it stops. They are away for that much longer. The story now fails on none of 100 seeds.

**Test.** That story, with `PUNCTUAL_STORY_SEED` 6, 17 or 22.
