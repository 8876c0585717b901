# The batch examples poured on when their meter failed

**Found** by a tester, a model. `batch.py` gave 60 kg of a batch of 10 kg in 30 s, and left the valve open.

**Cause.** It skipped faulty readings but commanded in every period, which kept the watchdog from firing. `batch.cpp` did the same, and left even a good batch to its watchdog, for another 15 kg. `pressure_loop.py` and the manual's loop across areas used a faulty reading's number.

**Fix.** A batch opens its valve only once the meter is heard, and goes on only while the total rises. That covers a meter that is faulty, stuck or silent. It ends by shutting the valve. The loops skip readings that are faulty or stale. `relief.py`, `minimal_controller` and `loops` were read, and already fall silent without a fresh and sound reading.

**Cost.** The skid's meter is faulty while its pipe is empty, so a batch still pours for 2 s without its word.

**Test.** `test_the_batch_examples_shut_their_valve_if_the_meter_is_faulty_stuck_or_silent` and `test_the_example_moves_no_valve_on_a_faulty_reading`.
