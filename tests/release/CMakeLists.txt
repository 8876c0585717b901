# It builds the last release first, which takes the whole machine.
punctual_python_tests(release RUN_SERIAL ON TIMEOUT 1800
    ENVIRONMENT_MODIFICATION PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/live)
