# `make static`: programs that need no library on the machines of a cluster. This takes the place of
# dependencies.cmake.
#
# Debian has no static oneTBB or mimalloc, which the judge and the simulator use. So this larkspur-lab has only the
# `cluster` command, and the linker drops the code that it can't reach.
add_compile_options(-ffunction-sections -fdata-sections)
add_link_options(-static -Wl,--gc-sections -s)
set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
set(OPENSSL_USE_STATIC_LIBS ON)
set(Boost_USE_STATIC_LIBS ON)

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
# Its pkg-config file leaves these out.
target_link_libraries(PkgConfig::rocksdb INTERFACE snappy z bz2 lz4 zstd)
pkg_check_modules(cares REQUIRED IMPORTED_TARGET libcares)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

function(use_headers_only target)
  add_library(${target} INTERFACE IMPORTED)
  target_compile_definitions(${target} INTERFACE ${ARGN})
endfunction()
use_headers_only(fmt::fmt FMT_HEADER_ONLY)
use_headers_only(spdlog::spdlog SPDLOG_FMT_EXTERNAL FMT_HEADER_ONLY)
use_headers_only(tomlplusplus::tomlplusplus)
use_headers_only(TBB::tbb)
use_headers_only(mimalloc)
