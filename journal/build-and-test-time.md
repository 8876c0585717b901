# The time of builds and tests

## The problem

At 779c9f2a, `.ci/run` took 41 to 51 minutes on 32 cores. Lint, the sanitizers, the live tests and the other tests ran in turn. A live module reserved five cores and used a sixth of one,
and twelve modules had the machine to themselves. `make build` took 48 core-minutes, nearly all of it in headers and their templates.

## What each change gains

The first row is the median of three cold builds of each commit on an idle machine with 32 cores. The others are single measurements of processor time on a machine with three to four times more work than cores.
"About" marks a figure that was scaled from a sample.

| change | before | after |
|---|---|---|
| `make build`, with a folder's sources in groups of up to about 12 | 48.4 core-minutes (45 to 51), 103 s | 21.3 (21 to 23), 84 s |
| Test programs at `-O1`, on six files, from the review of 779c9f2a | 75 core-seconds | 56 |
| Sanitized test programs at `-Og` in place of `-O1`, on one group | 83 core-seconds | 47 (41 at `-O0`) |
| Lint by groups, with a short pass for each source | about 120 core-minutes | 73 |
| The last release for `tests/release`, in groups at `-Og` | about 45 core-minutes, with no test beside it | 12, beside the other tests |
| Live tests by method, on one core each | about 11 minutes, and 6 to 8 for the serial modules | under 4 minutes at `-j30`, but for that build and two tests |

The whole run has three lanes (`tools/stages`): the build and then one ctest run; the sanitized build and its tests; and lint. The waits of one lane are filled by the others.

## Groups

A source's group follows from a hash of its name, so a new file rebuilds one group. CMake's own batches would move every later file, and bring new clashes with each.
About 50 private names had to change, and 29 test files got a namespace of their own. The pilot's record of `alarm` is the same to the byte, and its run takes as long.

What went wrong:

- **The device program grew from 2 MB to 11 MB, and from 6 shared libraries to 13.** The linker takes whole objects, so one function of a group brought in TLS and SQLite.
  No test noticed. `cmake/device_groups.cmake` now groups its sources apart, and `tests/isolation` holds its list of libraries.
- **A rename by script reached into the text of the starter plant's scenario.** The next commit restored it.
- **GCC 12 gave two false warnings** (`stringop-overflow` and `restrict`) once it could inline across sources. The two places were rewritten, and the warnings stay errors.
- **Tests that replace a source of the product** need that source in an object of its own, which `punctual_replaceable` gives. A forgotten one fails to link.
- **`-Wshadow` reports a neighbour's constants.** The product's names were changed. Tests are compiled with `-Wshadow=local`, and lint checks each for the rest.

## Lint

A file with planted violations was checked by itself, and again through a group. Of the 87 checks, 83 were made to fire. The other four are `bugprone-no-escape`, `bugprone-signal-handler` and
`bugprone-dynamic-static-initializers`, which need another language or option, and `bugprone-spuriously-wake-up-functions`, for which two planted violations failed to fire even by themselves.
Two checks differed. A group hides `misc-unused-using-decls`, and trips `bugprone-suspicious-include`. Both now run on single sources, where a pattern shows that they can apply.
`tests/lint` plants one violation for each of these ways.

The short pass also shows that each source compiles alone. It costs 2 to 4 s a source, and precompiled standard headers save two fifths of that.
The price is that it does not notice a missing include of one of those headers. `tools/lint FILE` does. Delaying or skipping the instantiation of templates saved next to nothing.

## Live tests

A live test mostly waits, so ctest gets half as many places again as there are cores, and everything that only computes runs at a low priority.
In one trial, 618 tests against the wall clock ran 30 at a time, while the machine's load was 95. Six failed, all for a change to the handshake that had just been made.

ctest gives a free place to any test that fits, so a test that reserves several waits until the small ones are done, unless it is among the first.
`tests/durations.txt` therefore tells a new build folder which tests are long.

Twenty of these tests, with the two that run the pilot, also passed on two cores beside four busy loops at the idle priority. The whole suite was not run on two cores.

## The first whole run

It took 21.5 minutes, while other builds used part of the machine, and 477 core-minutes. Those alone fill 32 cores for 14.9 minutes, so the goal of 15 has no room to spare.

| stage | began at | minutes | core-minutes |
|---|---|---|---|
| the build, with the tests' programs | 0 | 2.3 | 32 |
| the sanitized build | 0 | 9.2 | 47 |
| lint | 0 | 14.5 | 91 |
| ctest | 2.3 | 18.9 | 198 |
| the sanitized tests | 9.2 | 12.3 | 110 |

The estimate had been 370 core-minutes. It had guessed 30 for the sanitized tests. Two choices were wrong, and were changed after this run:

- **All lanes had the same priority,** so lint slowed the sanitized build and the long tests, which then ran on alone. Now those run at nice 19, and lint at the idle priority below them.
- **The controller's tests have hot loops of their own.** At `-Og` one took over 4.5 core-minutes under the sanitizers, against 18 s without. That program is at `-O1` again.

## From 15.4 minutes to under 15

The suite then grew to 3,931 tests, and took 15.4 minutes and about 460 core-minutes. The cores were full throughout, so only less work could help.
These are processor times on a machine with four times more work than cores.

| change | before | after |
|---|---|---|
| The sanitized tests built by Clang 22, in place of GCC 12: one story, which takes 1.4 s without sanitizers | 15.5 s | 5.8 s |
| The same, all 2,358 tests | 110 core-minutes, in the run above | 41. The build takes 46, as before |
| clang-tidy 22 in place of 14, on a group of the mesh and one of stories | 17 and 28 s | 15 and 14 s |
| Templates instantiated in the short passes' precompiled header, on ten sources | 29 s | 24 s with Clang 14, and 27 with 22 |
| All of lint, which also checks a source once if several programs compile it | 91 core-minutes, in the run above | 61 |

Three changes only move work, and were not measured by themselves. The sanitized build goes before the tests. A test of one large run reserves one core, and not five.
And seeds are played in any order: two tests with the same runs used to go in step, one of them waiting with its five cores.

The first whole run with them, at 964fd8ae, had 3,980 tests. It took 395 core-minutes, which fill 32 cores for 12.4 minutes. Other work shared the machine at its start.

| stage | began at | minutes | core-minutes |
|---|---|---|---|
| the build, with the tests' programs | 0 | 4.4 | 58 |
| the sanitized build | 0 | 5.5 | 44 |
| lint | 0 | 13.4 | 62 |
| ctest | 4.4 | 12.2 | 186 |
| the sanitized tests | 5.5 | 4.8 | 45 |

It took 16.7 minutes all the same. All tests but one had ended within 14.8, and in that one `mosquitto_sub` hung for 190 s, just as its own timeout met a message. The test now ends it after 5 s.
Cores were also idle in the last minute of the others, while tests of up to 40 s that had no kept duration ran last. `tests/durations.txt` is renewed, and now has those of 5 s and more.

**The sanitizers.** GCC's checks keep small functions from being inlined, and the protocol is full of them: `std::chrono::round` led the profile. A small loop of such code took 0.02 s plain, 0.52 with GCC's sanitizers and 0.13 with Clang's.

| tried | result |
|---|---|
| GCC at `-O2`, or without the checks of null and alignment | 0.46 and 0.44 s on that loop |
| Short stacks for allocations, or a small quarantine | 14.8 and 16.4 s on the story. **Wrong guess:** the sanitizers' libraries had only 7% of the time |
| Clang's search for uses of a returned function's stack | 8.2 s on the story. It is off, as it was with GCC |

A small program with nine planted faults was built with the same options by both compilers, and both caught all nine: overflows of the heap, the stack, a vector's size and an integer, a use after freeing and after a scope, a leak, a long shift and a wrong downcast.
Clang leaves the last out of `undefined`, so `vptr` is now named.

**Lint.** The later clang-tidy does not search the system's headers, whose findings were thrown away anyway. `tests/lint` shows that a test's body, which comes of a system's macro, is still checked.
Of the old 87 checks, 86 remain. `performance-inefficient-vector-operation` now wants `reserve` before short loops all over the code, and is off. Of 46 new checks, 33 found nothing and are on.
What is left of lint's time is parsing, three fifths of it in the project's own headers. A precompiled header for what all of a group's sources include would spare 28% of those bytes, and was not built.

## The quick comparison

`tools/compare_builds.py` plays 15 cases on two draws, which takes 21 core-minutes for each side. At 779c9f2a its cuts, with alarms of 30 s, give about the promised shares that whole Marrowind gives on one other seed:

| case | a third of the plant | Marrowind |
|---|---|---|
| 8 radios | 0.996 | 0.995 |
| an alarm in one unit | 0.992 | 0.969 |
| interference | 0.981 | 0.987 |
| 2 radios | 0.934 | 0.950 |
| a gateway's crash (half of the plant) | 0.880 | 0.959 |
| a tenth of all frames lost | 0.608 | 0.632 |
| 1 radio | 0.260 | 0.244 |

Two of the 21 pairs of cases are in the other order. Loops hold more easily in a short alarm: 0.77 against 0.35 with lost frames.
That it ranks two builds as the whole sites do has not been shown: a trial with two worse radios was stopped unfinished.

## Not taken

| option | why not |
|---|---|
| Instantiating the wire's codec in one source | The slow sources each decode another protocol, and only one decoder is compiled twice. By the build's log, the gain is about one core-minute of 21. It was not built |
| Linting a whole folder as one file | It would save an estimated 13 core-minutes, but fail on clashes that the build does not have |
| Running the sanitized product at `-Og` | Its tests are simulations, and would probably lose more than the build gains. It was not measured |
