punctual_tests(ends punctual_mesh)
# These tests have their own make_carrier and make_root_carrier.
punctual_replaceable(mesh/planned_carrier.cpp mesh/planned_root_carrier.cpp)
