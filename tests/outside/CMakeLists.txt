# It links only what a user's program can: the installed client library, and libmodbus.
add_executable(outside_client main.cpp own_controller.cpp own_device.cpp own_historian.cpp
    own_modbus_client.cpp own_sleeper.cpp)
target_link_libraries(outside_client PRIVATE Punctual::client fmt::fmt PkgConfig::modbus)

punctual_python_tests(outside REAL_TIME TIMEOUT 300)
