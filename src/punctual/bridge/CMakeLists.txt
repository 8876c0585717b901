pkg_check_modules(modbus REQUIRED IMPORTED_TARGET GLOBAL libmodbus)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET GLOBAL libmosquitto)
punctual_part(bridge punctual_client punctual_record Threads::Threads)
target_link_libraries(punctual_bridge PRIVATE PkgConfig::modbus PkgConfig::mosquitto OpenSSL::SSL)
