pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
punctual_part(plant punctual_wire)
target_link_libraries(punctual_plant PRIVATE PkgConfig::tomlplusplus csv)
target_sources(punctual_plant PRIVATE ../migration/numbering_json.cpp)
