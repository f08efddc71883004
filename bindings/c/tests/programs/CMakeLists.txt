# The test programs, as a project that uses the installed package.
cmake_minimum_required(VERSION 3.18)
project(tuplelog_tests LANGUAGES C CXX Fortran)
find_package(tuplelog REQUIRED)

set(CMAKE_C_STANDARD 99)
set(CMAKE_CXX_STANDARD 11)
# AddressSanitizer also reports what a program has not freed when it exits.
add_compile_options(-fsanitize=address "$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wpedantic;-Werror>"
  "$<$<COMPILE_LANGUAGE:Fortran>:-std=f2008;-fcheck=bounds>")
add_link_options(-fsanitize=address)

function(add_program name source library)
  add_executable(${name} ${source})
  target_link_libraries(${name} tuplelog::${library})
endfunction()

configure_file(calls.c calls.cpp COPYONLY)
add_program(calls-c calls.c static)
add_program(calls-cpp calls.cpp shared)
add_program(exchange-c exchange.c shared)
add_program(calls-fortran ../../../fortran/tests/calls.f90 fortran)
add_program(exchange-fortran ../../../fortran/tests/exchange.f90 fortran)
add_program(host-c host.c shared)
target_link_libraries(host-c m)
add_program(destructor-cpp destructor.cpp shared)
target_link_libraries(destructor-cpp pthread)
add_program(arguments-fortran ../../../fortran/tests/arguments.f90 fortran)
add_program(output-c output.c shared)
add_program(output-fortran ../../../fortran/tests/output.f90 fortran)
add_program(peer-c peer.c shared)
add_program(peer-fortran ../../../fortran/tests/peer.f90 fortran)
add_program(group-c group.c shared)
add_program(group-fortran ../../../fortran/tests/group.f90 fortran)
