#include "lab/blocks/stand_in_chain.hpp"

#include <algorithm>

#include "lab/scenario/plan/cheats.hpp"

namespace larkspur::lab {
namespace {

// More than the longest run can spend.
constexpr std::uint64_t kFortune = 1'000'000'000'000;

BlockHash hash_of(BlockNumber block) {
  return TxId::of(std::bit_cast<std::array<std::uint8_t, 4>>(block)).bytes;
}

}  // namespace

TxId unrelayed_id(BlockNumber block) {
  TxId id = TxId::of(hash_of(block));
  std::ranges::copy(std::bit_cast<std::array<std::uint8_t, 4>>(block), id.bytes.end() - sizeof block);
  return id;
}

BlockNumber block_of_unrelayed(const TxId& id) {
  const auto block = load<BlockNumber>(id.bytes, id.bytes.size() - sizeof(BlockNumber));
  return id == unrelayed_id(block) ? block : 0;
}

StandInChain::StandInChain(const Plan& plan)
    : plan_(plan),
      timetable_(plan),
      dice_(plan.scenario.seed, "chain"),
      delay_dice_(plan.scenario.seed, "dropped payments") {
  settlements_.settled_in.resize(plan.transactions());
  settlements_.confirmed.resize(plan.transactions());
  for (TxIndex tx = 0; tx < plan.transactions(); ++tx) {
    if (plan.submission(tx).tx == tx && plan.submission(tx).valid()) enrol(tx);
  }
  for (auto& [payer, holder] : holders_) std::ranges::sort(holder.spends);
}

void StandInChain::enrol(TxIndex tx) {
  using enum Payer::Kind;
  const Spend spend = spend_of(plan_, tx);
  const Payer payer = spend.payer;
  if (payer.kind == kPauper) return;
  const auto [place, is_new] = holders_.try_emplace(payer);
  place->second.spends.emplace_back(spend.nonce, tx);
  if (payer.kind == kHandToMouth)
    transfers_.emplace(timetable_.awaited_by(tx), Transfer{payer, spend.cost()});
  if (!is_new) return;
  place->second.key = key_of(plan_, payer);
  if (payer.kind == kOverspender) {
    const Account account = plan_.overspenders[payer.number];
    transfers_.emplace(std::max<BlockNumber>(spend.funded_in, 1),
                       Transfer{payer, account.balance, account.next_nonce});
  } else if (payer.kind == kPoolFiller) {
    // It moves its money on with a second spend of its first nonce, which it gives to the chain directly.
    transfers_.emplace(spend.funded_in, Transfer{payer, pool_filler_balance(plan_)});
    transfers_.emplace(spend.funded_in + 1, Transfer{payer, std::nullopt, 1});
  } else if (payer.kind != kHandToMouth) {
    transfers_.emplace(1, Transfer{payer, payer.kind == kDoubleSpender ? spend.cost() : kFortune});
  }
}

NodeIndex StandInChain::successor(NodeIndex followed, Duration now) const {
  if (followed != kNoNode && timetable_.in_touch_since(followed, now) != kForever) return followed;
  followed = kNoNode;
  Duration longest = kForever;
  for (NodeIndex node = 0; node < plan_.scenario.network.public_nodes; ++node) {
    const Duration since = timetable_.in_touch_since(node, now);
    if (plan_.nodes[node].honest() && since < longest) std::tie(followed, longest) = std::pair(node, since);
  }
  return followed;
}

void StandInChain::saw(TxIndex tx, const TxId& id, Duration now) {
  if (tx >= plan_.transactions() || !plan_.submission(tx).valid() || !is_paid_for(plan_, tx)) return;
  const Spend spend = spend_of(plan_, tx);
  if (spend.payer.kind == Payer::Kind::kPoolFiller) return;
  seen_.try_emplace(tx, Seen{now, id});
  if (settlements_.settled_in[tx] == 0) holders_.at(spend.payer).waiting.emplace(spend.nonce, tx);
}

Block StandInChain::make_block(Duration now, Duration unix_time_at_start) {
  settlements_.made.push_back(now);
  if (dice_.chance(plan_.scenario.chain.reorg_chance)) reorganise(now);
  Block block{.height = standing_.size() + 1,
              .hash = hash_of(blocks()),
              .parent = hash_of(standing_.empty() ? 0 : standing_.back().block)};
  if (plan_.scenario.chain.time)
    block.time.emplace(std::chrono::floor<std::chrono::seconds>(unix_time_at_start + now));
  standing_.push_back({blocks()});
  greatest_height_ = std::max(greatest_height_, standing_.size());

  for (auto next = transfers_.begin(); next != transfers_.end() && next->first <= blocks();
       next = transfers_.erase(next))
    carry_out(next->second);
  for (const auto& [payer, holder] : holders_) {
    while (const auto tx = payer.honest() ? next_in_turn(holder, now) : next_of_cheat(payer, holder, now))
      confirm(*tx, block);
  }
  if (dice_.chance(plan_.scenario.chain.unrelayed) && blocks() > 1) {
    block.confirmed.push_back(unrelayed_id(blocks()));
    settlements_.unrelayed[blocks()] = 0;
  }
  for (const auto& [payer, before] : standing_.back().holders)
    block.accounts.push_back({holders_.at(payer).key, holders_.at(payer).account});
  return block;
}

// Block 1 stays, and so does any block that once had `reorg_depth` others on top of it.
void StandInChain::reorganise(Duration now) {
  const std::size_t depth = plan_.scenario.chain.reorg_depth;
  const std::size_t final_height = std::max(greatest_height_, depth + 1) - depth;
  if (standing_.size() <= final_height) return;
  settlements_.reorganisations.push_back(now);
  for (auto left = 1 + dice_.below(standing_.size() - final_height); left > 0; --left) drop_block(now);
}

void StandInChain::drop_block(Duration now) {
  const Undo& undo = standing_.back();
  for (const auto& [payer, before] : undo.holders) {
    Holder& holder = holders_.at(payer);
    holder.account = before.first;
    while (holder.settled > before.second) {
      const Place place = holder.spends[--holder.settled];
      const TxIndex tx = place.second;
      const bool confirmed = settlements_.confirmed[tx];
      settlements_.undone.emplace(tx, Settling{undo.block, blocks(), confirmed});
      settlements_.settled_in[tx] = 0;
      settlements_.confirmed[tx] = false;
      if (seen_.contains(tx)) holder.waiting.insert(place);
      if (confirmed && delay_dice_.chance(0.5))
        seen_.at(tx).at = now + from_seconds(plan_.scenario.chain.reorg_wait);
    }
  }
  // Under their old number, so that they keep their order.
  for (const Transfer& transfer : undo.transfers) transfers_.emplace(undo.block, transfer);
  if (settlements_.unrelayed.contains(undo.block)) settlements_.unrelayed[undo.block] = blocks();
  standing_.pop_back();
}

StandInChain::Holder& StandInChain::change(Payer payer) {
  Holder& holder = holders_.at(payer);
  standing_.back().holders.try_emplace(payer, holder.account, holder.settled);
  return holder;
}

void StandInChain::carry_out(const Transfer& transfer) {
  standing_.back().transfers.push_back(transfer);
  Holder& holder = change(transfer.payer);
  holder.account.balance = transfer.sum ? holder.account.balance + *transfer.sum : 0;
  spend_nonces(holder, std::max(holder.account.next_nonce, transfer.next_nonce));
}

bool StandInChain::ripe(TxIndex tx, Duration now) const {
  const Scenario::Chain& chain = plan_.scenario.chain;
  const double wait = std::max(chain.confirms_after, spend_of(plan_, tx).races ? chain.races_last : 0);
  return now - seen_.at(tx).at >= from_seconds(wait);
}

bool StandInChain::given_up_on(TxIndex tx, Duration now) const {
  if (followed_ == kNoNode) return false;
  const Submission& submission = plan_.submissions[tx];
  return std::max({submission.at, timetable_.in_touch_since(submission.node, now),
                   timetable_.in_touch_since(followed_, now)}) <= now - kPatience;
}

std::optional<TxIndex> StandInChain::next_in_turn(const Holder& holder, Duration now) const {
  if (holder.waiting.empty() || !ripe(holder.waiting.begin()->second, now)) return std::nullopt;
  for (std::size_t index = holder.settled; holder.spends[index] != *holder.waiting.begin(); ++index) {
    if (!given_up_on(holder.spends[index].second, now)) return std::nullopt;
  }
  return holder.waiting.begin()->second;
}

std::optional<TxIndex> StandInChain::next_of_cheat(Payer payer, const Holder& holder, Duration now) const {
  std::optional<Place> first;
  for (const auto& [nonce, tx] : holder.waiting) {
    if (first && nonce > first->first) break;
    if (payer.kind == Payer::Kind::kOverspender && nonce > holder.account.next_nonce) break;
    const Spend spend = spend_of(plan_, tx);
    const bool expired = now > plan_.submission(tx).at + std::chrono::minutes(spend.lives);
    if (!ripe(tx, now) || expired || spend.cost() > holder.account.balance) continue;
    if (!first || seen_.at(tx).at < seen_.at(first->second).at) first = {nonce, tx};
  }
  return first ? std::optional(first->second) : std::nullopt;
}

void StandInChain::confirm(TxIndex tx, Block& block) {
  const Spend spend = spend_of(plan_, tx);
  block.confirmed.push_back(seen_.at(tx).id);
  settlements_.confirmed[tx] = true;
  spend_nonces(change(spend.payer), spend.nonce + 1);
}

void StandInChain::spend_nonces(Holder& holder, std::uint64_t next_nonce) {
  holder.account.next_nonce = next_nonce;
  for (; holder.settled < holder.spends.size() && holder.spends[holder.settled].first < next_nonce;
       ++holder.settled) {
    const TxIndex tx = holder.spends[holder.settled].second;
    const Spend spend = spend_of(plan_, tx);
    settlements_.settled_in[tx] = blocks();
    holder.waiting.erase(holder.spends[holder.settled]);
    // Fresh funds that were never spent are taken back, or they would cover the next payment early.
    if (settlements_.confirmed[tx] || spend.payer.kind == Payer::Kind::kHandToMouth)
      holder.account.balance -= spend.cost();
  }
}

}  // namespace larkspur::lab
