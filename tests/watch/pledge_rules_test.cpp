// An exhaustive search of the makers' rules in small worlds, and of each rule weakened in turn.
//
// The cheat owns the network and picks who makes each block. So any payment or signature is anywhere at once,
// or never, and each maker's ledger may be as old as the cheat likes. A block's time is its height: one step
// is the longest gap that the promise allows. Marks are on disk before anything leaves, so a crash is only a
// delay.
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <string>
#include <vector>

namespace larkspur::testing::rules {
namespace {

using Bits = std::uint8_t;  // a set of payments, or of makers
constexpr int kPayments = 5;
constexpr int kMakers = 2;
constexpr int kRosters = 3;
constexpr int kHeights = 6;

struct Payment {
  int payer = 0;
  int nonce = 0;
  int cost = 1;
  int expiry = 9;
  Bits shown_to = 0b11;  // of the makers
};
struct World {
  std::vector<Payment> payments;
  int balance = 9;
  int block_size = 9;
  int heights = 3;
  std::vector<Bits> rosters{0b11};  // any block may move on to the next
  int forks = 0;                    // then only a rival's confirmation is wrong, and nothing is ever final
  int income = 0;                   // that the second block may bring the first payer
  bool builds_unpledged = true;
};
enum class Flaw : std::uint8_t {
  kNone,
  kOneSignatureIsEnough,
  kBuildingMarksNothing,
  kFollowersCountAtOnce,
  kNoFundsCheck,
  kNoMargin,
  kNoLimit,
  kAnyPledgeMayGiveUpRoom,
  kGivingUpRoomKeepsThePledge,
  kConfirmationEndsAMark,
  kAnyBlocksTimeEndsAMark,
  kRosterIsNotSigned,
  kNewcomerBuildsAtOnce,
  kLeaverMayFork,
};

struct Ledger {
  Bits confirmed = 0;
  Bits builders = 0;
  std::uint8_t roster = 0;
  std::uint8_t height = 0;
  bool has_income = false;
};
struct Maker {
  Bits marked = 0;
  Bits pledged = 0;
  Bits roomless = 0;  // only with a flaw
  Ledger ledger;
  bool on_dropped_block = false;
  Bits draft = 0;
  std::uint8_t draft_height = 0;  // 0 if it has none
  bool draft_is_complete = false;
  // For each payment, up to two signatures. Each is the earlier payments that it rests on, and the top bit.
  std::array<std::array<std::array<Bits, 2>, kPayments>, kRosters> signatures{};
};
struct State {
  std::array<Maker, kMakers> makers;
  std::array<Ledger, kHeights> chain;
  std::uint8_t height = 0;
  std::uint8_t forks = 0;
  Bits gone = 0;  // makers that have left for good
};
static_assert(std::has_unique_object_representations_v<State>);
constexpr Bits kSigned = 0x80;

constexpr Bits bit(int index) { return static_cast<Bits>(1U << index); }

class Search {
 public:
  Search(World world, Flaw flaw) : world_(std::move(world)), flaw_(flaw) {}

  bool finds_unpaid_sale() {
    State first;
    first.chain[0].builders = world_.rosters[0];
    for (Maker& maker : first.makers) maker.ledger = first.chain[0];
    for (reach(first); !open_.empty();) {
      const State state = open_.back();
      open_.pop_back();
      if (has_unpaid_sale(state)) return true;
      for (int maker = 0; maker < kMakers; ++maker) {
        hear(state, maker);
        for (int payment = 0; payment < std::ssize(world_.payments); ++payment) sign(state, maker, payment);
        give_up_room(state, maker);
        draft(state, maker);
        publish(state, maker);
      }
    }
    return false;
  }
  std::size_t states() const { return seen_.size(); }
  std::size_t states_with_a_pledge() const { return with_a_pledge_; }

 private:
  Bits where(const auto& holds) const {
    Bits found = 0;
    for (int index = 0; index < std::ssize(world_.payments); ++index)
      found |= holds(index, world_.payments[index]) ? bit(index) : 0;
    return found;
  }
  Bits spends(int payer, int nonce) const {
    return where([&](int, const Payment& each) { return each.payer == payer && each.nonce == nonce; });
  }
  // Those that share a nonce with one of these, and are not among them.
  Bits rivals(Bits some) const {
    return where([&](int, const Payment& each) { return (spends(each.payer, each.nonce) & some) != 0; }) &
           ~some;
  }
  Bits expired(int time) const {
    return where([&](int, const Payment& each) { return each.expiry <= time; });
  }
  // Those of these that a block on this ledger could confirm together.
  Bits confirmable(const Ledger& ledger, Bits some, bool checks_funds = true) const {
    Bits taken = 0;
    std::array<int, kPayments> left{};
    left.fill(world_.balance);
    left[0] += ledger.has_income ? world_.income : 0;
    some &= ~(expired(ledger.height) | rivals(ledger.confirmed) | ledger.confirmed);
    for (int index = 0; index < std::ssize(world_.payments); ++index)
      left.at(world_.payments[index].payer) -=
          (ledger.confirmed & bit(index)) != 0 ? world_.payments[index].cost : 0;
    for (int index = 0; index < std::ssize(world_.payments); ++index) {  // they are listed by nonce
      const auto [payer, nonce, cost, expiry, shown_to] = world_.payments[index];
      const bool is_next = (taken & spends(payer, nonce)) == 0 &&
                           (nonce == 0 || ((taken | ledger.confirmed) & spends(payer, nonce - 1)) != 0);
      if ((some & bit(index)) == 0 || !is_next || (checks_funds && cost > left.at(payer))) continue;
      left.at(payer) -= cost;
      taken |= bit(index);
    }
    return taken;
  }
  Bits unsettled_pledges(const Maker& maker) const {
    const Ledger& ledger = maker.ledger;
    return maker.pledged & ~(ledger.confirmed | rivals(ledger.confirmed) | expired(ledger.height));
  }

  bool counts(Bits signature, Bits pledged) const {
    return signature != 0 && (flaw_ == Flaw::kFollowersCountAtOnce || (signature & ~pledged) == kSigned);
  }
  Bits pledged_under(const State& state, int roster) const {
    Bits pledged = 0;
    for (int payment = 0; payment < std::ssize(world_.payments); ++payment) {
      Bits signers = 0;
      for (int maker = 0; maker < kMakers; ++maker) {
        for (int signed_under = 0; signed_under < kRosters; ++signed_under) {
          if (signed_under != roster && flaw_ != Flaw::kRosterIsNotSigned) continue;
          for (const Bits signature : state.makers.at(maker).signatures.at(signed_under).at(payment))
            signers |= counts(signature, pledged) ? bit(maker) : 0;
        }
      }
      const Bits all = world_.rosters[roster];
      if (flaw_ == Flaw::kOneSignatureIsEnough ? signers != 0 : (signers & all) == all)
        pledged |= bit(payment);
    }
    return pledged;
  }
  bool has_unpaid_sale(const State& state) {
    Bits pledged = 0;
    for (int roster = 0; roster < std::ssize(world_.rosters); ++roster)
      pledged |= pledged_under(state, roster);
    with_a_pledge_ += pledged != 0 ? 1 : 0;
    const Bits confirmed = state.chain.at(state.height).confirmed;
    return (pledged & (rivals(confirmed) | (world_.forks == 0 ? expired(state.height) & ~confirmed : 0))) !=
           0;
  }

  void hear(State state, int index) {
    Maker& maker = state.makers.at(index);
    const int height = std::exchange(maker.on_dropped_block, false) ? state.height : maker.ledger.height + 1;
    if (height > state.height) return;
    maker.ledger = state.chain.at(height);
    Bits ended = world_.forks == 0 || flaw_ == Flaw::kAnyBlocksTimeEndsAMark ? expired(height) : 0;
    if (flaw_ == Flaw::kConfirmationEndsAMark) ended |= maker.ledger.confirmed;
    maker.marked &= ~ended;
    maker.pledged &= ~ended;
    reach(state);
  }

  void sign(State state, int index, int payment) {
    Maker& maker = state.makers.at(index);
    const Ledger& ledger = maker.ledger;
    const auto [payer, nonce, cost, expiry, shown_to] = world_.payments[payment];
    const Bits earlier = unsettled_pledges(maker) & where([&](int, const Payment& each) {
                           return each.payer == payer && each.nonce < nonce;
                         });
    const Bits taking_room = (unsettled_pledges(maker) & ~maker.roomless) | bit(payment);
    if ((world_.rosters[ledger.roster] & shown_to & bit(index)) == 0 ||
        (maker.marked & rivals(bit(payment))) != 0 ||
        expiry < ledger.height + (flaw_ == Flaw::kNoMargin ? 1 : 2) ||
        (std::popcount(taking_room) > world_.block_size && flaw_ != Flaw::kNoLimit) ||
        (confirmable(ledger, earlier | bit(payment), flaw_ != Flaw::kNoFundsCheck) & bit(payment)) == 0)
      return;
    maker.marked |= bit(payment);
    maker.pledged |= bit(payment);
    maker.roomless &= ~bit(payment);
    auto& [first, latest] = maker.signatures.at(ledger.roster).at(payment);
    (first == 0 || first == (kSigned | earlier) ? first : latest) = kSigned | earlier;
    reach(state);
  }

  void give_up_room(State state, int index) {
    Maker& maker = state.makers.at(index);
    Bits idle = unsettled_pledges(maker);
    if (flaw_ != Flaw::kAnyPledgeMayGiveUpRoom)
      idle &= ~confirmable(maker.ledger, idle, flaw_ != Flaw::kNoFundsCheck);
    if (flaw_ == Flaw::kGivingUpRoomKeepsThePledge) {
      maker.roomless |= idle;
    } else {
      maker.pledged &= ~idle;
    }
    reach(state);
  }

  // The pledges, or as many as fit, and anything else that has no marked rival.
  void draft(const State& state, int index) {
    const Maker& maker = state.makers.at(index);
    if (maker.on_dropped_block || maker.ledger.height != state.height || state.height == world_.heights ||
        (maker.ledger.builders & bit(index)) == 0)
      return;
    const Bits due = confirmable(maker.ledger, maker.pledged);
    const Bits barred = (world_.builds_unpledged ? rivals(maker.marked) : ~due) |
                        where([&](int, const Payment& each) { return (each.shown_to & bit(index)) == 0; });
    const bool complete = std::popcount(due) <= world_.block_size;
    for (Bits block = 0; block < bit(static_cast<int>(world_.payments.size())); ++block) {
      const int size = std::popcount(block);
      const bool keeps_pledges =
          complete ? (due & ~block) == 0 : (block & ~due) == 0 && size == world_.block_size;
      if (!keeps_pledges || size > world_.block_size || (block & barred) != 0 ||
          confirmable(maker.ledger, block) != block)
        continue;
      State next = state;
      Maker& drafter = next.makers.at(index);
      drafter.marked |= flaw_ == Flaw::kBuildingMarksNothing ? 0 : block;
      drafter.draft = block;
      drafter.draft_height = state.height + 1;
      drafter.draft_is_complete = complete;
      reach(next);
    }
  }

  void publish(const State& state, int index) {
    const Maker& maker = state.makers.at(index);
    if (maker.draft_height == 0 || (state.gone & bit(index)) != 0) return;
    Ledger block = state.chain.at(maker.draft_height - 1);
    const Bits before = world_.rosters[block.roster];
    block.confirmed |= maker.draft;
    block.height = maker.draft_height;
    if (maker.draft_is_complete) block.builders = before;  // its maker had heard of the newcomers
    const int last_roster = std::min<int>(block.roster + 1, static_cast<int>(world_.rosters.size()) - 1);
    for (int roster = block.roster; roster <= last_roster; ++roster) {
      Ledger made = block;
      made.roster = static_cast<std::uint8_t>(roster);
      const Bits after = world_.rosters[roster];
      made.builders = flaw_ == Flaw::kNewcomerBuildsAtOnce ? after : block.builders & after;
      const Bits leavers = world_.forks > 0 && flaw_ != Flaw::kLeaverMayFork ? before & ~after : 0;
      extend(state, index, made, leavers);
      made.has_income = true;
      if (world_.income > 0 && made.height == 2) extend(state, index, made, leavers);
    }
  }

  void extend(State state, int builder, const Ledger& block, Bits leavers) {
    state.forks += block.height <= state.height ? 1 : 0;
    state.height = block.height;
    std::fill(state.chain.begin() + block.height, state.chain.end(), Ledger{});
    state.chain.at(block.height) = block;
    state.gone |= leavers;
    for (int index = 0; index < kMakers; ++index) {
      Maker& maker = state.makers.at(index);
      maker.on_dropped_block |= maker.ledger.height >= block.height;
      if (index != builder && maker.draft_height <= block.height && state.forks < world_.forks) continue;
      maker.draft = maker.draft_height = 0;
      maker.draft_is_complete = false;
    }
    reach(state);
  }

  void reach(const State& state) {
    if (seen_.emplace(reinterpret_cast<const char*>(&state), sizeof state).second) open_.push_back(state);
  }

  World world_;
  Flaw flaw_;
  boost::unordered_flat_set<std::string> seen_;
  std::vector<State> open_;
  std::size_t with_a_pledge_ = 0;
};

// {payer, nonce, cost, expiry, shown to}
std::vector<World> worlds() {
  return {
      {.payments = {{0, 0, 1, 3}, {0, 0, 1, 3}, {0, 1, 1, 2}, {0, 1, 2, 3}}, .balance = 2},
      {.payments = {{0, 0}, {0, 0, 2}, {0, 1}, {0, 1, 2}, {0, 2, 1, 2}}, .balance = 4, .heights = 2},
      {.payments = {{0, 0, 1, 2}, {1, 0, 1, 3}, {2, 0, 1, 3}}, .block_size = 1},
      {.payments = {{0, 0, 1, 4}, {0, 0, 1, 4}}, .heights = 4, .rosters = {0b01, 0b11, 0b10}},
      {.payments = {{0, 0, 1, 2}, {0, 0}}, .forks = 2},
      {.payments = {{0, 0}, {0, 0}}, .rosters = {0b11, 0b10}, .forks = 1},
      {.payments = {{0, 0, 1, 9, 0b01}, {0, 0, 2, 9, 0b10}, {0, 1, 1, 9, 0b01}, {1, 0, 1, 3}, {1, 1, 1, 3}},
       .balance = 2,
       .block_size = 2,
       .income = 1,
       .builds_unpledged = false},
  };
}

class PledgeRules : public ::testing::TestWithParam<std::size_t> {};

TEST_P(PledgeRules, LeaveNoPledgedSaleUnpaid) {
  Search search(worlds().at(GetParam()), Flaw::kNone);
  EXPECT_FALSE(search.finds_unpaid_sale());
  EXPECT_GT(search.states_with_a_pledge(), 100);
  std::printf("%zu states\n", search.states());
}
INSTANTIATE_TEST_SUITE_P(InEachWorld, PledgeRules, ::testing::Range(std::size_t{0}, worlds().size()));

TEST(WeakerPledgeRules, EachLeaveOneUnpaid) {
  using enum Flaw;
  const std::vector<std::pair<Flaw, std::size_t>> flaws_and_worlds{{kOneSignatureIsEnough, 0},
                                                                   {kBuildingMarksNothing, 0},
                                                                   {kFollowersCountAtOnce, 1},
                                                                   {kNoFundsCheck, 0},
                                                                   {kNoMargin, 0},
                                                                   {kNoLimit, 2},
                                                                   {kAnyPledgeMayGiveUpRoom, 0},
                                                                   {kGivingUpRoomKeepsThePledge, 6},
                                                                   {kConfirmationEndsAMark, 4},
                                                                   {kAnyBlocksTimeEndsAMark, 4},
                                                                   {kRosterIsNotSigned, 3},
                                                                   {kNewcomerBuildsAtOnce, 3},
                                                                   {kLeaverMayFork, 5}};
  for (const auto& [flaw, world] : flaws_and_worlds)
    EXPECT_TRUE(Search(worlds().at(world), flaw).finds_unpaid_sale()) << static_cast<int>(flaw);
}

}  // namespace
}  // namespace larkspur::testing::rules
