punctual_tests(carrier punctual_sim)
# These tests have their own make_carrier and make_root_carrier.
punctual_replaceable(mesh/planned_carrier.cpp mesh/planned_root_carrier.cpp)
