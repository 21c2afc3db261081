#include "lab/adversary/search/searching_peer.hpp"

#include <boost/hana/functional/overload_linearly.hpp>
#include <numeric>

#include "larkspur/protocol/codec.hpp"

namespace larkspur::lab {
namespace {

using Trigger = AttackRule::Trigger;

// Between keep-alives, and between dials to a node that refuses or drops them.
constexpr Duration kUpkeepInterval = 1s;
constexpr Duration kBudgetSavedUp = 8s;
// What any action costs besides its bytes. It bounds how many there are.
constexpr std::size_t kActionBytes = 200;
constexpr std::size_t kMostWaitingFirings = 256;  // for a rule
constexpr std::size_t kMostQueued = 64;           // for a link

}  // namespace

SearchingPeer::SearchingPeer(Time now, AttackProgram program, std::size_t victims, OwnSupply supply)
    : program_(std::move(program)),
      forge_(program_.seed, std::move(supply)),
      rules_(program_.rules.size()),
      upkeep_at_(now) {
  for (std::size_t victim = 0; victim < victims; ++victim) {
    const std::size_t links = victim == 0 ? program_.links_to_first : program_.links_to_others;
    if (links == 0) break;
    std::vector<std::size_t>& own = slots_of_victim_.emplace_back();
    while (own.size() < links) {
      own.push_back(slots_.size());
      slots_.push_back({.victim = victim});
    }
  }
  for (std::size_t rule = 0; rule < rules_.size(); ++rule) {
    if (program_.rules[rule].trigger <= Trigger::kPeriod) schedule(now, {rule});
  }
}

void SearchingPeer::dial(Time now, Slot& slot) {
  if (!slot.dials) return;
  slot.dialled_at = now;
  dials_.push(slot.victim);
}

void SearchingPeer::send(Slot& slot, wire::Message message) {
  if (slot.output.size() >= kMostQueued) return;
  if (slot.peer && slot.output.empty()) ready_.push(*slot.peer);
  slot.output.push(std::move(message));
}

void SearchingPeer::reconnect(Time now, Slot& slot) {
  if (!slot.peer) return;
  drops_.push({*slot.peer, Drop::Why::kUnwanted});
  slot_of_peer_.reset(*std::exchange(slot.peer, std::nullopt));
  dial(now, slot);
}

void SearchingPeer::connected(Now now, PeerId peer, LinkInfo link) {
  slot_of_peer_.reset(peer);
  // The slot that was dialled last is the one whose dial has not failed.
  std::optional<std::size_t> chosen;
  for (const std::size_t index : slots_of_victim_.at(static_cast<std::size_t>(link.address))) {
    if (!slots_[index].peer && (!chosen || slots_[index].dialled_at > slots_[*chosen].dialled_at))
      chosen = index;
  }
  if (!chosen) return drops_.push({peer, Drop::Why::kUnwanted});
  slot_of_peer_[peer] = chosen;
  Slot& slot = slots_[*chosen];
  slot.peer = peer;
  Fifo<wire::Message> waited = std::exchange(slot.output, {});
  send(slot, wire::Hello{.listens = program_.claims_to_listen, .features = wire::kFeatures});
  if (program_.subscription) send(slot, *program_.subscription);
  while (auto message = waited.pop()) send(slot, std::move(*message));
  opened(now.time, *chosen);
}

void SearchingPeer::dialled_by(Now now, PeerId peer) {
  disconnected(now, peer);
  const auto index = static_cast<std::size_t>(
      std::ranges::find_if(slots_, [](const Slot& slot) { return !slot.peer; }) - slots_.begin());
  if (index == slots_.size()) {
    slots_.emplace_back();
    slots_of_victim_.push_back({index});
  }
  slots_[index] = {.victim = index, .peer = peer, .dials = false};
  slot_of_peer_.reset(peer) = index;
  opened(now.time, index);
}

void SearchingPeer::opened(Time now, std::size_t slot) {
  for (std::size_t rule = 0; rule < rules_.size(); ++rule) {
    if (program_.rules[rule].trigger == Trigger::kConnected) schedule(now, {rule, slot});
  }
}

void SearchingPeer::disconnected(Now /*now*/, PeerId peer) {
  if (!slot_of_peer_.covers(peer) || !slot_of_peer_[peer]) return;
  Slot& slot = slots_[*std::exchange(slot_of_peer_[peer], std::nullopt)];
  slot.peer.reset();
  slot.output = {};
}

void SearchingPeer::overhear(Time now, PeerId peer, const wire::Message& message) {
  const MessageForge::Cue cue = forge_.overhear(message);
  if (!slot_of_peer_.covers(peer) || !slot_of_peer_[peer]) return spread_news(now, cue);
  Slot& slot = slots_[*slot_of_peer_[peer]];
  const auto note = boost::hana::overload_linearly(
      [&](const wire::Hello& hello) { slot.their_salt = hello.salt; },
      [&](const wire::Bodies& bodies) {
        if (bodies.ends_a_request()) slot.requests.pop();
      },
      [&](const wire::Tally& tally) {
        slot.awaits_tally = false;
        slot.buckets = tally.buckets.size();
      },
      [&](const wire::Inventory& page) { slot.awaits_tally &= page.kind == wire::Inventory::Kind::kUnasked; },
      [](const auto&) {});
  std::visit(note, message);
  for (std::size_t index = 0; index < rules_.size(); ++index) {
    const AttackRule& rule = program_.rules[index];
    if (rule.trigger == Trigger::kAnyMessage || (rule.trigger == Trigger::kNewId && cue.news) ||
        (rule.trigger == Trigger::kMessage && rule.type == cue.type)) {
      if (affordable(now, index)) schedule(now, {index, slot_of_peer_[peer], cue});
    }
  }
}

void SearchingPeer::heard_elsewhere(Time now, std::span<const ShortId> ids) {
  spread_news(now, forge_.overhear(wire::Offer{{ids.begin(), ids.end()}}));
}

void SearchingPeer::spread_news(Time now, const MessageForge::Cue& cue) {
  if (!cue.news) return;
  for (std::size_t rule = 0; rule < rules_.size(); ++rule) {
    if (program_.rules[rule].trigger == Trigger::kNewId && affordable(now, rule))
      schedule(now, {rule, std::nullopt, cue});
  }
}

bool SearchingPeer::affordable(Time now, std::size_t rule) const {
  return !rules_[rule].budget.exceeds(now, kBudgetSavedUp);
}

void SearchingPeer::charge(Time now, std::size_t rule, std::size_t bytes) {
  rules_[rule].budget.spend(now, Duration((kActionBytes + bytes) * 1'000'000 / program_.bytes_per_second));
}

void SearchingPeer::schedule(Time now, Firing firing) {
  std::size_t& waiting = rules_[firing.rule].waiting;
  if (waiting == kMostWaitingFirings) return;
  ++waiting;
  const Time due = now + program_.rules[firing.rule].wait;
  firings_.set(due, std::move(firing));
}

std::vector<std::size_t> SearchingPeer::slots_for(AttackStep::Links links, const Firing& firing) const {
  using Links = AttackStep::Links;
  if (links == Links::kSame && firing.slot) return {*firing.slot};
  if (slots_.empty()) return {};
  std::span victims(slots_of_victim_);
  if (links == Links::kAllToSame || (links == Links::kNextToSame && firing.slot))
    victims = victims.subspan(firing.slot ? slots_[*firing.slot].victim : 0, 1);
  std::vector<std::size_t> chosen;
  for (const std::vector<std::size_t>& own : victims) {
    if (links >= Links::kAllToSame) {
      chosen.insert(chosen.end(), own.begin(), own.end());
    } else {
      chosen.push_back(own[links == Links::kSame ? 0 : rules_[firing.rule].turn % own.size()]);
    }
  }
  // The budget may run out before the last victim, so they take turns to be first.
  std::ranges::rotate(chosen,
                      chosen.begin() + static_cast<std::ptrdiff_t>(rules_[firing.rule].turn % chosen.size()));
  return chosen;
}

bool SearchingPeer::passes_for_honest(Slot& slot, const wire::Message& message) {
  using namespace wire;
  const auto check = boost::hana::overload_linearly(
      [&](const Request& request) {
        // Each request counts as one id more.
        const std::size_t size = request.ids.size() + 1;
        const bool fits =
            std::reduce(slot.requests.begin(), slot.requests.end(), size) <= tuning::kMostRequested * 3 / 4;
        if (fits) slot.requests.push(size);
        return fits;
      },
      [&](const GetTally&) { return !std::exchange(slot.awaits_tally, true); },
      [&](const Itemize& itemize) {
        const bool exists = itemize.buckets.size() <= slot.buckets;
        return exists && !std::exchange(slot.awaits_tally, true);
      },
      [](const Bodies& bodies) { return !bodies.ends_a_request(); },
      [](const Inventory& inventory) { return inventory.kind == Inventory::Kind::kUnasked; },
      []<typename M>(const M&) {
        return !boost::mp11::mp_contains<boost::mp11::mp_list<Hello, Tally, Introduce, Addresses>, M>::value;
      });
  return std::visit(check, message);
}

void SearchingPeer::fire(Now now, const Firing& firing) {
  for (const AttackStep& step : program_.rules[firing.rule].steps) {
    const auto type = step.action == AttackStep::Action::kReply ? reply_to(firing.cue.type) : step.type;
    if (!type) continue;
    std::optional<MessageForge::Chosen> chosen;
    for (const std::size_t slot : slots_for(step.links, firing)) {
      if (!affordable(now.time, firing.rule)) break;
      if (step.action == AttackStep::Action::kReconnect) {
        charge(now.time, firing.rule, 0);
        if (!program_.discreet) reconnect(now.time, slots_[slot]);
        continue;
      }
      // Every link gets the same transactions, so that what the step invents or signs meets itself.
      if (!chosen) chosen = forge_.choose(now, *type, step.contents, firing.cue);
      const wire::Message message =
          forge_.make(now, *type, step.contents, firing.cue, *chosen, slots_[slot].their_salt);
      for (std::size_t sent = 0; sent < step.times && affordable(now.time, firing.rule); ++sent) {
        charge(now.time, firing.rule, wire::encoded_size(message));
        if (!program_.discreet || passes_for_honest(slots_[slot], message)) send(slots_[slot], message);
      }
    }
  }
  ++rules_[firing.rule].turn;
}

void SearchingPeer::tick(Now now) {
  if (now.time >= upkeep_at_) {
    upkeep_at_ = now.time + kUpkeepInterval;
    for (Slot& slot : slots_) {
      if (slot.peer && slot.dials) send(slot, wire::KeepAlive{});
      if (!slot.peer && now.time - slot.dialled_at >= kUpkeepInterval) dial(now.time, slot);
    }
  }
  while (const auto firing = firings_.poll(now.time)) {
    --rules_[firing->rule].waiting;
    fire(now, *firing);
    if (program_.rules[firing->rule].trigger == Trigger::kPeriod) schedule(now.time, *firing);
  }
}

std::optional<wire::Message> SearchingPeer::poll_transmit(Now /*now*/, PeerId peer) {
  if (!slot_of_peer_.covers(peer) || !slot_of_peer_[peer]) return std::nullopt;
  return slots_[*slot_of_peer_[peer]].output.pop();
}

}  // namespace larkspur::lab
