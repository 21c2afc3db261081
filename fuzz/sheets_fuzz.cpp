// A shop's public node, among peers that say anything about sheets and hold the keys of both makers.
#include "fuzz/input.hpp"
#include "relay/pledges/sheets.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::fuzz {
namespace {

using testing::TestLink;
using Pace = wire::WantSheets::Pace;
constexpr std::size_t kSales = 6;

const RawTx& sale(std::size_t index) {
  static const std::vector<RawTx> kAll = testing::spends(1, 0, kSales);
  return kAll[index];
}

// The plainest reading of every genuine sheet that was ever sent, under any roster.
class AllSheets {
 public:
  void add(const wire::Sheet& sheet) { sheets_.push_back(sheet); }

  std::set<Fingerprint> pledged() const {
    Found found;
    for (std::size_t before = SIZE_MAX;
         std::exchange(before, found.counted.size()) != found.counted.size();) {
      for (const wire::Sheet& sheet : sheets_) read(sheet, found);
    }
    return found.pledged;
  }

 private:
  struct Found {
    // By roster, maker, number and place.
    std::map<std::tuple<wire::RosterTag, int, std::uint64_t, std::size_t>, std::set<Fingerprint>> places;
    std::set<std::tuple<wire::RosterTag, int, std::uint64_t, std::size_t, Fingerprint>> counted;
    std::map<std::pair<wire::RosterTag, Fingerprint>, std::set<int>> signers;
    std::set<Fingerprint> pledged;
  };

  static void read(const wire::Sheet& sheet, Found& found) {
    const auto [roster, maker, number] = sheet.name;
    const auto count = [&](std::size_t place, Fingerprint id) {
      found.counted.emplace(roster, maker, number, place, id);
      found.places[{roster, maker, number, place}].insert(id);
      found.signers[{roster, id}].insert(maker);
      if (found.signers[{roster, id}].size() == 2) found.pledged.insert(id);
    };
    for (std::size_t place = 0; const Fingerprint id : sheet.contents->outright) count(place++, id);
    for (std::size_t place = wire::Sheet::kFirstFollower; const auto& each : sheet.contents->followers) {
      if (std::ranges::any_of(found.places[{roster, maker, number - each.sheets_back, each.place}],
                              [&](Fingerprint leader) { return found.pledged.contains(leader); }))
        count(place, each.id);
      ++place;
    }
  }

  std::vector<wire::Sheet> sheets_;
};

class Stage {
 public:
  explicit Stage(Input& input) : input_(input) {
    node_.relay->want_pledges(true);
    node_.relay->ledger_current_until(kNever);
    change_roster();
    for (std::size_t index = 0; index < peers_.size(); ++index) connect(index);
  }

  void step() {
    const std::size_t index = input_.below(peers_.size());
    TestLink& peer = *peers_[index];
    const std::size_t deed = input_.below(32);
    if (!peer.open || deed == 0) return connect(index);
    if (deed == 1) return change_roster();
    if (deed == 2) return network_.say(peer, wire::WantSheets{tag(), static_cast<Pace>(input_.below(3))});
    if (deed < 5) return network_.say(peer, wire::GetSheet{name()});
    if (deed < 8) return network_.run(std::chrono::milliseconds(4 * input_.below(128)));
    const wire::SheetName named = name();
    if (deed < 30)
      network_.say(
          peer, wire::SheetOffer{named.roster, {{named.maker, named.number, input_.number<std::uint8_t>()}}});
    if (deed >= 10) network_.say(peer, sheet(named));
  }

  void judge() {
    network_.run(1s);
    const std::set<Fingerprint> truly = all_.pledged();
    for (std::size_t index = 0; index < kSales; ++index) {
      require(node_.relay->pledged_since(sale(index).id()) == kNever ||
                  truly.contains(sale(index).id().fingerprint()),
              "a payment is pledged only if a signature of each maker counts");
    }
    for (const TestLink* peer : peers_) {
      for (const wire::Sheet& sheet : peer->out.all<wire::Sheet>())
        require(signatures_.contains(sheet.contents->signature), "only genuine sheets are passed on");
    }
  }

 private:
  void connect(std::size_t index) {
    if (peers_[index] != nullptr) network_.hang_up(*peers_[index]);
    peers_[index] = &network_.script(node_, index < 3 ? Direction::kOutbound : Direction::kInbound, 0, true,
                                     wire::kSheets);
    network_.say(*peers_[index], wire::WantSheets{sheets_.tag(), Pace::kPrompt});
  }
  void change_roster() {
    node_.ledger.head.makers = Roster{input_.below(3), {keys_[0].key(), keys_[1].key()}};
    sheets_.set_roster(node_.ledger.head.makers);
    network_.settle(node_, {});
  }
  wire::RosterTag tag() { return input_.below(32) == 1 ? input_.number<wire::RosterTag>() : sheets_.tag(); }
  wire::SheetName name() {
    const std::size_t odd = input_.below(64);
    number_ += odd == 1 ? 100 : input_.below(2);
    return {tag(), odd == 2 ? input_.number<std::uint8_t>() : static_cast<std::uint8_t>(input_.below(2)),
            odd == 3 ? input_.number<std::uint64_t>() : number_ - input_.below(3)};
  }
  wire::Sheet sheet(wire::SheetName named) {
    const auto contents = std::make_shared<wire::Sheet::Contents>();
    const auto any_id = [&] { return sale(input_.below(kSales)).id().fingerprint(); };
    if (input_.below(4) == 0) contents->outright.push_back(any_id());
    for (std::size_t count = input_.below(4); count > 0; --count) {
      const std::size_t place = input_.below(4);
      contents->followers.push_back(
          {any_id(), static_cast<std::uint8_t>(input_.below(3)),
           static_cast<std::uint16_t>(place / 2 * wire::Sheet::kFirstFollower + place % 2)});
    }
    if (named.roster != sheets_.tag() || named.maker > 1 || input_.below(32) == 1) return {named, contents};
    const MakerKeys& keys = keys_[sheets_.index_of(keys_[0].key()) == named.maker ? 0 : 1];
    wire::Sheet genuine = sheets_.sign(keys, named.number, contents);
    all_.add(genuine);
    signatures_.insert(contents->signature);
    return genuine;
  }

  Input& input_;
  const std::array<MakerKeys, 2> keys_{MakerKeys(testing::seed_of(1)), MakerKeys(testing::seed_of(2))};
  testing::TestNetwork network_;
  testing::TestNode& node_ = network_.add(testing::chained());
  Sheets sheets_{larkspur_chain().traits().network};
  std::array<TestLink*, 4> peers_{};
  std::uint64_t number_ = 2;
  AllSheets all_;
  std::set<wire::Signature> signatures_;
};

}  // namespace

void run(Input input) {
  Stage stage(input);
  while (!input.empty()) stage.step();
  stage.judge();
}

}  // namespace larkspur::fuzz
