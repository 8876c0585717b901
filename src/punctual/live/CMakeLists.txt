find_package(prometheus-cpp CONFIG REQUIRED GLOBAL)
punctual_part(live punctual_client punctual_air punctual_gateway punctual_store punctual_scenario punctual_report
    punctual_links)
target_link_libraries(punctual_live PRIVATE prometheus-cpp::core)
set_source_files_properties(gateway/rehearsal.cpp
    PROPERTIES COMPILE_DEFINITIONS PUNCTUAL_RELEASE="${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}")
# Boost.Asio clashes with the standalone Asio that the other sources use.
punctual_compile_alone(punctual_live gateway/scrape_server.cpp)
