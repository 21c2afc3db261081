// Which of the kernel's congestion controls a peer link uses. journal/lossy-links.md
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <string_view>

namespace larkspur {

inline constexpr std::size_t kLongestCongestionName = 15;

// Linux's defaults take every lost packet for congestion, and so crawl on a lossy home link. BBR does not.
// The kernel may lack it, or keep it from an unprivileged process, and then the socket stays as it is. So
// does one for which the operator has chosen anything else.
inline void prefer_bbr(int socket) {
  std::array<char, kLongestCongestionName + 1> name{};
  socklen_t size = kLongestCongestionName;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  const std::string_view in_use = name.data();
  const std::string_view bbr = "bbr";
  if (in_use == "cubic" || in_use == "reno")
    ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, bbr.data(), static_cast<socklen_t>(bbr.size()));
}

}  // namespace larkspur
