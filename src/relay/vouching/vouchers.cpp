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

std::vector<wire::SenderTag> Vouchers::take_changed() {
  if (std::exchange(any_deafness_changed_, false)) follow_deafness();
  return std::exchange(changed_, {});
}

void Vouchers::majority_changed() {
  for (const PeerId peer : context_.links.outbound()) {
    if (!sources_[peer]) continue;
    for (const auto& [sender, record] : sources_[peer]->records) changed_.push_back(sender);
  }
}

void Vouchers::follow_deafness() {
  const std::vector<PeerId>& outbound = context_.links.outbound();
  OfPeers<const Source*> hearing, changed;
  std::size_t deaf = 0;
  for (const PeerId peer : outbound) {
    if (!sources_[peer]) continue;
    Source& source = *sources_[peer];
    if (source.deafness_changed) changed.push_back(&source);
    const bool is_or_was_deaf = std::exchange(source.deafness_changed, false) || source.deafness != 0;
    is_or_was_deaf ? void(++deaf) : hearing.push_back(&source);
  }
  const std::size_t half = outbound.size() / 2;
  if (deaf > half) hearing.insert(hearing.end(), changed.begin(), changed.end());
  // The longest lists may be hostile. Without a shorter one they make no majority, so they need no reading.
  std::ranges::sort(hearing, std::greater{}, [](const Source* source) { return source->records.size(); });
  for (std::size_t index = half - std::min(deaf, half); index < hearing.size(); ++index) {
    for (const auto& [sender, record] : hearing[index]->records) changed_.push_back(sender);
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
  source.said_deafness = doubts.deafness;
  source.more = doubts.more;
  source.told_all |= !doubts.more;
  source.taken += doubts.doubts.size();
  if (source.taken >= wire::kDoubtWindow / 2) ask_for_more(now);
  count_hearing(now);
}

void Vouchers::tallied(Time now, PeerId peer) {
  if (!context_.settings.chain_ledger || !sources_[peer] || !sources_[peer]->more) return;
  sources_[peer]->told_all = false;
  count_hearing(now);
}

void Vouchers::ask_for_more(Time now) {
  constexpr std::size_t kWindowBytes = wire::kDoubtWindow * wire::kDoubtSize;
  const auto renew = [&](PeerId peer) {
    sources_[peer]->taken = 0;
    context_.links.send(peer, wire::GetDoubts{});
  };
  const std::vector<PeerId>& sources = context_.links.sources();
  OfPeers<PeerId> waiting;
  for (const PeerId peer : sources) {
    if (!sources_[peer] || sources_[peer]->taken < wire::kDoubtWindow / 2) continue;
    // The rest of the last window may be on its way.
    context_.budgets.affords(peer, 2 * kWindowBytes) ? renew(peer) : waiting.push_back(peer);
  }
  // Inbound sources may all be hostile, and so may one of two.
  if (context_.links.outbound().empty() || 2 * waiting.size() < sources.size() ||
      (waiting.size() == 1 && sources.size() > 1) || free_until_ > now)
    return;
  free_until_ = std::max(free_until_, now - tuning::kFreeTimeSavedUp);
  for (const PeerId peer : waiting) {
    const std::size_t given = std::min(sources_[peer]->taken, wire::kDoubtWindow);
    free_until_ += tuning::kTimeOfFreeDoubt * static_cast<std::int64_t>(given);
    context_.budgets.waive(peer, given * wire::kDoubtSize);
    renew(peer);
  }
}

void Vouchers::lift(Time now, PeerId peer, Record& record) {
  Source& source = *sources_[peer];
  std::vector<Lift>& lifts = record.lifts;
  source.extra_lifts -= record.extra_lifts();
  while (!lifts.empty() && lifts.back().from >= record.from) lifts.pop_back();
  const auto second_of = [](Time time) { return std::chrono::floor<std::chrono::seconds>(time); };
  const bool crowded = source.extra_lifts + record.extra_lifts() >= most_records(peer) / 4;
  if (lifts.size() >= 2 && (crowded || second_of(lifts.back().at) == second_of(now))) {
    lifts.back().at = now;
  } else {
    lifts.push_back({record.from, now});
  }
  if (lifts.capacity() > 2 * lifts.size()) lifts.shrink_to_fit();
  source.extra_lifts += record.extra_lifts();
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
    if (record.lifts.empty()) source.lifted.push({now, doubt.sender});
    lift(now, peer, record);
  }
  record.hops = doubt.hops;
  if (context_.links[peer].outbound()) changed_.push_back(doubt.sender);
  return std::exchange(record.from, doubt.from) != doubt.from;
}

std::uint8_t Vouchers::place_of(const wire::SenderTag& sender) const {
  return static_cast<std::uint8_t>(SaltedHasher{salt_}(sender));
}

void Vouchers::forget_lifted(Time now, Source& source) {
  const Time long_ago = now - tuning::kBreakRemembered;
  while (!source.lifted.empty() && source.lifted.front().first < long_ago) {
    const wire::SenderTag sender = source.lifted.pop()->second;
    Record& record = source.records[sender];
    const auto kept = std::ranges::lower_bound(record.lifts, long_ago, {}, &Lift::at);
    if (kept != record.lifts.begin()) {
      Time& forgotten = source.forgotten.try_emplace(place_of(sender), kLongAgo).first->second;
      forgotten = std::max(forgotten, std::prev(kept)->at);
      source.extra_lifts -= record.extra_lifts();
      record.lifts = std::vector(kept, record.lifts.end());
      source.extra_lifts += record.extra_lifts();
    }
    if (!record.lifts.empty()) {
      source.lifted.push({now, sender});
    } else if (record.from == kNoDoubt) {
      source.records.erase(sender);
    }
  }
}

void Vouchers::begin_lapse(Time now, std::vector<PeerId> late) {
  lapses_.back().until = now;
  std::erase_if(lapses_, [&](const Lapse& each) { return std::ranges::includes(late, each.late); });
  lapses_.push_back({std::move(late)});
}

void Vouchers::keep_lapses(std::size_t most) {
  for (; lapses_.size() > most; lapses_.erase(lapses_.begin())) {
    for (const PeerId peer : lapses_.front().late) {
      if (sources_[peer])
        sources_[peer]->hears_since = std::max(sources_[peer]->hears_since, lapses_.front().until);
    }
  }
}

void Vouchers::count_hearing(Time now) {
  const std::vector<PeerId>& sources = context_.links.sources();
  bool changed = counted_ != sources;
  if (changed) {
    begin_lapse(now, {});
    keep_lapses(1);
    for (const PeerId peer : counted_) {
      if (sources_[peer] && std::ranges::count(sources, peer) == 0) sources_[peer]->hears_since = kNever;
    }
    too_few_until_.resize(std::max(too_few_until_.size(), counted_.size() / 2 + 1), kLongAgo);
    for (std::size_t count = sources.size() / 2 + 1; count <= counted_.size() / 2; ++count)
      too_few_until_[count] = now;
    counted_ = sources;
  }
  std::vector<PeerId> late;
  for (const PeerId peer : sources) {
    if (!sources_[peer]) continue;
    Source& source = *sources_[peer];
    const bool says_so = source.told_all && !source.overflowed && source.said_deafness == 0;
    const bool hears = says_so && checker_.complete_with(now, peer, tuning::kKeepingUp);
    if (says_so && !hears) late.push_back(peer);
    const Time since = says_so ? std::min(source.hears_since, now) : kNever;
    changed |= std::exchange(source.hears_since, since) != since;
    const std::uint8_t deafness = hears ? 0 : std::max<std::uint8_t>(source.said_deafness, 1);
    if (std::exchange(source.deafness, deafness) != deafness && context_.links[peer].outbound())
      source.deafness_changed = any_deafness_changed_ = true;
  }
  std::ranges::sort(late);
  if (late != lapses_.back().late) {
    begin_lapse(now, std::move(late));
    keep_lapses(tuning::kMostLapses);
    changed = true;
  }
  losses_ += changed ? 1 : 0;
}

void Vouchers::review(Time now) {
  if (!context_.settings.chain_ledger) return;
  for (const PeerId peer : context_.links.all()) {
    ask(peer);
    if (!sources_[peer]) continue;
    Source& source = *sources_[peer];
    forget_lifted(now, source);
    // On this link, the end of a new list could not be told from a change that was on its way.
    if (source.overflowed && source.records.size() <= most_records(peer) / 2)
      context_.links.schedule_disconnect(peer, Drop::Why::kSilent);
  }
  ask_for_more(now);
  count_hearing(now);
}

Time Vouchers::since(PeerId peer, const Header& header, Position position,
                     std::span<const Prerequisite> run) const {
  if (!sources_[peer]) return kNever;
  const Source& source = *sources_[peer];
  const wire::SenderTag sender = wire::tag_of(header.sender);
  Time since = std::max(source.hears_since, checker_.held_since(peer, position));
  if (const auto found = source.forgotten.find(place_of(sender)); found != source.forgotten.end())
    since = std::max(since, found->second);
  if (const auto found = source.records.find(sender); found != source.records.end()) {
    if (found->second.from <= header.conflict_key) return kNever;
    const std::vector<Lift>& lifts = found->second.lifts;
    const auto higher = std::ranges::upper_bound(lifts, header.conflict_key, {}, &Lift::from);
    if (higher != lifts.begin()) since = std::max(since, std::prev(higher)->at);
  }
  if (since == kNever || run.empty()) return since;
  // A run may have thousands of entries, nearly all of which the source had long held by then.
  const Position all_before = checker_.holds_all_before(peer, since);
  for (const auto& [earlier, until] : run) {
    if (earlier >= all_before && until > since)
      since = std::max(since, std::min(checker_.held_since(peer, earlier), until));
  }
  return since;
}

Time Vouchers::since(const Header& header, Position position, std::span<const Prerequisite> run) const {
  OfPeers<std::pair<PeerId, Time>> by_peer;
  for (const PeerId peer : counted_) by_peer.emplace_back(peer, since(peer, header, position, run));
  OfPeers<Time> times;
  Time since = kLongAgo;
  for (const auto& [late, until] : lapses_) {
    times.clear();
    for (const auto& [peer, time] : by_peer)
      times.push_back(std::ranges::binary_search(late, peer) ? kNever : time);
    since = std::max(since, std::min(until, reached_by_most(times, counted_.size()).value_or(kNever)));
  }
  // Before some sources left, it took more of them.
  for (std::size_t count = counted_.size() / 2 + 1; count < too_few_until_.size(); ++count)
    since = std::max(since, std::min(too_few_until_[count], count < times.size() ? times[count] : kNever));
  return since;
}

bool Vouchers::doubted(const wire::SenderTag& sender) const {
  return std::ranges::any_of(context_.links.outbound(), [&](PeerId peer) {
    if (!sources_[peer]) return false;
    const auto found = sources_[peer]->records.find(sender);
    return found != sources_[peer]->records.end() && found->second.from != kNoDoubt;
  });
}

bool Vouchers::any_doubted() const {
  return std::ranges::any_of(context_.links.outbound(),
                             [&](PeerId peer) { return sources_[peer] && !sources_[peer]->records.empty(); });
}

std::uint64_t Vouchers::first_lacked(PeerId peer, std::span<const KeyedEntry> entries) const {
  const PositionSet& lacks = checker_.lacks(peer);
  const auto found = std::ranges::find_if(entries, [&](const KeyedEntry& each) {
    return lacks.contains(each.position) && entry_at(context_.pool, each.position).fate == Fate::kOpen;
  });
  return found == entries.end() ? kNoDoubt : found->conflict_key;
}

Vouchers::PassedOn Vouchers::passed_on(const wire::SenderTag& sender, std::uint8_t most_hops) const {
  if (!context_.settings.chain_ledger || !doubted(sender)) return {{sender}};
  const std::vector<PeerId>& outbound = context_.links.outbound();
  const auto entries = context_.settings.listens ? policy_.entries_of(sender) : std::vector<KeyedEntry>{};
  struct Objection {
    std::uint64_t from = kNoDoubt;  // for any reason
    std::uint64_t lacks_from = kNoDoubt;
    std::uint8_t hops = 0;  // of its doubt or its deafness, counting the one to us
  };
  OfPeers<Objection> objections;
  bool heard_and_doubted = false;
  for (const PeerId peer : outbound) {
    if (!sources_[peer]) continue;
    const Source& source = *sources_[peer];
    const std::uint64_t lacked = source.deafness == 0 ? first_lacked(peer, entries) : kNoDoubt;
    const auto found = source.records.find(sender);
    if (source.deafness > 0 && source.deafness <= most_hops) {
      objections.push_back({0, lacked, source.deafness});
    } else if (found != source.records.end() && found->second.from != kNoDoubt &&
               found->second.hops < most_hops) {
      heard_and_doubted = true;
      objections.push_back(
          {std::min(lacked, found->second.from), lacked, static_cast<std::uint8_t>(found->second.hops + 1)});
    } else if (lacked != kNoDoubt) {
      objections.push_back({lacked, lacked});
    }
  }
  if (!heard_and_doubted || objections.size() <= outbound.size() / 2) return {{sender}};
  std::ranges::sort(objections, {}, &Objection::from);
  PassedOn passed{{sender, objections[outbound.size() / 2].from}};
  OfPeers<std::uint8_t> hops;
  for (const Objection& each : objections) {
    // A lack counts as near even beside a doubt. That may be our own come back, and its hops would go up and
    // down.
    if (each.from <= passed.from) hops.push_back(each.lacks_from <= passed.from ? 0 : each.hops);
    passed.by_lack |= each.lacks_from <= passed.from;
  }
  passed.hops = reached_by_most(hops, outbound.size()).value_or(0);
  return passed;
}

wire::Doubt Vouchers::deafness_passed_on() const {
  if (!context_.settings.chain_ledger) return {};
  OfPeers<std::uint8_t> further;
  for (const PeerId peer : context_.links.outbound()) {
    if (is_deaf(peer) && sources_[peer]->deafness <= wire::kMaxDoubtHops)
      further.push_back(sources_[peer]->deafness);
  }
  const auto hops = reached_by_most(further, context_.links.outbound().size());
  return hops ? wire::Doubt{.from = 0, .hops = *hops} : wire::Doubt{};
}

}  // namespace larkspur
