// Logs links as they come and go, at a rate that no peer can raise. No log line ever names a transaction.
//
// An address that we dial is logged when its state changes, not at every retry. Inbound links, which
// strangers control, and discovery's visits and failed dials, show only at debug level. Each of the two kinds
// gets 30 lines a minute.
//
// Logs and metrics are often shown to others. So the node's own quiet links are in neither: even the time at
// which one ends would tell where it went.
#pragma once

#include "link/peer_links.hpp"
#include "node/service/logging.hpp"

namespace larkspur {

class LinkLog {
 public:
  void opened(const LinkStatus& link);
  void closed(const LinkStatus& link, CloseReason why);

  // How many links and dials have ended for each kind of reason, logged or not.
  const std::map<std::string_view, std::uint64_t>& endings() const { return endings_; }

 private:
  struct Quota {
    Time since = kLongAgo;
    unsigned lines = 0;  // wanted since then
  };

  void write(const LinkStatus& link, spdlog::level::level_enum level, std::string_view what,
             std::optional<CloseReason> why = std::nullopt);

  std::map<std::string_view, std::uint64_t> endings_{
      {"hung-up", 0}, {"incompatible", 0}, {"misbehaved", 0}, {"proxy", 0},
      {"silent", 0},  {"unneeded", 0},     {"unreachable", 0}};
  Quota outbound_;
  Quota inbound_;
  std::map<AddressKey, CloseReason> last_failure_;  // of outbound addresses, which the operator chose
};

}  // namespace larkspur
