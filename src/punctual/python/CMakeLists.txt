# The Python package, which is left in python/ of the build folder.
if(NOT PROJECT_IS_TOP_LEVEL)
    return()
endif()

# Debian's own Python, unless -DPython_EXECUTABLE names another.
find_program(Python_EXECUTABLE python3 HINTS /usr/bin REQUIRED)
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package ${PROJECT_BINARY_DIR}/python/punctual)
pybind11_add_module(python_module NO_EXTRAS connection.cpp device.cpp inbox.cpp module.cpp records.cpp session.cpp)
target_link_libraries(python_module PRIVATE punctual_client)
target_link_options(python_module PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(python_module PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package})
# The OPC UA server takes the bridges' rules for writes, without their libraries for Modbus and MQTT.
pybind11_add_module(opcua_writes NO_EXTRAS caller_writes.cpp writes_module.cpp ../bridge/valve_writes.cpp
                    ../bridge/write_dispatcher.cpp ../bridge/write_queue.cpp)
target_link_libraries(opcua_writes PRIVATE punctual_client)
target_link_options(opcua_writes PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(opcua_writes PROPERTIES OUTPUT_NAME _writes LIBRARY_OUTPUT_DIRECTORY ${package}/opcua)
add_dependencies(python_module opcua_writes)
# Bindings only pass calls on, and compile far sooner so.
set_source_files_properties(device.cpp module.cpp records.cpp writes_module.cpp PROPERTIES COMPILE_OPTIONS -O1)
set_source_files_properties(module.cpp PROPERTIES COMPILE_DEFINITIONS PUNCTUAL_VERSION="${PROJECT_VERSION}")

file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.py *.pyi *.typed)
foreach(source IN LISTS sources)
    configure_file(${source} ${PROJECT_BINARY_DIR}/python/${source} COPYONLY)
    cmake_path(GET source PARENT_PATH folder)
    install(FILES ${source} DESTINATION lib/python3/dist-packages/${folder})
endforeach()

install(TARGETS python_module DESTINATION lib/python3/dist-packages/punctual)
install(TARGETS opcua_writes DESTINATION lib/python3/dist-packages/punctual/opcua)
