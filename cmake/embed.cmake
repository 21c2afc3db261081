# Builds text files into TARGET. The file `a/world.toml` becomes a string literal, got by
# `#include "world_toml.inc"`. A change to the file is picked up by the next build.
#
# An .html file is first made self-contained: each `<link rel="stylesheet" href="FILE">` and
# `<script src="FILE"></script>` is replaced by what FILE holds. FILE is absolute, or relative to the page.
function(larkspur_embed target)
  foreach(file IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH file)
    cmake_path(GET file PARENT_PATH folder)
    cmake_path(GET file FILENAME name)
    read_watched(${file} text)
    if(name MATCHES "\\.html$")
      inline_files(text ${folder} "<link rel=\"stylesheet\" href=\"([^\"]+)\">" style)
      inline_files(text ${folder} "<script src=\"([^\"]+)\"></script>" script)
    endif()
    string(MAKE_C_IDENTIFIER ${name} name)
    file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
  endforeach()
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
endfunction()

function(read_watched file out)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} content)
  set(${out} "${content}" PARENT_SCOPE)
endfunction()

# In the variable PAGE, replaces each tag that matches PATTERN by an ELEMENT holding the file that it names.
function(inline_files page folder pattern element)
  set(html "${${page}}")
  string(REGEX MATCHALL "${pattern}" tags "${html}")
  foreach(tag IN LISTS tags)
    string(REGEX REPLACE "${pattern}" "\\1" file "${tag}")
    cmake_path(ABSOLUTE_PATH file BASE_DIRECTORY ${folder} NORMALIZE)
    read_watched(${file} content)
    string(REPLACE "${tag}" "<${element}>\n${content}</${element}>" html "${html}")
  endforeach()
  set(${page} "${html}" PARENT_SCOPE)
endfunction()
