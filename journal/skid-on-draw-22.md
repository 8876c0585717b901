# The fall of `skid` on draw 22

Between 726987eb and 6e4052f7, this row of the scoreboard fell from 0.905 to 0.849, and its priority 0 from 0.972 to 0.922. No cause was found, and more seeds suggest that there is none.

| seed | share before | after | priority 0 before | after |
|---|---|---|---|---|
| 23, the scoreboard's | 0.905 | 0.849 | 0.972 | 0.922 |
| 1 | 0.862 | 0.842 | 0.975 | 0.950 |
| 2 | 0.878 | 0.851 | 0.985 | 0.970 |
| 3 | 0.809 | 0.779 | 0.893 | 0.864 |
| 4 | 0.906 | 0.923 | 0.924 | 0.979 |
| 5 | 0.887 | 0.902 | 0.946 | 0.887 |
| 6 | 0.918 | 0.952 | 0.991 | 0.979 |
| 7 | 0.883 | 0.894 | 0.960 | 0.979 |
| mean | 0.881 | 0.874 | 0.956 | 0.941 |

The mean differences have standard errors of 0.011 and 0.013, and include the seed that was picked for its fall. A loss of 0.02 can't be ruled out.
Draws 21, 23, 24 and 25 went from 0.978, 0.977, 0.988 and 0.995 to 0.989, 0.995, 0.935 and 0.995, with priority 0 at 0.997 or more throughout.

The first four seeds all fell, which looked like a bug. Three guesses were wrong:

| guess | what refuted it |
|---|---|
| The larger reserve for readmission | It applies to sensors, and the valves fell too. Their commands really missed: 2,292 messages of priority 0 expired, where 481 had |
| Marked valves' commands pass a quiet gateway | Three seeds gave the same figures without it |
| Marked valves are asked for prompt receipts | Without it, those seeds' priority 0 was 0.921, 0.955 and 0.884, and their share 0.861, 0.842 and 0.805 |

This layout is overloaded, and seeds differ by up to 0.17. Judge a change on it by eight seeds or more.
