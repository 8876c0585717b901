punctual_part(client punctual_host punctual_controller punctual_mesh punctual_plant)
target_link_libraries(punctual_client PRIVATE PkgConfig::tomlplusplus)
target_sources(punctual_client PRIVATE ../migration/unsent_files.cpp)
