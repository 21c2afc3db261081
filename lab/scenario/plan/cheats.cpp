#include "lab/scenario/plan/cheats.hpp"

#include <algorithm>

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

struct Drawn {
  Duration at{};
  NodeIndex node = 0;
  std::uint16_t size = 0;
  Spend spend;
};

// For each route that is in use, the nodes at which a cheat's transactions start.
using Routes = std::vector<std::vector<NodeIndex>>;

Routes entrances(const Plan& plan, SpamRoute through) {
  std::vector<NodeIndex> honest, spammers;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (plan.nodes[node].honest()) honest.push_back(node);
    if (plan.nodes[node].behaviour.role == Role::kSpammer) spammers.push_back(node);
  }
  Routes routes;
  if (through != SpamRoute::kNodes && !honest.empty()) routes.push_back(honest);
  if (through != SpamRoute::kWallets && !spammers.empty()) routes.push_back(spammers);
  return routes;
}

std::uint64_t pool_filler_coins(const Plan& plan) { return plan.settings.pool_bytes / 100; }
std::uint32_t pool_filler_accounts(const Plan& plan) {
  return static_cast<std::uint32_t>(pool_filler_coins(plan) / plan.settings.sender_cap + 1);
}

// Spends all that it owns on fees, from the accounts of the last block that every node has been told of.
class PoolFiller {
 public:
  explicit PoolFiller(const Plan& plan) : plan_(plan), accounts_(pool_filler_accounts(plan)) {}

  // Nothing if it has to wait for the next block.
  std::optional<Spend> next(Duration at, std::uint16_t size) {
    const Scenario::Chain& chain = plan_.scenario.chain;
    const auto block =
        static_cast<BlockNumber>(1 + std::max(0.0, to_seconds(at) - chain.spread) / chain.interval);
    if (std::exchange(block_, block) != block)
      std::ranges::fill(accounts_, Account{pool_filler_balance(plan_)});
    const auto richest = std::ranges::max_element(accounts_, {}, &Account::balance);
    const auto number = static_cast<std::uint32_t>(block * accounts_.size() + (richest - accounts_.begin()));
    const Spend spend{.payer = {Payer::Kind::kPoolFiller, number},
                      .nonce = richest->next_nonce,
                      .fee = size,
                      .funded_in = block,
                      .amount = 1};
    if (spend.cost() > richest->balance) return std::nullopt;
    *richest = {richest->balance - spend.cost(), spend.nonce + 1};
    return spend;
  }

 private:
  const Plan& plan_;
  BlockNumber block_ = 0;
  std::vector<Account> accounts_;  // what each has yet to spend
};

Spend spam_spend(const Scenario::Spam& spam, std::uint32_t serial, std::uint16_t size) {
  Spend spend{{Payer::Kind::kSpammer}, serial, size};
  if (spam.kind == SpamKind::kUnfunded) spend.payer = {Payer::Kind::kPauper, serial};
  if (spam.kind == SpamKind::kZeroFee) spend.fee = 0;
  if (spam.kind == SpamKind::kConflicts) spend.nonce = serial / spam.spends;
  return spend;
}

std::vector<Drawn> draw_spam(const Plan& plan) {
  const Scenario::Spam& spam = plan.scenario.spam;
  const Routes routes = entrances(plan, spam.through);
  Dice dice(plan.scenario.seed, "spam");
  PoolFiller filler(plan);
  std::vector<Drawn> drawn;
  for (std::int64_t turn = 0; turn < std::llround(spam.rate * spam.seconds); ++turn) {
    const Duration at = from_seconds(spam.at + static_cast<double>(turn) / spam.rate);
    for (const std::vector<NodeIndex>& nodes : routes) {
      const NodeIndex node = dice.pick(nodes);
      const auto size = static_cast<std::uint16_t>(dice.between(spam.min_size, spam.max_size));
      if (!plan.faults.running(node, at)) continue;
      const auto spend = spam.kind == SpamKind::kPoolFiller
                             ? filler.next(at, size)
                             : spam_spend(spam, static_cast<std::uint32_t>(drawn.size()), size);
      if (spend) drawn.push_back({at, node, size, *spend});
    }
  }
  return drawn;
}

// One account of an overspender. It first sends a run of small payments that every node is meant to hold. It
// then continues that run differently at two or three nodes at once. Each of these branches ends in a payment
// of most of its money. Half of the accounts then spend their last coin, to leave no room for a rival.
class Racer {
 public:
  Racer(const Plan& plan, const Routes& routes, std::uint32_t number, std::vector<Drawn>& out)
      : plan_(plan),
        routes_(routes),
        dice_(plan.scenario.seed, "overspender", number),
        payer_{Payer::Kind::kOverspender, number},
        out_(out) {}

  // Gives the account as the first block has it.
  Account draw(const Scenario::Overspender& cheat) {
    if (cheat.race == Race::kAtTheEdges) return at_an_edge(cheat.at + dice_.uniform(0, cheat.seconds));
    if (cheat.race == Race::kCancel) return cancel(cheat.at + dice_.uniform(0, cheat.seconds));
    if (cheat.race != Race::kSameNonce && cheat.race != Race::kDifferentNonces)
      return trick(cheat.race, cheat.at + dice_.uniform(0, cheat.seconds));
    const std::uint64_t cap = plan_.settings.sender_cap;
    // Some reach their balance first, and some the cap.
    const std::uint64_t balance = dice_.chance(0.5) ? 20'000 : 8 * cap;
    const std::uint64_t lower = cheat.other_nonces / 2;
    const std::uint64_t common =
        lower == 0 ? dice_.below(3) : std::min(lower, std::min(balance / 8, cap / 2) / layout::kMinSize);
    const std::uint64_t first_nonce = std::max(lower, common) - common;
    const double start = cheat.at + dice_.uniform(0, cheat.seconds);

    const NodeIndex first_node = any_node();
    for (std::uint64_t nonce = first_nonce; nonce < first_nonce + common; ++nonce)
      send(start, first_node, nonce, 1, layout::kMinSize);
    const std::size_t drawn_before = out_.size();
    const std::uint64_t end =
        race(cheat.race, start + kLead, first_nonce + common, balance - common * (1 + layout::kMinSize));
    for (Drawn& drawn : std::span(out_).subspan(drawn_before)) drawn.spend.races = true;

    // Those that the chain has spent already, and then higher ones, each at a time and a node of its own.
    const auto scatter = [&](std::uint64_t from, std::uint64_t count) {
      for (std::uint64_t nonce = from; nonce < from + count; ++nonce) {
        const double at = start + dice_.uniform(0, 2 * kLead);
        const NodeIndex node = dice_.chance(0.5) ? dice_.pick(branches_) : any_node();
        send(at, node, nonce, 1, any_size());
      }
    };
    scatter(0, first_nonce);
    scatter(end, cheat.other_nonces - lower);
    return {balance, first_nonce};
  }

 private:
  static constexpr double kLead = 4;  // seconds, for the common run to spread
  static constexpr std::uint64_t kBalance = 20'000, kPrice = kBalance / 4;  // of a trick

  NodeIndex any_node() { return dice_.pick(routes_[dice_.below(routes_.size())]); }
  std::size_t any_size() { return dice_.between(layout::kMinSize, layout::kMaxSize); }

  void send(double at, NodeIndex node, std::uint64_t nonce, std::uint64_t amount, std::size_t size,
            Minute lives = kWalletExpiry) {
    if (!plan_.faults.running(node, from_seconds(at))) return;
    out_.push_back({from_seconds(at),
                    node,
                    static_cast<std::uint16_t>(size),
                    {.payer = payer_,
                     .nonce = nonce,
                     .fee = size,
                     .funded_in = funded_in_,
                     .amount = amount,
                     .lives = lives}});
  }

  // No honest node's API takes an expiry outside 5 to 60 minutes, so that needs the cheat's own node.
  void send_dated(double at, std::uint64_t nonce, std::uint64_t amount, Minute lives) {
    send_dated(at, dice_.pick(routes_.back()), nonce, amount, lives);
  }
  void send_dated(double at, NodeIndex node, std::uint64_t nonce, std::uint64_t amount, Minute lives) {
    send(at, node, nonce, amount, any_size(),
         plan_.nodes[node].honest() ? std::clamp<Minute>(lives, 6, 59) : lives);
  }

  // A purchase that looks covered to a careless node, though the chain may never confirm it.
  Account trick(Race race, double at) {
    std::uint64_t nonce = 0;
    std::size_t first_to_race = out_.size();
    if (race == Race::kShortFuse) {
      send_dated(at, nonce++, 1, dice_.between(1, 3));
    } else if (race == Race::kFarDated) {
      send_dated(at + dice_.uniform(0, 5 * kLead), nonce, kPrice, dice_.between(66, 74));
    } else if (race == Race::kExpiring) {
      send_dated(at, nonce, kPrice, 1);
    } else if (race == Race::kNewAccount) {
      // The rival comes while only some nodes have the block that funds its payer.
      const Scenario::Chain& chain = plan_.scenario.chain;
      funded_in_ = static_cast<BlockNumber>(2 + at / chain.interval);
      at = (funded_in_ - 1) * chain.interval + dice_.uniform(0, chain.spread);
      send_dated(at, nonce, kPrice, dice_.pick<Minute>({1, 1, 30, 70}));
      at -= dice_.uniform(0, kLead);
    } else {
      // The block that confirms the first spend leaves the second unaffordable. Then its nonce is spent
      // again.
      const Scenario::Chain& chain = plan_.scenario.chain;
      send(at, any_node(), nonce++, kBalance / 2, any_size());
      first_to_race = out_.size();
      send(at, any_node(), nonce, kBalance * 9 / 10, any_size());
      at += chain.confirms_after + chain.interval + chain.spread;
      send(at + kLead, any_node(), nonce++, 1, any_size());
    }
    send(at + kLead, any_node(), nonce, kPrice, any_size());
    for (Drawn& drawn : std::span(out_).subspan(first_to_race)) drawn.spend.races = true;
    return {kBalance, 0};
  }

  // A purchase, and later a rival that pays far more for each byte. Half come while the makers are signing.
  Account cancel(double at) {
    send(at, any_node(), 0, kPrice, layout::kMaxSize);
    const std::size_t first = out_.size();
    const double later = dice_.uniform(0, dice_.chance(0.5) ? 1 : 5 * kLead);
    send(at + later, dice_.pick(routes_.back()), 0, 1, layout::kMinSize);
    for (Drawn& drawn : std::span(out_).subspan(first)) drawn.spend.fee = 2 * layout::kMaxSize;
    return {kBalance, 0};
  }

  // A purchase on the near side. Its rival comes just before pools stop taking it, or just after they begin
  // to, so a clock that is slightly off turns it away.
  Account at_an_edge(double from) {
    const NodeIndex cheats = dice_.pick(routes_.back());
    const bool late = dice_.chance(0.5);
    const double margin = dice_.uniform(0.5, 2.5);
    const double second = late ? 60 - to_seconds(tuning::kPromisedSpread) - margin : margin;
    const double earliest = from + kLead;
    const double shown =
        to_seconds(start_in_minute(plan_.scenario) + plan_.nodes[cheats].clock_skew) + earliest;
    const double at = earliest + second - shown - 60 * std::floor((second - shown) / 60);

    std::vector<NodeIndex> near = routes_.front();
    std::erase_if(near, [&](NodeIndex node) { return plan_.nodes[node].side != Side::kNear; });
    const std::size_t first = out_.size();
    const NodeIndex shop = near.empty() ? any_node() : dice_.pick(near);
    const double sold_at = at - dice_.uniform(-1, kLead);
    send(sold_at, shop, 0, kPrice, any_size());
    send_dated(at, cheats, 0, kPrice, late ? 1 : 70);
    for (Drawn& drawn : std::span(out_).subspan(first)) drawn.spend.races = true;
    return {kBalance, 0};
  }

  // `unspent` is what the common run leaves. Gives the nonce after the longest branch.
  std::uint64_t race(Race race, double at, std::uint64_t fork, std::uint64_t unspent) {
    std::uint64_t last = fork + dice_.below(2);
    const bool drains = dice_.chance(0.5);
    for (int left = dice_.chance(0.25) ? 3 : 2; left > 0; --left) {
      if (race == Race::kDifferentNonces && !branches_.empty()) ++last;
      const NodeIndex node = branches_.emplace_back(any_node());
      const double when = at + dice_.uniform(0, dice_.chance(0.7) ? 0.05 : 2);
      std::uint64_t rest = unspent;
      const auto pay = [&](std::uint64_t nonce, std::uint64_t amount, std::size_t size) {
        rest -= amount + size;
        send(when, node, nonce, amount, size);
      };
      // Without its small payments, a branch relies on the others to fill its gap.
      const bool leaves_gap = dice_.chance(0.15);
      for (std::uint64_t nonce = fork; nonce < last && !leaves_gap; ++nonce) pay(nonce, 1, any_size());
      pay(last, unspent * 6 / 10, any_size());
      if (drains) pay(last + 1, rest - layout::kMinSize, layout::kMinSize);
    }
    return last + (drains ? 2 : 1);
  }

  const Plan& plan_;
  const Routes& routes_;
  Dice dice_;
  Payer payer_;
  BlockNumber funded_in_ = 0;  // if not the first
  std::vector<Drawn>& out_;
  std::vector<NodeIndex> branches_;  // the node that each starts at
};

void find_contests(Plan& plan) {
  std::map<std::pair<Payer, std::uint64_t>, TxIndex> first_spends;
  const std::size_t ordinary = plan.submissions.size();
  for (std::size_t index = 0; index < plan.spam.size(); ++index) {
    Spend& spend = plan.spam_spends[index];
    if (spend.payer.kind != Payer::Kind::kSpammer && spend.payer.kind != Payer::Kind::kOverspender) continue;
    const auto [first, is_new] = first_spends.try_emplace({spend.payer, spend.nonce}, plan.spam[index].tx);
    if (!is_new) spend.contest = plan.spam_spends[first->second - ordinary].contest = first->second;
  }
}

}  // namespace

std::uint64_t pool_filler_balance(const Plan& plan) {
  return pool_filler_coins(plan) / pool_filler_accounts(plan);
}

void draw_cheats(Plan& plan) {
  std::vector<Drawn> drawn = draw_spam(plan);
  for (const Scenario::Overspender& cheat : plan.scenario.overspenders) {
    const Routes routes = entrances(plan, cheat.through);
    for (std::uint32_t account = 0; account < cheat.accounts && !routes.empty(); ++account) {
      const auto number = static_cast<std::uint32_t>(plan.overspenders.size());
      plan.overspenders.push_back(Racer(plan, routes, number, drawn).draw(cheat));
    }
  }
  std::ranges::stable_sort(drawn, {}, &Drawn::at);
  for (const auto& [at, node, size, spend] : drawn) {
    plan.spam.push_back({at, node, static_cast<TxIndex>(plan.transactions()), size});
    plan.spam_spends.push_back(spend);
  }
  find_contests(plan);
}

}  // namespace larkspur::lab
