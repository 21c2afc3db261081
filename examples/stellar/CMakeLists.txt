# A project of its own. It needs only the installed Larkspur package, and no file outside this folder.
cmake_minimum_required(VERSION 3.25)
project(stellar_relay LANGUAGES CXX)

find_package(Larkspur 0.2 REQUIRED)

add_executable(stellar-relay main.cpp envelope.cpp stellar_chain.cpp)
target_link_libraries(stellar-relay PRIVATE Larkspur::Larkspur)
