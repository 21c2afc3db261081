// A model of a network whose public nodes share a few network groups. Every dial ends at once.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "peers/outbound_selector.hpp"
#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

class FewGroups {
 public:
  FewGroups(unsigned groups, std::uint64_t seed) : groups_(groups), dice_(Random({1}).about({}, seed)) {}

  // It knows only the node by which it joins.
  void join() {
    const NetAddress address = in_group(dice_.below(groups_), ++machines_);
    start(address, nodes_.empty() ? address : any(), std::nullopt);
  }

  void do_harm() {
    const NetAddress victim = any();
    const NetAddress seed = nodes_.at(victim).seed;
    const SavedBook book = nodes_.at(victim).selector->save();
    const auto harm = dice_.below(4);
    if (harm == 0) return cut_for(2min);
    nodes_.erase(victim);
    run(20s);
    if (harm == 1) start(victim, seed, book);
    if (harm == 2) start(victim, any(), std::nullopt);
    if (harm == 3) join();
  }

  void run(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 250ms) {
      for (auto& [address, node] : nodes_) {
        for (const auto& [ticket, peer] : Links(node.links)) {
          if (reaches(address, peer)) continue;
          node.links.erase(ticket);
          node.selector->lost(now_, ticket, false);
        }
        while (const auto dial = node.selector->poll_dial(now_)) carry_out(address, *dial);
      }
    }
  }

  bool is_whole() const {
    std::set reached{nodes_.begin()->first};
    for (std::size_t before = 0; before < reached.size();) {
      before = reached.size();
      for (const auto& [address, node] : nodes_) {
        for (const auto& [ticket, peer] : node.links) {
          if (reached.contains(address) || reached.contains(peer)) reached.insert({address, peer});
        }
      }
    }
    return reached.size() == nodes_.size();
  }

 private:
  using Links = std::map<DialTicket, NetAddress>;
  struct Node {
    NetAddress seed;
    std::unique_ptr<OutboundSelector> selector;
    Links links;
  };

  NetAddress any() { return std::next(nodes_.begin(), static_cast<int>(dice_.below(nodes_.size())))->first; }

  bool reaches(const NetAddress& from, const NetAddress& to) const {
    return nodes_.contains(to) && cut_off_.contains(from) == cut_off_.contains(to);
  }

  void start(const NetAddress& address, const NetAddress& seed, const std::optional<SavedBook>& book) {
    const OutboundSelector::Options options{.slots = 6, .seeds = 1, .listens = true};
    nodes_[address] = {seed, std::make_unique<OutboundSelector>(now_, options, book, dice_), {}};
  }

  void cut_for(Duration duration) {
    while (2 * cut_off_.size() < nodes_.size()) cut_off_.insert(any());
    run(duration);
    cut_off_.clear();
  }

  void carry_out(const NetAddress& from, const Dial& dial) {
    using enum wire::Addresses::Kind;
    Node& node = nodes_.at(from);
    const NetAddress to = dial.seed ? node.seed : dial.address;
    if (to == from) return node.selector->failed(now_, dial.ticket, DialFailure::kLasting);
    if (!reaches(from, to)) return node.selector->failed(now_, dial.ticket, DialFailure::kAbsent);
    OutboundSelector& callee = *nodes_.at(to).selector;
    const std::size_t wanted = node.selector->reached(now_, dial.ticket, to).wanted;
    const wire::Addresses answer{dial.visit ? kGoodbye : kWelcome, callee.book().sample(wanted, from, dice_)};
    callee.hear_caller(now_, from, from);
    const OutboundSelector::Outcome outcome = node.selector->answered(now_, dial.ticket, answer);
    if (outcome.displaced) node.links.erase(*outcome.displaced);
    if (outcome.linked) node.links[dial.ticket] = to;
  }

  unsigned groups_;
  Random dice_;
  Time now_;
  std::uint8_t machines_ = 0;
  std::map<NetAddress, Node> nodes_;
  std::set<NetAddress> cut_off_;
};

bool stays_whole(unsigned groups, std::uint64_t seed) {
  FewGroups network(groups, seed);
  for (std::uint64_t node = 0; node < 4 + (seed % 5 * 4); ++node) {
    network.join();
    network.run(2s);
  }
  network.run(2min);
  for (int fault = 0; fault < 20 && network.is_whole(); ++fault) {
    network.do_harm();
    network.run(15s);
    if (!network.is_whole()) return false;
    network.run(1min);
  }
  return network.is_whole();
}

TEST(AmongFewGroups, TheNetworkStaysWholeWhileNodesLeaveRestartAreWipedOrAreCutOff) {
  for (const unsigned groups : {1U, 2U}) {
    std::vector<std::uint64_t> split;
    for (std::uint64_t seed = 0; seed < 15; ++seed) {
      if (!stays_whole(groups, seed)) split.push_back(seed);
    }
    EXPECT_EQ(split.size(), 0) << groups << " groups, seeds " << testing::PrintToString(split);
  }
}

}  // namespace
}  // namespace larkspur
