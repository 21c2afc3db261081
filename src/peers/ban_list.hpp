// Addresses, machines or groups that are kept out for a while.
#pragma once

#include <map>

#include "larkspur/protocol/time.hpp"
#include "peers/network_group.hpp"

namespace larkspur {

// How long misbehaviour keeps a peer out. Off the internet, honest nodes are likelier to share its address.
inline Duration ban_for(const NetAddress& address) {
  return std::chrono::seconds(scope_of(address) == Scope::kGlobal ? 600 : 30);
}

class BanList {
 public:
  // One more ends the ban that would have ended soonest.
  static constexpr std::size_t kMostBans = 1024;

  void ban(const NetAddress& who, Time until) {
    until_[who] = until;
    if (until_.size() <= kMostBans) return;
    until_.erase(std::ranges::min_element(until_, {}, [](const auto& ban) { return ban.second; }));
  }

  bool has(Time now, const NetAddress& who) const {
    const auto ban = until_.find(who);
    return ban != until_.end() && now < ban->second;
  }

 private:
  std::map<NetAddress, Time> until_;
};

}  // namespace larkspur
