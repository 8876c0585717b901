punctual_part(mesh punctual_radio punctual_wire)

set(PUNCTUAL_DEFAULT_MESH unplanned CACHE STRING "What the default router stands for: planned or unplanned")
set_source_files_properties(carriers.cpp PROPERTIES COMPILE_DEFINITIONS PUNCTUAL_DEFAULT_MESH="${PUNCTUAL_DEFAULT_MESH}")
