# `cmake --install build` installs what another chain needs: the public headers, liblarkspur.a, and the package that
# `find_package(Larkspur)` reads. docs/chains/embedding.md shows how it is used.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# One archive of the modules that know no particular chain. It reuses their objects, so nothing is compiled twice.
add_library(library STATIC)
foreach(module program tx wire relay peers proxied watch store link node)
  target_sources(library PRIVATE $<TARGET_OBJECTS:${module}>)
endforeach()
target_sources(library PRIVATE "$<FILTER:$<TARGET_OBJECTS:chain>,EXCLUDE,/(larkspur_[a-z]+|signing_key)\\.cpp\\.o$>")
set_target_properties(library PROPERTIES OUTPUT_NAME larkspur EXPORT_NAME Larkspur LINKER_LANGUAGE CXX)
target_compile_features(library INTERFACE cxx_std_20)
# LarkspurConfig.cmake must find each of these. libsodium is public because most chains want it for their signatures.
target_link_libraries(library
  PUBLIC PkgConfig::sodium
  PRIVATE Boost::json fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus PkgConfig::rocksdb PkgConfig::xxhash
          PkgConfig::cares Threads::Threads)
if(LARKSPUR_SANITIZE)
  target_link_options(library INTERFACE -fsanitize=${LARKSPUR_SANITIZE})
endif()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Larkspur)
install(TARGETS library EXPORT LarkspurTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/larkspur TYPE INCLUDE)
install(EXPORT LarkspurTargets NAMESPACE Larkspur:: DESTINATION ${package_folder})
write_basic_package_version_file(LarkspurConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/LarkspurConfig.cmake ${PROJECT_BINARY_DIR}/LarkspurConfigVersion.cmake DESTINATION ${package_folder})
