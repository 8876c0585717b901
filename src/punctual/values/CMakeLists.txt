# No library of its own, so that programs which link the client's libraries by name need no further one.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
target_sources(punctual_plant PRIVATE ${sources})
