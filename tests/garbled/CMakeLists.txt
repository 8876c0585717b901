# Every hop tag is 0 here, so that a garbled frame gets past the guards, as one from a faulty holder of the keys would.
punctual_changed_source(constant_tags.cpp core/crypto.cpp "first_bytes(digest(bytes))" "first_bytes(digest(bytes)) * 0")
punctual_tests(garbled punctual_swarm)
target_sources(test_garbled PRIVATE constant_tags.cpp ../stories/story.cpp)
