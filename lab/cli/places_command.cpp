// A trial: what callers learn from one node's table of quiet places, and whom they can evict from it.
// It opens no socket. The callers see only which of their own links are closed.
#include <fmt/format.h>

#include <map>
#include <set>

#include "lab/cli/commands.hpp"
#include "peers/quiet_places.hpp"

namespace larkspur::lab {
namespace {

struct PlacesTrial {
  static constexpr unsigned kProbed = 48;  // groups in which the spies have addresses
  struct Caller {
    unsigned group, machine;
    bool spy;
  };

  explicit PlacesTrial(unsigned seed)
      : places(256, Random(RandomSeed{static_cast<std::uint8_t>(seed), 1})),
        dice(RandomSeed{static_cast<std::uint8_t>(seed), 2}) {}

  // An honest sender that is evicted dials again at once.
  void dial(Caller caller) {
    now += std::chrono::milliseconds(10);
    const auto peer = static_cast<PeerId>(dials++);
    const auto byte = [](unsigned value) { return static_cast<std::uint8_t>(value); };
    const NetAddress from = NetAddress::v4(
        {byte(20 + caller.group / 256), byte(caller.group), byte(caller.machine / 256), byte(caller.machine)}, 1);
    std::vector<Caller> again;
    close(places.review(now), again);
    close(places.admit(now, peer, from).evicted, again);
    open[peer] = caller;
    for (const Caller sender : again) dial(sender);
  }

  // Groups are cut down to equal totals, give or take one. So a group in which the spies lost a link, and
  // keep two fewer than in another, has somebody else's place in it.
  void close(const std::vector<PeerId>& evicted, std::vector<Caller>& again) {
    if (evicted.empty()) return;
    std::set<unsigned> cut;
    for (const PeerId peer : evicted) {
      const Caller caller = open.extract(peer).mapped();
      if (caller.spy) cut.insert(caller.group);
      if (!caller.spy) again.push_back(caller), ++evictions[caller.group];
    }
    std::vector<unsigned> kept(kProbed);
    for (const auto& [peer, caller] : open) {
      if (caller.spy && caller.group < kProbed) ++kept[caller.group];
    }
    for (const unsigned group : cut) {
      if (group < kProbed && kept[group] + 2 <= std::ranges::max(kept)) guessed.insert(group);
    }
  }

  void spy_dials(unsigned group) { dial({group, ++machines, true}); }
  void seat_senders() {
    while (senders.size() < 4) senders.insert(static_cast<unsigned>(dice.below(kProbed)));
    while (senders.size() < 14) senders.insert(2000 + static_cast<unsigned>(dice.below(1000)));
    for (const unsigned group : senders) dial({group, 0, false});
    now += std::chrono::hours(1);
  }

  QuietPlaces places;
  Random dice;
  Time now{};
  unsigned dials = 0, machines = 0;
  std::map<PeerId, Caller> open;
  std::set<unsigned> senders, guessed;
  std::map<unsigned, unsigned> evictions;
};

void try_places(bool spies_first, unsigned groups, unsigned dials) {
  unsigned found = 0, wrong = 0, evicted = 0, near = 0, times = 0;
  for (unsigned seed = 1; seed <= 200; ++seed) {
    PlacesTrial trial(seed);
    for (unsigned each = 0; spies_first && each < 64; ++each) trial.spy_dials(1999);
    trial.seat_senders();
    for (unsigned each = 0; each < dials; ++each) trial.spy_dials(each % groups);
    for (const unsigned group : trial.guessed) ++(trial.senders.contains(group) ? found : wrong);
    for (const auto& [group, count] : trial.evictions) ++evicted, times += count, near += group < groups;
  }
  fmt::print("spies first {}, {} groups, {} dials: found {} of 800, wrong {} of 8800; evicted {} of 2800 ({} of "
             "the 800), {} times\n", spies_first, groups, dials, found, wrong, evicted, near, times);
}

}  // namespace

void add_places_command(CLI::App& app) {
  app.add_subcommand("places", "Probe a table of quiet places, in memory")->callback([] {
    for (const bool spies_first : {false, true}) {
      for (const unsigned dials : {300U, 1000U, 3000U}) try_places(spies_first, PlacesTrial::kProbed, dials);
      for (const unsigned groups : {128U, 256U, 1000U}) try_places(spies_first, groups, 3000);
    }
  });
}

}  // namespace larkspur::lab
