// The memory that the program may use: the machine's, or less under a container's, service's or shell's
// limit.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace larkspur {

// `groups` lists the program's control groups, which lie in `mounted`. Any parent may have the lowest limit.
inline std::size_t usable_memory(const std::filesystem::path& groups = "/proc/self/cgroup",
                                 const std::filesystem::path& mounted = "/sys/fs/cgroup") {
  auto bytes = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      bytes = std::min<std::size_t>(bytes, limit.rlim_cur);
  }
  std::ifstream lines(groups);
  for (std::string line; std::getline(lines, line);) {
    const bool is_first_version = line.find(":memory:") != std::string::npos;
    const std::size_t slash = line.find('/');
    if ((!is_first_version && !line.starts_with("0::")) || slash == std::string::npos) continue;
    for (std::filesystem::path group = line.substr(slash + 1);; group = group.parent_path()) {
      for (const auto& file : {mounted / group / "memory.max", mounted / group / "memory.high",
                               mounted / "memory" / group / "memory.limit_in_bytes"}) {
        if (std::size_t limit = 0; std::ifstream(file) >> limit) bytes = std::min(bytes, limit);
      }
      if (!group.has_relative_path()) break;
    }
  }
  return bytes;
}

}  // namespace larkspur
