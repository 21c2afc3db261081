# Catches memory errors, undefined behaviour or races. That gain was not measured. Off, since it slows the programs and
# takes a second build. Turn it on for tests, as `make test-asan` and `make test-races` do. journal/build-time.md
set(LARKSPUR_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports these falsely inside std::variant, std::string and std::vector once they are inlined.
  add_compile_options(-Wno-maybe-uninitialized -Wno-restrict -Wno-stringop-overflow -Wno-array-bounds)
  # This is meant for headers, and takes the files of a unity build for such.
  add_compile_options(-Wno-subobject-linkage)
else()
  # clang reports libstdc++ 12's own use of get_temporary_buffer, in every stable_sort.
  add_compile_options(-Wno-deprecated-declarations)
  # In a unity build clang takes one file's private type aliases for globals of the next. g++ checks shadowing for us.
  add_compile_options(-Wno-shadow)
endif()

if(LARKSPUR_SANITIZE)
  add_compile_options(-fsanitize=${LARKSPUR_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${LARKSPUR_SANITIZE})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  # Asio uses fences, which g++ warns that the thread sanitizer does not model.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  # Relocations and debug sections are half of each such program, and there are dozens. journal/build-time.md
  if(LARKSPUR_SANITIZE MATCHES address AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
    string(APPEND CMAKE_EXE_LINKER_FLAGS " -gz -no-pie")
  endif()
endif()

# Lets libFuzzer steer by coverage. Its first runs found two bugs, both in reading scenarios. Off, since it needs clang
# and is of use only to fuzz targets. Turn it on with `make fuzz`, after a change to what reads strangers' bytes.
# journal/fuzzing.md
option(LARKSPUR_FUZZ "Instrument everything for libFuzzer; needs clang" OFF)
if(LARKSPUR_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
