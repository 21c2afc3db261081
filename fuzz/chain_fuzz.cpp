// The histories of relay_fuzz.cpp on the chain's ledger: honest payers, cheats, spam, forgeries in honest
// names, and blocks and reorganisations that reach the node and its neighbour at different moments.
//
// The neighbours never drop each other, and nothing that a node knows to be settled is open in its pool. Once
// both have every block, both hold each open payment of an honest payer that either held or acknowledged.
// They then also agree on what is covered, whatever the cheats have sent, so no rival is silent.
#include "chain/account_policy.hpp"
#include "fuzz/history.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::fuzz {
namespace {

using testing::key;
using testing::kToday;

constexpr std::size_t kPayerCap = 3000;
// Payers are numbered from 1, the honest ones first.
constexpr std::uint64_t kHonest = 2;
constexpr std::uint64_t kPayers = 4;
constexpr std::array<std::size_t, 3> kSizes{300, layout::kMinSize, layout::kMaxSize};

class ChainHistory : History {
 public:
  explicit ChainHistory(Input& input) : History(input, kPayerCap) {}

  void step() {
    const std::size_t choice = input_.below(16);
    if (choice < 3) pay_honestly();
    if (choice == 3 || choice == 4) cheat();
    if (choice == 5) forge();
    if (choice == 6 && !made_.empty()) bring(input_.one_of(made_));
    if (choice == 7) answer_request(stranger());
    if (choice == 9 && input_.flag()) drop_blocks();
    if (choice == 8 || choice == 9) make_block();
    if (choice == 10 || choice == 11) hear_block(either());
    if (choice == 12 && time_ < Time{kLongestHistory}) wait(40ms * input_.below(256));
    if (choice > 12) History::step();
    settle();
  }

  void finish() {
    while (!strangers_.empty()) hang_up(strangers_.begin()->first);
    node_.disk_works = true;
    while (int{hear_block(node_)} + int{hear_block(neighbour_)} > 0) settle();
    if (!comparable_) return;
    let_a_baseline_compare();
    for (const Time end = time_ + kCatchUpPromise; time_ < end && !(all_held() && agree_on_cover());)
      wait(1s);
    require(all_held(), "the neighbours come to hold the same open payments of honest payers");
    require(agree_on_cover(), "the neighbours come to agree on what is covered");
    require_settled(node_);
    require_settled(neighbour_);
  }

 private:
  TestNode& either() { return input_.flag() ? node_ : neighbour_; }

  PeerId stranger() {
    const PeerId peer{static_cast<std::uint16_t>(1 + input_.below(3))};
    if (!strangers_.contains(peer)) connect(peer);
    return peer;
  }

  testing::Draft draft(std::uint64_t payer, std::uint64_t nonce) {
    const std::size_t size = input_.one_of(kSizes);
    return {.nonce = nonce,
            .memo = made_.size(),
            .size = size,
            .payer = payer,
            .amount = 1 + 400 * input_.below(8),
            .fee = size};
  }

  bool open_on_chain(const RawTx& raw) const {
    const Terms terms = Terms::of(raw);
    return terms.nonce >= Account::of(chain_.account(terms.payer)).next_nonce;
  }

  bool within_limits(std::uint64_t payer, std::vector<RawTx> spends = {}) const {
    std::ranges::copy(honest_, std::back_inserter(spends));
    SpendsByNonce owed;
    for (const RawTx& raw : spends) {
      if (Terms::of(raw).payer == key(payer) && open_on_chain(raw)) owed.add(Terms::of(raw), 0);
    }
    const Exposure exposure = owed.total();
    return exposure.cost <= Account::of(chain_.account(key(payer))).balance && exposure.bytes <= kPayerCap;
  }

  // It keeps to its balance and its cap as the newest block has them, and may spend a nonce twice.
  void pay_honestly() {
    const std::uint64_t payer = 1 + input_.below(kHonest);
    const bool twice = input_.below(8) == 1;
    const RawTx raw = testing::make(draft(payer, (nonces_[payer] + (twice ? 1 : 2)) / 2));
    if (!within_limits(payer, {raw})) return;
    nonces_[payer] = twice ? nonces_[payer] + 1 : (nonces_[payer] + 2) / 2 * 2;
    bring(made_.emplace_back(honest_.emplace_back(raw)));
  }

  void cheat() {
    const std::uint64_t payer = kHonest + 1 + input_.below(kPayers - kHonest);
    testing::Draft spend =
        draft(payer, Account::of(chain_.account(key(payer))).next_nonce + input_.below(12));
    if (input_.below(4) == 1) spend.expiry = now(neighbour_).minute + 1;
    if (input_.below(16) == 1) spend.fee = 0;
    bring(made_.emplace_back(testing::make(spend)));
  }

  void forge() {
    const std::uint64_t payer = 1 + input_.below(kPayers);
    testing::Draft spend = draft(payer, Account::of(chain_.account(key(payer))).next_nonce + input_.below(4));
    spend.signed_well = false;
    if (input_.below(4) == 1) spend.expiry = kToday + 1000;
    bring(made_.emplace_back(testing::make(spend)));
  }

  void bring(const RawTx& raw) {
    const std::size_t way = input_.below(8);
    TestNode& wallets = way == 0 ? node_ : neighbour_;
    if (way < 2) std::ignore = wallets.relay->submit(now(wallets), raw);
    if (way == 2 || way > 5) say(stranger(), wire::Bodies{{raw}});
    if (way == 3) say(stranger(), wire::Stem{{raw}, static_cast<std::uint8_t>(input_.below(3))});
    if (way == 4)
      say(stranger(), wire::Inventory{wire::Inventory::Kind::kUnasked, {long_id(raw.id().fingerprint(), 0)}});
    if (way != 5) return;
    constexpr PeerId kVisitor{1};
    neighbour_.relay->connected(now(neighbour_), kVisitor, {Direction::kInbound});
    neighbour_.relay->receive(now(neighbour_), kVisitor, wire::Hello{});
    neighbour_.relay->receive(now(neighbour_), kVisitor, wire::Bodies{{raw}});
    neighbour_.relay->disconnected(now(neighbour_), kVisitor);
    while (const auto drop = neighbour_.relay->poll_drop())
      require(drop->peer == kVisitor, "an honest neighbour is never dropped");
  }

  void answer_request(PeerId peer) {
    const std::optional<wire::Message> heard = strangers_[peer].question;
    const auto* request = heard ? std::get_if<wire::Request>(&*heard) : nullptr;
    if (request == nullptr) return;
    for (const RawTx& raw : made_) {
      if (std::ranges::count(request->ids, raw.id().short_id()) > 0) say(peer, wire::Bodies{{raw}});
    }
    end_answer(peer, *request);
  }

  // For one payer: it may confirm a payment, which spends all lower nonces too, and may bring it coins.
  void make_block() {
    const PublicKey payer = key(1 + input_.below(kPayers));
    Account account = Account::of(chain_.account(payer));
    Block block{.height = blocks_.size() + 1};
    std::size_t skipped = input_.below(4);
    for (const RawTx& raw : made_) {
      const Terms terms = Terms::of(raw);
      const bool held = node_.has(raw) || neighbour_.has(raw);
      if (terms.payer != payer || !held || !open_on_chain(raw) || terms.cost > account.balance) continue;
      if (skipped-- > 0) continue;
      account = {account.balance - terms.cost, terms.nonce + 1};
      block.confirmed.push_back(raw.id());
      break;
    }
    account.balance += 1500 * input_.below(4);
    block.accounts.push_back({payer, account});
    chain_.take(blocks_.emplace_back(std::move(block)));
    if (input_.flag()) hear_block(either());
  }

  // A payer whom this takes beyond its limits is promised nothing from then on.
  void drop_blocks() {
    blocks_.resize(chain_.drop(std::min(blocks_.size(), 1 + input_.below(4))).height);
    for (auto& [node, height] : shared_height_) height = std::min(height, blocks_.size());
    for (std::uint64_t payer = 1; payer <= kHonest; ++payer) {
      if (!within_limits(payer)) overdrawn_.insert(key(payer));
    }
  }

  bool hear_block(TestNode& node) {
    std::size_t& height = shared_height_[&node];
    if (height == blocks_.size()) return false;
    if (height < node.ledger.height()) {
      node.relay->unsettle(now(node), node.ledger.drop(node.ledger.height() - height));
      require_settled(node);
    }
    const Block& block = blocks_[height++];
    node.ledger.take(block);
    node.relay->settle(now(node), block);
    require_settled(node);
    return true;
  }

  void require_settled(const TestNode& node) const {
    for (const RawTx& raw : made_) {
      const auto fate = testing::fate(node, raw);
      if (!fate) continue;
      const Terms terms = Terms::of(raw);
      require(
          (fate == Fate::kConfirmed) == node.ledger.confirmed(raw.id()) &&
              !is_settled(*fate) == (terms.nonce >= Account::of(node.ledger.account(terms.payer)).next_nonce),
          "an entry's fate is what the node's ledger says");
    }
  }

  bool all_held() const {
    return std::ranges::all_of(honest_, [&](const RawTx& raw) {
      const bool promised = node_.acknowledged.contains(raw.id()) ||
                            neighbour_.acknowledged.contains(raw.id()) || node_.has(raw) ||
                            neighbour_.has(raw);
      return !promised || overdrawn_.contains(Terms::of(raw).payer) || !open_on_chain(raw) ||
             (node_.has(raw) && neighbour_.has(raw));
    });
  }

  // Whether anybody made a rival to this payment, or to one of its payer's earlier open nonces.
  bool is_contested(const RawTx& raw) const {
    std::map<std::uint64_t, TxId> spends;
    return std::ranges::any_of(made_, [&](const RawTx& other) {
      const Terms terms = Terms::of(other);
      return terms.payer == Terms::of(raw).payer && terms.nonce <= Terms::of(raw).nonce &&
             open_on_chain(other) && spends.try_emplace(terms.nonce, other.id()).first->second != other.id();
    });
  }

  // One node may doubt a contested payment for a rival that no pool would take. On any other they must agree.
  bool agree_on_cover() const {
    return std::ranges::all_of(made_, [&](const RawTx& raw) {
      const bool here = node_.relay->policy().covered(raw.id());
      const bool there = neighbour_.relay->policy().covered(raw.id());
      if (here != there && !is_contested(raw)) return false;
      const auto is_only_open_spend = [&](const TestNode& node) {
        const auto is_open = [&](Position rival) { return entry_at(node.pool, rival).fate == Fate::kOpen; };
        return testing::fate(node, raw) == Fate::kOpen &&
               std::ranges::none_of(node.pool.conflicts(raw.header()), is_open);
      };
      return !(here || there) || (is_only_open_spend(node_) && is_only_open_spend(neighbour_));
    });
  }

  testing::NaiveLedger chain_;
  std::vector<Block> blocks_;
  std::map<const TestNode*, std::size_t> shared_height_;  // how many of them each node has
  std::set<PublicKey> overdrawn_;
  std::vector<RawTx> made_;
  std::vector<RawTx> honest_;
  // Twice the payer's last nonce, and one more if it has spent that twice.
  std::array<std::uint64_t, kHonest + 1> nonces_{};
};

}  // namespace

void run(Input input) {
  GTEST_FLAG_SET(throw_on_failure, true);  // the naive pool checks what it is given
  ChainHistory history(input);
  for (int steps = 0; steps < 250 && !input.empty(); ++steps) history.step();
  history.finish();
}

}  // namespace larkspur::fuzz
