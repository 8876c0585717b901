# A benchmark, not a test: journal/where-the-time-goes.md has its commands.
add_executable(time_spent main.cpp)
target_link_libraries(time_spent PRIVATE punctual_sim)
