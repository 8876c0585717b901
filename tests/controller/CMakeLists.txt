punctual_tests(controller punctual_controller punctual_gateway)
# These tests have hot loops of their own, which take minutes under the sanitizers at -Og.
target_compile_options(test_controller PRIVATE $<$<BOOL:${PUNCTUAL_SANITIZE}>:-O1>)
punctual_python_tests(controller)
