punctual_tests(scheduler punctual_mesh punctual_air)

add_executable(plan_figures figures/plan_figures.cpp surveyed_plant.cpp)
target_include_directories(plan_figures PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(plan_figures PRIVATE punctual_mesh punctual_air)
