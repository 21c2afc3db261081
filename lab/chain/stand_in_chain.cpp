#include "lab/chain/stand_in_chain.hpp"

#include <algorithm>
#include <set>

namespace larkspur::lab {
namespace {

// More than the longest run can spend.
constexpr std::uint64_t kFortune = 1'000'000'000'000;

bool cheats(Payer payer) {
  return payer.kind == Payer::Kind::kDoubleSpender || payer.kind == Payer::Kind::kSpammer;
}

}  // namespace

StandInChain::StandInChain(const Plan& plan)
    : plan_(plan), timetable_(plan), confirms_after_(from_seconds(plan.scenario.chain.confirms_after)) {
  settlements_.settled_in.resize(plan.transactions());
  settlements_.confirmed.resize(plan.transactions());
  for (TxIndex tx = 0; tx < plan.transactions(); ++tx) {
    if (plan.submission(tx).tx == tx && plan.submission(tx).valid()) enrol(tx);
  }
}

void StandInChain::enrol(TxIndex tx) {
  const Spend spend = spend_of(plan_, tx);
  const Payer::Kind kind = spend.payer.kind;
  if (kind == Payer::Kind::kPauper) return;
  const auto [place, is_new] = holders_.try_emplace(spend.payer);
  if (is_new) place->second.key = key_of(plan_, spend.payer);
  place->second.unsettled.push_back(tx);
  if (kind == Payer::Kind::kHandToMouth) {
    deposits_.emplace(timetable_.awaited_by(tx), Deposit{spend.payer, spend.cost()});
  } else if (is_new) {
    deposits_.emplace(1, Deposit{spend.payer, kind == Payer::Kind::kDoubleSpender ? spend.cost() : kFortune});
  }
}

NodeIndex StandInChain::follow(Duration now) {
  if (followed_ != kNoNode && timetable_.in_touch_since(followed_, now) != kForever) return followed_;
  followed_ = kNoNode;
  Duration longest = kForever;
  for (NodeIndex node = 0; node < plan_.scenario.network.public_nodes; ++node) {
    const Duration since = timetable_.in_touch_since(node, now);
    if (plan_.nodes[node].honest() && since < longest) std::tie(followed_, longest) = std::pair(node, since);
  }
  return followed_;
}

void StandInChain::saw(TxIndex tx, const TxId& id, Duration now) {
  if (tx >= plan_.transactions() || !plan_.submission(tx).valid() || settlements_.settled_in[tx] != 0) return;
  const Spend spend = spend_of(plan_, tx);
  const auto holder = holders_.find(spend.payer);
  if (holder != holders_.end() && spend.fee >= plan_.submission(tx).size)
    holder->second.seen.try_emplace(tx, Seen{now, id});
}

Block StandInChain::make_block(Duration now) {
  settlements_.made.push_back(now);
  Block block{.height = height()};
  std::set<Payer> paid;
  for (auto next = deposits_.begin(); next != deposits_.end() && next->first <= height();
       next = deposits_.erase(next)) {
    holders_.at(next->second.payer).account.balance += next->second.sum;
    paid.insert(next->second.payer);
  }
  for (auto& [payer, holder] : holders_) {
    const std::size_t confirmed_before = block.confirmed.size();
    cheats(payer) ? settle_at_once(holder, now, block) : settle_in_turn(holder, now, block);
    if (block.confirmed.size() > confirmed_before || paid.contains(payer))
      block.accounts.push_back({holder.key, holder.account});
  }
  return block;
}

bool StandInChain::given_up_on(TxIndex tx, Duration now) const {
  if (followed_ == kNoNode) return false;
  const Submission& submission = plan_.submissions[tx];
  return std::max({submission.at, timetable_.in_touch_since(submission.node, now),
                   timetable_.in_touch_since(followed_, now)}) <= now - kPatience;
}

void StandInChain::settle_in_turn(Holder& holder, Duration now, Block& block) {
  while (!holder.seen.empty() && ripe(holder.seen.begin()->second, now)) {
    const TxIndex next = holder.seen.begin()->first;
    if (!std::all_of(holder.unsettled.begin(), std::ranges::find(holder.unsettled, next),
                     [&](TxIndex missing) { return given_up_on(missing, now); })) {
      return;
    }
    confirm(holder, next, block);
  }
}

void StandInChain::settle_at_once(Holder& holder, Duration now, Block& block) {
  std::map<std::uint64_t, std::pair<Duration, TxIndex>> first_by_nonce;
  for (const auto& [tx, seen] : holder.seen) {
    if (!ripe(seen, now)) continue;
    auto& first = first_by_nonce.try_emplace(spend_of(plan_, tx).nonce, seen.at, tx).first->second;
    first = std::min(first, {seen.at, tx});
  }
  for (const auto& [nonce, first] : first_by_nonce) confirm(holder, first.second, block);
}

void StandInChain::confirm(Holder& holder, TxIndex tx, Block& block) {
  const Spend spend = spend_of(plan_, tx);
  block.confirmed.push_back(holder.seen.at(tx).id);
  settlements_.confirmed[tx] = true;
  holder.account.next_nonce = spend.nonce + 1;
  for (; !holder.unsettled.empty(); holder.unsettled.pop_front()) {
    const TxIndex settled = holder.unsettled.front();
    const Spend its = spend_of(plan_, settled);
    if (its.nonce > spend.nonce) break;
    settlements_.settled_in[settled] = height();
    holder.seen.erase(settled);
    // Fresh funds that were never spent are taken back, or they would cover the next payment early.
    if (settled == tx || spend.payer.kind == Payer::Kind::kHandToMouth) holder.account.balance -= its.cost();
  }
}

}  // namespace larkspur::lab
