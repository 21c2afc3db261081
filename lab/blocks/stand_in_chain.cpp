#include "lab/blocks/stand_in_chain.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/scenario/plan/all_cores.hpp"
#include "lab/scenario/plan/cheats.hpp"

namespace larkspur::lab {
namespace {

// More than the longest run can spend.
constexpr std::uint64_t kFortune = 1'000'000'000'000;
constexpr std::size_t kKeysForAThread = 5000;
// A maker that is back may have a new one.
constexpr Duration kTimeToTellItsKey = std::chrono::seconds(1);

BlockHash hash_of(BlockNumber block) {
  return TxId::of(std::bit_cast<std::array<std::uint8_t, 4>>(block)).bytes;
}

}  // namespace

StandInChain::StandInChain(const Plan& plan, Bodies bodies, Expiries expiries)
    : plan_(plan),
      bodies_(std::move(bodies)),
      expiries_(std::move(expiries)),
      timetable_(plan),
      dice_(plan.scenario.seed, "chain"),
      delay_dice_(plan.scenario.seed, "dropped payments"),
      holder_of_(plan.transactions()),
      seen_(plan.transactions()),
      roster_(plan.makers.size()),
      maker_keys_(plan.makers.size()) {
  settlements_.settled_in.resize(plan.transactions());
  settlements_.confirmed.resize(plan.transactions());
  settlements_.first_unrelayed = plan.unrelayed(0);
  enrol_payers();
}

void StandInChain::enrol_payers() {
  const auto each_spend = [&](const auto& take) {
    for (TxIndex tx = 0; tx < plan_.transactions(); ++tx) {
      if (plan_.submission(tx).tx != tx || !plan_.submission(tx).valid()) continue;
      if (const Spend spend = spend_of(plan_, tx); spend.payer.kind != Payer::Kind::kPauper) take(tx, spend);
    }
  };
  boost::unordered_flat_map<Payer, std::uint32_t> places;
  each_spend([&](TxIndex tx, const Spend& spend) {
    if (spend.payer.kind == Payer::Kind::kHandToMouth)
      transfers_.emplace(timetable_.awaited_by(tx), Transfer{spend.payer, spend.cost()});
    if (!places.try_emplace(spend.payer).second) return;
    holders_.push_back({.payer = spend.payer});
    fund(spend);
  });
  std::ranges::sort(holders_, {}, &Holder::payer);
  for (std::uint32_t place = 0; const Holder& holder : holders_) places.at(holder.payer) = place++;
  each_spend([&](TxIndex tx, const Spend& spend) {
    holder_of_[tx] = places.at(spend.payer);
    holders_[holder_of_[tx]].spends.emplace_back(spend.nonce, tx);
  });
  on_all_cores(
      holders_.size(),
      [&](std::size_t place) {
        holders_[place].key = key_of(plan_, holders_[place].payer);
        std::ranges::sort(holders_[place].spends);
      },
      kKeysForAThread);
  may_wait_.resize(holders_.size());
}

// Takes a payer's first spend.
void StandInChain::fund(const Spend& spend) {
  using enum Payer::Kind;
  const Payer payer = spend.payer;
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

// Or that of the next.
std::size_t StandInChain::place_of(Payer payer) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(holders_, payer, {}, &Holder::payer) -
                                  holders_.begin());
}

void StandInChain::keep_waiting(Place place) {
  const std::size_t holder = holder_of_[place.second];
  holders_[holder].waiting.insert(place);
  may_wait_.set(holder);
}

std::vector<StandInChain::Followed> StandInChain::followed(Duration now) const {
  std::vector<Followed> nodes;
  std::size_t faultless = 0;  // no later node can have been in touch for longer
  for (NodeIndex node = 0; node < plan_.scenario.network.public_nodes; ++node) {
    const Duration since = timetable_.in_touch_since(node, now);
    if (!plan_.nodes[node].honest() || since == kForever) continue;
    if (faultless >= kFollowed && !plan_.is_maker(node)) break;
    nodes.push_back({since, node});
    faultless += plan_.faults.of(node).empty() ? 1 : 0;
  }
  const auto others = nodes.begin() + static_cast<std::ptrdiff_t>(std::min(nodes.size(), kFollowed));
  std::ranges::partial_sort(nodes, others);
  nodes.erase(std::remove_if(others, nodes.end(), [&](Followed each) { return !plan_.is_maker(each.node); }),
              nodes.end());
  return nodes;
}

void StandInChain::saw(TxIndex tx, Duration now) {
  if (tx >= plan_.transactions() || has_seen(tx)) return;
  if (!plan_.submission(tx).valid() || !is_paid_for(plan_, tx)) return;
  const Spend spend = spend_of(plan_, tx);
  if (spend.payer.kind == Payer::Kind::kPoolFiller) return;
  seen_[tx] = {now, standing_.empty() ? std::chrono::sys_seconds{} : standing_.back().time,
               expiries_ ? expiries_(tx) : expiry_time(bodies_(tx))};
  if (settlements_.settled_in[tx] == 0) keep_waiting({spend.nonce, tx});
}

void StandInChain::maker_has_key(NodeIndex node, const MakerKey& key, Duration now) {
  const auto seat = static_cast<std::size_t>(std::ranges::find(plan_.makers, node) - plan_.makers.begin());
  maker_keys_.at(seat) = key;
  roster_.heard_from(seat, key, now);
}

NodeIndex StandInChain::drafter(Duration now) const {
  if (draft_ || plan_.makers.empty()) return kNoNode;
  const auto has_waiting = [&](Payer::Kind kind) {
    for (auto each = place_of({kind}); each < holders_.size() && holders_[each].payer.kind == kind; ++each) {
      if (!holders_[each].waiting.empty()) return true;
    }
    return false;
  };
  if (!roster_.awaits_handover() && !has_waiting(Payer::Kind::kDoubleSpender) &&
      !has_waiting(Payer::Kind::kOverspender))
    return kNoNode;
  const std::size_t first = Dice(plan_.scenario.seed, "maker", blocks()).below(plan_.makers.size());
  for (std::size_t turn = 0; turn < plan_.makers.size(); ++turn) {
    const std::size_t seat = (first + turn) % plan_.makers.size();
    const NodeIndex node = plan_.makers[seat];
    if (roster_.may_build(seat) && timetable_.in_touch_since(node, now) != kForever &&
        timetable_.due(node, now) >= blocks())
      return node;
  }
  return kNoNode;
}

void StandInChain::drafted(NodeIndex maker, std::span<const TxIndex> draft, bool complete,
                           Duration asked_at) {
  if (!roster_.may_build(
          static_cast<std::size_t>(std::ranges::find(plan_.makers, maker) - plan_.makers.begin())))
    return;
  draft_ = Draft{asked_at};
  std::vector<RawTx> bodies;
  for (const TxIndex tx : draft) {
    if (tx >= plan_.transactions() || !spend_of(plan_, tx).payer.cheats_shops()) continue;
    saw(tx, asked_at);
    if (!has_seen(tx)) continue;
    draft_->payments.insert(tx);
    if (roster_.awaits_handover()) handed_over_[bodies.emplace_back(bodies_(tx)).id()] = tx;
  }
  if (complete) roster_.hand_over(std::move(bodies), standing_.size());
}

MadeBlock StandInChain::make_block(Duration now, Duration unix_time_at_start, bool with_bodies) {
  const Scenario::Chain& chain = plan_.scenario.chain;
  settlements_.made.push_back(now);
  update_roster(now);
  if (dice_.chance(chain.reorg_chance)) reorganise(now, std::chrono::sys_time(unix_time_at_start + now));
  MadeBlock block{
      .height = standing_.size() + 1,
      .hash = hash_of(blocks()),
      .time = std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(unix_time_at_start + now)),
      .makers = roster_.roster()};
  standing_.push_back({blocks(), block.time});
  // Block 1 stays, and so does any block that once had `reorg_depth` others on top of it.
  const std::size_t depth = chain.reorg_chance > 0 ? chain.reorg_depth : 0;
  block.final_height = final_height_ = std::max(final_height_, std::max(standing_.size(), depth + 1) - depth);

  for (auto next = transfers_.begin(); next != transfers_.end() && next->first <= blocks();
       next = transfers_.erase(next))
    carry_out(next->second);
  const Duration watched = watched_since(now);
  for (auto place = may_wait_.find_first(); place < holders_.size(); place = may_wait_.find_next(place)) {
    const Holder& holder = holders_[place];
    while (const auto tx =
               holder.payer.honest() ? next_in_turn(holder, now, watched) : next_of_cheat(holder, now)) {
      if (with_bodies) block.transactions.push_back(bodies_(*tx));
      confirm(*tx);
    }
    if (draft_ && holder.payer.cheats_shops()) note_turned_down(holder, draft_->asked_at);
    may_wait_[place] = !holder.waiting.empty();
  }
  draft_.reset();
  if (dice_.chance(chain.unrelayed) && blocks() > 1) add_unrelayed(block);
  std::ranges::sort(standing_.back().holders, {}, &Before::holder);
  for (const Before& before : standing_.back().holders)
    block.accounts.push_back({holders_[before.holder].key, holders_[before.holder].account});
  Undo& for_good = standing_[final_height_ - 1];
  for_good = {for_good.block, for_good.time};
  return block;
}

void StandInChain::update_roster(Duration now) {
  for (std::size_t seat = 0; seat < maker_keys_.size(); ++seat) {
    const std::optional<MakerKey>& key = maker_keys_[seat];
    if (key && timetable_.in_touch_since(plan_.makers[seat], now) <= now - kTimeToTellItsKey)
      roster_.heard_from(seat, *key, now);
  }
  const std::optional<Roster> before = roster_.roster();
  roster_.update(now, standing_.size(), final_height_, [&](const RawTx& payment) {
    const Undo& last_final = standing_.at(final_height_ - 1);
    const BlockNumber in = settlements_.settled_in[handed_over_.at(payment.id())];
    return (in != 0 && in <= last_final.block) || expiry_time(payment) <= last_final.time;
  });
  if (before && roster_.roster() != before) settlements_.roster_changes.push_back(now);
}

void StandInChain::reorganise(Duration now, std::chrono::sys_time<Duration> date) {
  if (standing_.size() <= final_height_) return;
  const std::size_t kept = standing_.size() - 1 - dice_.below(standing_.size() - final_height_);
  const Duration gap = std::min<Duration>(from_seconds(plan_.scenario.chain.interval), kLongestBetweenBlocks);
  if (lets_a_pledge_expire(standing_[kept - 1], date + gap)) return;
  settlements_.reorganisations.push_back(now);
  draft_.reset();
  roster_.dropped_above(kept);
  while (standing_.size() > kept) drop_block(now);
}

bool StandInChain::lets_a_pledge_expire(const Undo& parent,
                                        std::chrono::sys_time<Duration> next_draft) const {
  const auto would_expire = [&](Place spend) {
    const TxIndex tx = spend.second;
    const BlockNumber settled_in = settlements_.settled_in[tx];
    if (!has_seen(tx) || (settled_in != 0 && settled_in <= parent.block)) return false;
    const Seen& seen = seen_.at(tx);
    return is_last_call(seen.expiry, seen.newest_block, seen.expiry) && parent.time < seen.expiry &&
           seen.expiry <= next_draft;
  };
  return !plan_.makers.empty() && std::ranges::any_of(holders_, [&](const Holder& holder) {
    return holder.payer.cheats_shops() && std::ranges::any_of(holder.spends, would_expire);
  });
}

void StandInChain::drop_block(Duration now) {
  const Undo& undo = standing_.back();
  for (const Before& before : undo.holders) {
    Holder& holder = holders_[before.holder];
    holder.account = before.account;
    while (holder.settled > before.settled) {
      const Place place = holder.spends[--holder.settled];
      const TxIndex tx = place.second;
      const bool confirmed = settlements_.confirmed[tx];
      settlements_.undone.emplace(tx, Settling{undo.block, blocks(), confirmed});
      settlements_.settled_in[tx] = 0;
      settlements_.confirmed[tx] = false;
      if (has_seen(tx)) keep_waiting(place);
      if (confirmed && delay_dice_.chance(0.5))
        seen_.at(tx).at = now + from_seconds(plan_.scenario.chain.reorg_wait);
    }
  }
  // Under their old number, so that they keep their order.
  for (const Transfer& transfer : undo.transfers) transfers_.emplace(undo.block, transfer);
  if (settlements_.unrelayed.contains(undo.block)) settlements_.unrelayed[undo.block] = blocks();
  standing_.pop_back();
}

StandInChain::Holder& StandInChain::change(std::size_t place) {
  Holder& holder = holders_[place];
  if (std::exchange(holder.changed_in, blocks()) != blocks())
    standing_.back().holders.push_back({place, holder.account, holder.settled});
  return holder;
}

void StandInChain::carry_out(const Transfer& transfer) {
  standing_.back().transfers.push_back(transfer);
  Holder& holder = change(place_of(transfer.payer));
  holder.account.balance = transfer.sum ? holder.account.balance + *transfer.sum : 0;
  spend_nonces(holder, std::max(holder.account.next_nonce, transfer.next_nonce));
}

bool StandInChain::ripe(TxIndex tx, Duration now) const {
  const Scenario::Chain& chain = plan_.scenario.chain;
  const double wait = std::max(chain.confirms_after, spend_of(plan_, tx).races ? chain.races_last : 0);
  const Seen& seen = seen_.at(tx);
  if (!plan_.makers.empty() && is_last_call(seen.expiry, seen.newest_block, standing_.back().time))
    return true;
  return !timetable_.is_filler(blocks()) && now - seen.at >= from_seconds(wait);
}

// One node may lack a payment because it is slow, so the chain passes over only what two have lacked.
Duration StandInChain::watched_since(Duration now) const {
  const std::vector<Followed> nodes = followed(now);
  return nodes.empty() ? kForever : nodes[std::min<std::size_t>(1, nodes.size() - 1)].since;
}

std::optional<TxIndex> StandInChain::next_in_turn(const Holder& holder, Duration now,
                                                  Duration watched_since) const {
  if (holder.waiting.empty() || !ripe(holder.waiting.begin()->second, now)) return std::nullopt;
  for (std::size_t index = holder.settled; holder.spends[index] != *holder.waiting.begin(); ++index) {
    const Submission& missing = plan_.submissions[holder.spends[index].second];
    const Duration last_try =
        missing.at + std::chrono::seconds(plan_.scenario.retry_for(to_seconds(missing.at)));
    if (std::max({last_try, timetable_.in_touch_since(missing.node, now), watched_since}) > now - kPatience)
      return std::nullopt;
  }
  return holder.waiting.begin()->second;
}

bool StandInChain::may_take(const Holder& holder, TxIndex tx) const {
  const Spend spend = spend_of(plan_, tx);
  if (!plan_.makers.empty() && spend.payer.cheats_shops() && !(draft_ && draft_->payments.contains(tx)))
    return false;
  return standing_.back().time < seen_.at(tx).expiry && spend.cost() <= holder.account.balance;
}

std::optional<TxIndex> StandInChain::next_of_cheat(const Holder& holder, Duration now) const {
  std::optional<Place> first;
  for (const auto& [nonce, tx] : holder.waiting) {
    if (first && nonce > first->first) break;
    if (holder.payer.kind == Payer::Kind::kOverspender && nonce > holder.account.next_nonce) break;
    if (!ripe(tx, now) || !may_take(holder, tx)) continue;
    if (!first || seen_.at(tx).at < seen_.at(first->second).at) first = {nonce, tx};
  }
  return first ? std::optional(first->second) : std::nullopt;
}

void StandInChain::note_turned_down(const Holder& holder, Duration asked_at) {
  Holder rest{.account = holder.account};
  for (const auto& [nonce, tx] : holder.waiting) {
    if (nonce != rest.account.next_nonce || !may_take(rest, tx)) {
      settlements_.turned_down[tx] = asked_at;
      continue;
    }
    settlements_.turned_down.erase(tx);
    rest.account = {rest.account.balance - spend_of(plan_, tx).cost(), nonce + 1};
  }
}

void StandInChain::confirm(TxIndex tx) {
  settlements_.confirmed[tx] = true;
  spend_nonces(change(holder_of_[tx]), spend_of(plan_, tx).nonce + 1);
}

void StandInChain::add_unrelayed(MadeBlock& block) {
  const RawTx& payment = block.transactions.emplace_back(bodies_(plan_.unrelayed(blocks())));
  block.accounts.push_back({payment.header().sender, Account{0, 1}});
  settlements_.unrelayed[blocks()] = 0;
}

void StandInChain::spend_nonces(Holder& holder, std::uint64_t next_nonce) {
  holder.account.next_nonce = next_nonce;
  for (; holder.settled < holder.spends.size() && holder.spends[holder.settled].first < next_nonce;
       ++holder.settled) {
    const TxIndex tx = holder.spends[holder.settled].second;
    const Spend spend = spend_of(plan_, tx);
    settlements_.settled_in[tx] = blocks();
    settlements_.turned_down.erase(tx);
    holder.waiting.erase(holder.spends[holder.settled]);
    // Fresh funds that were never spent are taken back, or they would cover the next payment early.
    if (settlements_.confirmed[tx] || spend.payer.kind == Payer::Kind::kHandToMouth)
      holder.account.balance -= spend.cost();
  }
}

}  // namespace larkspur::lab
