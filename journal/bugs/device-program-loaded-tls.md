# The device program loaded the TLS libraries

- **Found by** the CI, before any release had it.
- **Showed as** libssl and libcrypto in each process of `punctual-device`, which uses neither.
- **Cause.** Two new sources that devices need, `net/trunk.cpp` and `net/timer_queue.cpp`, were compiled in one unity group with the TLS code.
- **Fix.** `cmake/device_groups.cmake` lists both.
- **Test.** `test_isolation.Isolation.test_the_device_program_loads_few_libraries`.
