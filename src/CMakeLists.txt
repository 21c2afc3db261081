# What an operator installs. Each module uses only those above it.
set(module_include_root ${CMAKE_CURRENT_SOURCE_DIR})

larkspur_module(tx PkgConfig::sodium)
target_include_directories(tx PUBLIC ${PROJECT_SOURCE_DIR}/include)
larkspur_module(wire tx)
larkspur_module(relay wire fmt::fmt)
larkspur_module(chain relay)
larkspur_module(peers relay)
larkspur_module(store chain fmt::fmt PkgConfig::xxhash Threads::Threads)
larkspur_module(link chain peers Boost::headers Threads::Threads)
larkspur_module(node link store Boost::json spdlog::spdlog tomlplusplus::tomlplusplus)
larkspur_embed(node node/api/openapi.json)
target_compile_definitions(node PUBLIC LARKSPUR_VERSION="${PROJECT_VERSION}")
larkspur_module(cli node)

add_executable(larkspur cli/main.cpp)
target_link_libraries(larkspur PRIVATE cli)
