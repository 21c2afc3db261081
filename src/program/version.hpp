// Which program this is. cmake/version.cmake writes the one small file that defines these.
#pragma once

#include <string>
#include <string_view>

namespace larkspur {

// Such as "0.2.0".
std::string_view release();
// The first digits of the commit, with "-dirty" if tracked files differed from it. It is "unknown" if the
// source was neither a clone nor made by `git archive`.
std::string_view commit();

// Such as "0.2.0 (185ce3b3)".
inline std::string release_and_commit() {
  return std::string(release()) + " (" + std::string(commit()) + ")";
}

}  // namespace larkspur
