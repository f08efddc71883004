# Builds and installs the `tuplelog` command, the C library and the Fortran module:
#
#   cmake -S bindings -B build && cmake --build build && cmake --install build --prefix ~/.local
cmake_minimum_required(VERSION 3.18)

get_filename_component(workspace_directory .. ABSOLUTE)
file(STRINGS ${workspace_directory}/Cargo.toml version_line REGEX "^version = " LIMIT_COUNT 1)
string(REGEX MATCH "[0-9.]+" version "${version_line}")
project(tuplelog VERSION ${version} LANGUAGES C)

option(TUPLELOG_FORTRAN "Build the Fortran module, for the compiler in FC" ON)
option(TUPLELOG_DEBUG "Use the dev profile of cargo, and check bounds in Fortran" OFF)
set(TUPLELOG_TARGET_DIRECTORY ${workspace_directory}/target CACHE PATH "Where cargo builds")
set(TUPLELOG_CARGO_TARGETS --package tuplelog-c --package tuplelog-cli CACHE STRING "What cargo builds")
find_program(CARGO cargo REQUIRED)

if(TUPLELOG_DEBUG)
  set(CMAKE_BUILD_TYPE Debug)
  set(cargo_profile dev)
  set(cargo_output ${TUPLELOG_TARGET_DIRECTORY}/debug)
else()
  set(CMAKE_BUILD_TYPE Release)
  set(cargo_profile release)
  set(cargo_output ${TUPLELOG_TARGET_DIRECTORY}/release)
endif()

add_custom_target(tuplelog_cargo ALL
  COMMAND ${CARGO} build ${TUPLELOG_CARGO_TARGETS} --profile ${cargo_profile}
          --target-dir ${TUPLELOG_TARGET_DIRECTORY}
  WORKING_DIRECTORY ${workspace_directory}
  USES_TERMINAL VERBATIM)
install(PROGRAMS ${cargo_output}/tuplelog DESTINATION bin)
install(PROGRAMS ${cargo_output}/libtuplelog_c.so DESTINATION lib RENAME libtuplelog.so)
install(FILES ${cargo_output}/libtuplelog_c.a DESTINATION lib RENAME libtuplelog.a)
install(FILES c/include/tuplelog.h DESTINATION include)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(tuplelog-config-version.cmake COMPATIBILITY SameMinorVersion)
configure_file(packaging/tuplelog.pc.in tuplelog.pc @ONLY)
install(FILES packaging/tuplelog-config.cmake ${PROJECT_BINARY_DIR}/tuplelog-config-version.cmake
  DESTINATION lib/cmake/tuplelog)
install(FILES ${PROJECT_BINARY_DIR}/tuplelog.pc DESTINATION lib/pkgconfig)

if(TUPLELOG_FORTRAN)
  enable_language(Fortran)
  file(GLOB fortran_sources fortran/src/*.f90 fortran/src/*.F90)
  add_library(tuplelog_fortran STATIC ${fortran_sources})
  set_target_properties(tuplelog_fortran PROPERTIES
    Fortran_MODULE_DIRECTORY modules POSITION_INDEPENDENT_CODE ON)
  if(TUPLELOG_DEBUG AND CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
    target_compile_options(tuplelog_fortran PRIVATE -std=f2018 -Wall -fcheck=bounds,pointer)
  endif()
  configure_file(packaging/tuplelog-fortran.pc.in tuplelog-fortran.pc @ONLY)
  install(TARGETS tuplelog_fortran DESTINATION lib)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/modules/ DESTINATION include/tuplelog)
  install(FILES ${PROJECT_BINARY_DIR}/tuplelog-fortran.pc DESTINATION lib/pkgconfig)
endif()
