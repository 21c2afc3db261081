// Looks up in the pool the ids that a peer has named. One is made for each message or batch, and the pool
// must not change while it lasts.
//
// Short ids have no salt, so anybody with time can make many entries share one. Such a *group* is read once
// however often its ids are named, and the peer pays for that reading. It is not to blame, since an honest
// peer names those entries too.
#pragma once

#include <map>

#include "relay/links/context.hpp"
#include "relay/links/long_id.hpp"

namespace larkspur {

class Lookups {
 public:
  // `flow` is `kGiven` for what the peer asks for, and `kTaken` for what it says it holds.
  Lookups(const Context& context, PeerId peer, Flow flow)
      : context_(context),
        peer_(peer),
        flow_(flow),
        salt_(flow == Flow::kGiven ? context.links[peer].their_salt : context.links[peer].our_salt) {}

  // A hint for a loop that is about to look up the first of these, and then the rest.
  template <typename Iterator>
  void prefetch(Iterator first, Iterator end) const {
    constexpr std::ptrdiff_t kAhead = 6;
    if (end - first <= kAhead) return;
    context_.pool.prefetch_match(short_form(first[std::min(2 * kAhead, end - first - 1)]));
    context_.pool.prefetch_match_further(short_form(first[kAhead]));
  }

  // The oldest entry with this short id.
  std::optional<Position> find(ShortId id) {
    const auto match = oldest(id);
    return match ? std::optional(match->position) : std::nullopt;
  }

  std::optional<Position> find(wire::LongId id) {
    const auto match = oldest(wire::short_id(id));
    if (!match) return std::nullopt;
    if (long_id(match->id, salt_) == id) return match->position;
    if (match->count == 1) return std::nullopt;
    Group& group = groups_.try_emplace(wire::short_id(id), *match).first->second;
    if (group.members.empty()) {
      for (const Position position : context_.pool.find_all(wire::short_id(id)))
        group.members.emplace_back(long_id(entry_at(context_.pool, position).id, salt_), position);
      std::ranges::sort(group.members);
    }
    const auto found = std::ranges::lower_bound(group.members, id, {}, &Member::first);
    return found != group.members.end() && found->first == id ? std::optional(found->second) : std::nullopt;
  }

 private:
  using Member = std::pair<wire::LongId, Position>;
  struct Group {
    PoolMatch oldest;
    std::vector<Member> members;  // in order, once a long id has needed them
  };

  static ShortId short_form(ShortId id) { return id; }
  static ShortId short_form(wire::LongId id) { return wire::short_id(id); }

  std::optional<PoolMatch> oldest(ShortId id) {
    if (const auto group = groups_.find(id); group != groups_.end()) return group->second.oldest;
    const auto match = context_.pool.find(id);
    // The id's own bytes pay for a small group.
    if (!match || match->count <= tuning::kEntriesReadPerByte) return match;
    groups_.try_emplace(id, *match);
    context_.budgets.charge(peer_, flow_, match->count / tuning::kEntriesReadPerByte,
                            flow_ == Flow::kTaken ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
    return match;
  }

  const Context& context_;
  PeerId peer_;
  Flow flow_;
  std::uint64_t salt_;
  std::map<ShortId, Group> groups_;
};

}  // namespace larkspur
