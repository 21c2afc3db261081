#include "relay/vouching/vouchers.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur {
namespace {

template <typename T>
using OfPeers = boost::container::small_vector<T, tuning::kOutboundLinks>;

// The least value that over half of `count` peers are at or below, if so many have one.
template <typename T>
std::optional<T> reached_by_most(OfPeers<T>& values, std::size_t count) {
  if (values.size() <= count / 2) return std::nullopt;
  std::ranges::sort(values);
  return values[count / 2];
}

}  // namespace

void Vouchers::connected(Time now, PeerId peer) {
  if (!context_.settings.chain_ledger) return;
  sources_.reset(peer);
  if (context_.links[peer].outbound()) majority_changed();
  count_hearing(now);
}

void Vouchers::disconnected(Time now, PeerId peer) {
  if (!context_.settings.chain_ledger) return;
  if (std::ranges::count(counted_, peer) > 0) {
    majority_changed();
    if (sources_[peer]) {
      for (const auto& [sender, record] : sources_[peer]->records) changed_.push_back(sender);
    }
  }
  sources_.reset(peer);
  count_hearing(now);
}

void Vouchers::majority_changed() {
  for (const PeerId peer : context_.links.outbound()) {
    if (!sources_[peer]) continue;
    for (const auto& [sender, record] : sources_[peer]->records) changed_.push_back(sender);
  }
}

void Vouchers::ask(PeerId peer) {
  Links& links = context_.links;
  if (!context_.settings.chain_ledger || sources_[peer] || !links.is_source(peer) ||
      (links[peer].features & wire::kVouching) == 0)
    return;
  sources_[peer] = std::make_unique<Source>(Source{decltype(Source::records)(0, SaltedHasher{salt_})});
  links.send(peer, wire::GetDoubts{});
}

std::size_t Vouchers::most_records(PeerId peer) const {
  return context_.links[peer].outbound()
             ? tuning::kMostDoubtedSenders
             : tuning::kMostDoubtedSenders * tuning::kOutboundLinks / tuning::kAllLinks;
}

void Vouchers::receive(Time now, PeerId peer, const wire::Doubts& doubts) {
  if (!context_.settings.chain_ledger || !sources_[peer]) return;
  Source& source = *sources_[peer];
  std::vector<wire::SenderTag> reported;
  for (const wire::Doubt& doubt : doubts.doubts) {
    if (note(now, peer, doubt)) reported.push_back(doubt.sender);
  }
  if (!reported.empty()) {
    ++reports_;
    last_reported_ = std::move(reported);
  }
  source.deafness = doubts.deafness;
  source.told_all |= !doubts.more;
  count_hearing(now);
}

bool Vouchers::note(Time now, PeerId peer, const wire::Doubt& doubt) {
  Source& source = *sources_[peer];
  if (!source.records.contains(doubt.sender)) {
    if (doubt.from == kNoDoubt) return false;
    source.overflowed |= source.records.size() >= most_records(peer);
    if (source.overflowed) return false;
  }
  Record& record = source.records[doubt.sender];
  if (doubt.from > record.from) {
    if (record.lifted_from == kNoDoubt) source.lifted.push({now, doubt.sender});
    record.lifted_from = std::min(record.lifted_from, record.from);
    record.lifted_at = now;
  }
  record.hops = doubt.hops;
  if (context_.links[peer].outbound()) changed_.push_back(doubt.sender);
  return std::exchange(record.from, doubt.from) != doubt.from;
}

void Vouchers::forget_lifted(Time now, Source& source) {
  const Time long_ago = now - tuning::kBreakRemembered;
  while (!source.lifted.empty() && source.lifted.front().first < long_ago) {
    const wire::SenderTag sender = source.lifted.pop()->second;
    Record& record = source.records[sender];
    if (record.lifted_at >= long_ago) {
      source.lifted.push({now, sender});
      continue;
    }
    record.lifted_from = kNoDoubt;
    if (record.from == kNoDoubt) source.records.erase(sender);
    ++gains_;
  }
}

void Vouchers::count_hearing(Time now) {
  const std::vector<PeerId>& sources = context_.links.sources();
  bool changed = counted_ != sources;
  if (changed) counted_ = sources;
  std::size_t count = 0;
  for (const PeerId peer : sources) {
    if (!sources_[peer]) continue;
    Source& source = *sources_[peer];
    const bool hears = source.told_all && !source.overflowed && source.deafness == 0 &&
                       checker_.complete_with(now, peer, tuning::kKeepingUp);
    changed |= std::exchange(source.hears, hears) != hears;
    count += hears ? 1 : 0;
  }
  hearing_since_ = 2 * count > sources.size() ? std::min(hearing_since_, now) : kNever;
  losses_ += changed ? 1 : 0;
}

void Vouchers::review(Time now) {
  if (!context_.settings.chain_ledger) return;
  for (const PeerId peer : context_.links.all()) {
    ask(peer);
    if (!sources_[peer]) continue;
    Source& source = *sources_[peer];
    forget_lifted(now, source);
    if (!source.overflowed || source.records.size() > most_records(peer) / 2) continue;
    source.overflowed = source.told_all = false;
    context_.links.send(peer, wire::GetDoubts{});
  }
  count_hearing(now);
}

Time Vouchers::since(PeerId peer, const Header& header, std::span<const Position> run) const {
  if (!sources_[peer] || !sources_[peer]->hears) return kNever;
  const auto& records = sources_[peer]->records;
  Time since = kLongAgo;
  if (const auto found = records.find(wire::tag_of(header.sender)); found != records.end()) {
    if (found->second.from <= header.conflict_key) return kNever;
    if (found->second.lifted_from <= header.conflict_key) since = found->second.lifted_at;
  }
  const Position all_before = checker_.holds_all_before(peer);
  for (const Position position : run) {
    if (position < all_before) continue;
    const Time held = checker_.held_since(peer, position);
    if (held > since && !is_settled(entry_at(context_.pool, position).fate)) since = held;
    if (since == kNever) break;
  }
  return since;
}

Time Vouchers::since(const Header& header, std::span<const Position> run) const {
  if (hearing_since_ == kNever) return kNever;
  // A run may have thousands of entries, nearly all of which every source has long held.
  Position all_before = context_.pool.end();
  for (const PeerId peer : counted_) {
    if (sources_[peer] && sources_[peer]->hears)
      all_before = std::min(all_before, checker_.holds_all_before(peer));
  }
  std::vector<Position> rest;
  std::ranges::copy_if(run, std::back_inserter(rest),
                       [&](Position position) { return position >= all_before; });
  OfPeers<Time> times;
  for (const PeerId peer : counted_) times.push_back(since(peer, header, rest));
  return std::max(hearing_since_, reached_by_most(times, counted_.size()).value_or(kNever));
}

wire::Doubt Vouchers::passed_on(const wire::SenderTag& sender) const {
  if (!context_.settings.chain_ledger) return {sender};
  const std::vector<PeerId>& outbound = context_.links.outbound();
  OfPeers<const Record*> records;
  OfPeers<std::uint64_t> keys;
  for (const PeerId peer : outbound) {
    if (!sources_[peer]) continue;
    const auto found = sources_[peer]->records.find(sender);
    if (found == sources_[peer]->records.end() || found->second.hops >= wire::kMaxDoubtHops) continue;
    records.push_back(&found->second);
    keys.push_back(found->second.from);
  }
  const std::uint64_t from = reached_by_most(keys, outbound.size()).value_or(kNoDoubt);
  if (from == kNoDoubt) return {sender};
  OfPeers<unsigned> hops;
  for (const Record* record : records) {
    if (record->from <= from) hops.push_back(record->hops + 1U);
  }
  return {sender, from, static_cast<std::uint8_t>(reached_by_most(hops, outbound.size()).value_or(0))};
}

std::uint8_t Vouchers::deafness_passed_on() const {
  if (!context_.settings.chain_ledger) return 0;
  OfPeers<unsigned> further;
  for (const PeerId peer : context_.links.outbound()) {
    const unsigned deafness = sources_[peer] ? sources_[peer]->deafness : 0;
    if (deafness > 0 && deafness <= wire::kMaxDoubtHops) further.push_back(deafness + 1);
  }
  return static_cast<std::uint8_t>(reached_by_most(further, context_.links.outbound().size()).value_or(0));
}

}  // namespace larkspur
