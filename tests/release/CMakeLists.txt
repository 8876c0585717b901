# The cores are for building the last release.
punctual_python_tests(release REAL_TIME CORES 6 TIMEOUT 1800 IMPORTS live)
