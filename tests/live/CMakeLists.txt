punctual_tests(live punctual_live)
# These run plants against the wall clock, so each gets cores to spare, and the pilot the whole machine.
punctual_python_tests(live PROCESSORS 5 TIMEOUT 300)
set_tests_properties(live.test_restart PROPERTIES RUN_SERIAL TRUE)
