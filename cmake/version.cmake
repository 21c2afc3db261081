# cmake -DSOURCE=FOLDER -DRELEASE=0.2.0 -DOUTPUT=FILE -P version.cmake
#
# Writes the definitions of src/program/version.hpp. Every build runs it, and it leaves a file that is already right
# alone. So a new commit costs one small compilation, and the links.

# `git archive` and scripts/build-deb put the commit into this file, for source that has no .git.
file(STRINGS ${SOURCE}/cmake/commit.txt commit REGEX "^[0-9a-f]+(-dirty)?$")
# Without a .git of its own, git would name the commit of whatever repository the source was unpacked in.
if(EXISTS ${SOURCE}/.git)
  execute_process(COMMAND git describe --always --dirty --abbrev=8 --exclude=*
    WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(commit STREQUAL "")
  set(commit unknown)
endif()

file(CONFIGURE OUTPUT ${OUTPUT} @ONLY CONTENT [[
#include "program/version.hpp"

std::string_view larkspur::release() { return "@RELEASE@"; }
std::string_view larkspur::commit() { return "@commit@"; }
]])
