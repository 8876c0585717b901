add_executable(key_renewal main.cpp)
target_include_directories(key_renewal PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(key_renewal PRIVATE punctual_sim)
