# What `cmake --install` and the Debian package hold: the programs, the client library, the plants and the manual.
# The Python package installs itself, in src/punctual/python.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS punctual punctual-device)
install(DIRECTORY plants examples DESTINATION ${CMAKE_INSTALL_DATADIR}/punctual)
install(PROGRAMS tools/audit.py tools/make_plant.py tools/needless_marks.py
    DESTINATION ${CMAKE_INSTALL_DATADIR}/punctual/tools)
install(DIRECTORY tools/plantgen DESTINATION ${CMAKE_INSTALL_DATADIR}/punctual/tools PATTERN __pycache__ EXCLUDE)
# The page for developers is of no use without the source.
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/punctual PATTERN developing.md EXCLUDE)
install(FILES packaging/punctual-gateway@.service DESTINATION lib/systemd/system)
install(FILES CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/punctual)

# Installs a part with its headers as Punctual::NAME, and then the parts that it links.
function(punctual_install_part target)
    get_target_property(installed ${target} EXPORT_NAME)
    if(installed OR NOT target MATCHES "^punctual_(.+)")
        return()
    endif()
    set_target_properties(${target} PROPERTIES EXPORT_NAME ${CMAKE_MATCH_1})
    # So that it links into a shared library, such as the Python module. Its functions may still be inlined.
    set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON)
    target_compile_options(${target} PRIVATE -fno-semantic-interposition)
    install(TARGETS ${target} EXPORT Punctual INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
    install(DIRECTORY src/punctual/${CMAKE_MATCH_1} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/punctual
        FILES_MATCHING PATTERN *.hpp)
    get_target_property(libraries ${target} LINK_LIBRARIES)
    list(FILTER libraries INCLUDE REGEX "^punctual_")
    foreach(library IN LISTS libraries)
        punctual_install_part(${library})
    endforeach()
endfunction()
punctual_install_part(punctual_client)
install(DIRECTORY src/punctual/values DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/punctual FILES_MATCHING PATTERN *.hpp)
install(FILES src/punctual/migration/exit_dating.hpp DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/punctual/migration)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Punctual)
# A program that asks for 0.1 builds against this release too.
write_basic_package_version_file(PunctualConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT Punctual NAMESPACE Punctual:: FILE PunctualTargets.cmake DESTINATION ${package_folder})
install(FILES cmake/PunctualConfig.cmake ${PROJECT_BINARY_DIR}/PunctualConfigVersion.cmake DESTINATION ${package_folder})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME punctual)
set(CPACK_PACKAGE_CONTACT "The Punctual project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Readings and valve commands across a simulated radio mesh, within deadlines")
set(CPACK_PACKAGE_DESCRIPTION "The punctual command, example plants, and the C++ client library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only to build against the library.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS
    "libboost-dev, libcsv-dev, libfmt-dev, libpcg-cpp-dev, libprotozero-dev, libssl-dev, \
libtomlplusplus-dev, nettle-dev, pkg-config")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS python3)
include(CPack)
