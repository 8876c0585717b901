# No library of its own, so that programs which link the client's libraries by name need no further one.
# Gateways and controllers check lists by the payloads' formats, so those go into a library that they may link.
set(formats kept_units.cpp payload_format.cpp revisions.cpp variables.cpp)
target_sources(punctual_core PRIVATE ${formats})
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${formats})
target_sources(punctual_plant PRIVATE ${sources})
