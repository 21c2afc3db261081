# What tests the node. Each module uses only src/ and those above it.
set(module_include_root ${PROJECT_SOURCE_DIR})

larkspur_module(baselines chain)
larkspur_module(scenario baselines program tomlplusplus::tomlplusplus fmt::fmt)
larkspur_embed(scenario world.toml)

larkspur_module(estimators scenario TBB::tbb)
larkspur_module(blocks scenario)
larkspur_module(judge blocks TBB::tbb)
larkspur_module(report judge Boost::json)
larkspur_embed(report report/page/report.html)
larkspur_module(adversary estimators judge)
larkspur_module(sim adversary estimators judge peers proxied watch)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")  # or a prefetch for writing is compiled as one for reading
  target_compile_options(sim PRIVATE -mprfchw)
endif()
if(NOT LARKSPUR_SANITIZE AND NOT LARKSPUR_STATIC)  # sanitizers bring their own allocator
  target_link_libraries(sim PUBLIC mimalloc)
  target_compile_definitions(sim PRIVATE LARKSPUR_MIMALLOC)
endif()

larkspur_module(testnet sim link store node Boost::json)
larkspur_module(cluster testnet)

if(LARKSPUR_STATIC)
  add_executable(larkspur-lab cli/main.cpp cli/run_options.cpp cli/cluster_command.cpp)
  target_compile_definitions(larkspur-lab PRIVATE LARKSPUR_STATIC)
  target_link_libraries(larkspur-lab PRIVATE report cluster)

  # Nothing can be preloaded into a static node, so this one has the shim linked in. It runs the baselines too.
  add_executable(larkspur-shimmed baselines/main.cpp testnet/shim/shim.cpp testnet/shim/synced_disk.cpp)
  target_include_directories(larkspur-shimmed PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(larkspur-shimmed PRIVATE LARKSPUR_STATIC)
  target_link_libraries(larkspur-shimmed PRIVATE baselines cli)
  foreach(call write writev pwrite pwritev ftruncate pwrite64 pwritev64 ftruncate64 fsync fdatasync
               clock_gettime gettimeofday time)
    target_link_options(larkspur-shimmed PRIVATE -Wl,--wrap=${call})
  endforeach()
  return()
endif()

add_executable(larkspur-baseline baselines/main.cpp)
target_link_libraries(larkspur-baseline PRIVATE baselines cli)
target_link_libraries(proxied_test PRIVATE baselines)
target_link_libraries(watch_test PRIVATE baselines)
target_link_libraries(adversary_test PRIVATE peers)  # a traitor's victims dial it again
target_link_libraries(relay_test PRIVATE baselines)  # the fluff is tested under the textbook's settings too

# Preloaded into nodes and other programs, so it is never sanitized and shows only the calls that it replaces.
add_library(larkspur-shim MODULE testnet/shim/shim.cpp testnet/shim/synced_disk.cpp)
target_include_directories(larkspur-shim PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(larkspur-shim PRIVATE -fno-sanitize=all -fvisibility=hidden)
target_link_options(larkspur-shim PRIVATE -fno-sanitize=all)
set_target_properties(larkspur-shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(testnet larkspur-shim)
target_compile_definitions(testnet_test PRIVATE LARKSPUR_SHIM="$<TARGET_FILE:larkspur-shim>")

larkspur_module(capacity testnet)
larkspur_module(dev testnet cli)
larkspur_module(demo dev report)
larkspur_embed(demo demo/page/demo.html)

file(GLOB commands CONFIGURE_DEPENDS cli/*.cpp)
add_executable(larkspur-lab ${commands})
larkspur_unity(larkspur-lab)
target_link_libraries(larkspur-lab PRIVATE capacity cluster demo report sim testnet)
