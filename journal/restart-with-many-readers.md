# A restart with many readers

## The problem

With 60 `watch` clients connected, `punctual restart` of one gateway cost its valves commands, and got them marked for interference. Every client dials again within milliseconds,
and the new process did all their TLS handshakes on its one loop, in the order of their coming. A handshake takes about 5 ms of processor time at each end. So the controller was kept out for 300 ms, and the radios were served late.

## Options

Each figure is of six restarts, 8 s apart, of a plant with three gateways, three valves (100 ms, D = 60 ms) and four sensors. The plant had three cores and the readers a fourth, on a busy host.

| design | restarts that marked a valve | commands missed in each |
|---|---|---|
| as it was | 4 | 4, 4, 13, 4, 4, 7 |
| readers' handshakes wait, and begin 1 ms apart, on the loop | 1 | 0, 0, 1, 2, 24, 1 |
| **readers' handshakes wait, and all are done on worker threads** | 0 | 0 in each |
| the same, twice more, with the host busier | 0 and 0 | 0, 0, 0, 1, 1, 1 and 1, 0, 0, 0, 1, 0 |

The second design is the commit "Let readers' handshakes wait their turn". It rested on a wrong guess, that a handshake takes 1 ms. It let the controller in, but still made the loop late for its radios.

Readers could also wait before they dial again. That was not built: every reader would lose readings at each restart, even on a plant with only one.

## The design

- A client that only reads says so in its first message, by the TLS server name `in-turn`. Its certificate comes too late, and `watch` often runs with a commander's.
- The listener suspends such a handshake before any cryptography, and does these one at a time. All others go at once.
- Each step of a handshake runs on one of four worker threads of the loop. A planned restart forks, so `Loop::fork` ends those threads first.

The name is only a hint. A caller that leaves it out gains no right, and competes with the controller as every caller used to.
At 5 ms each, the last of 60 readers should be back after about 300 ms. That was not measured, and the five single misses above were not traced.

Tests: `Tls.LetsACommanderInAheadOfTheReadersThatCalledBeforeIt` and `Offloading.*`. No test times a restart with 60 readers.

The steps of a planned restart are in [restarts that overlap](restarts-that-overlap.md).
