#include "peers/outbound_selector.hpp"

#include <bit>

#include "peers/retry.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// journal/discovery.md has the reasons for these.
constexpr std::size_t kPublicTried = wire::kMaxAddresses;
constexpr std::size_t kHomeTried = 64;
constexpr Rate kDials{30ms, 64};        // about what `kMostDials` allows if all time out
constexpr std::size_t kMostDials = 64;  // at once, of all kinds together
constexpr Duration kAgeWithABook = 10min;

// A link that ends sooner than this counts as a failed attempt.
constexpr Duration kProvenAfter = 10s;
constexpr std::uint8_t kFailuresToForget = 3;
constexpr Duration kAnchorForgottenAfter = 72h;

bool has_entries(const std::optional<SavedBook>& saved) { return saved && !saved->entries.empty(); }

// A node that starts with a book acts as if it had been running for a while.
Time birth(Time now, const std::optional<SavedBook>& saved) {
  return has_entries(saved) ? now - kAgeWithABook : now;
}

}  // namespace

OutboundSelector::OutboundSelector(Time now, Options options, const std::optional<SavedBook>& saved,
                                   Random& random)
    : random_(random),
      book_(saved ? saved->key : AddressBook::draw_key(random),
            std::max(options.listens ? kPublicTried : kHomeTried, 4 * options.slots)),
      table_(options.slots),
      seeds_(now, birth(now, saved), options.seeds, options.listens, has_entries(saved)),
      links_(options.listens),
      visits_(now, birth(now, saved), options.listens),
      dials_(kDials),
      anchors_to_ask_(options.asks_anchors ? options.slots : 0),
      due_(now),
      polled_at_(now) {
  if (!saved) return;
  std::vector<Fallback> fallbacks;
  for (const auto& [address, role, absence] : saved->entries) {
    if (role == SavedBook::Role::kFallback) {
      Fallback& fallback = fallbacks.emplace_back(Fallback{{book_.rank_of(address), address}});
      fallback.dials = absence.count() > 0 ? 1 : 0;
      fallback.first_tried_at = now - absence;
      continue;
    }
    TriedAddress* entry = book_.prove(now, address, std::nullopt);
    if (entry == nullptr && role == SavedBook::Role::kAnchor) {
      book_.add_senior({.rank = book_.rank_of(address),
                        .address = address,
                        .state = TriedAddress::State::kDown,
                        .anchor = true,
                        .answered_at = now - absence});
    }
    if (entry == nullptr) continue;
    entry->anchor = role != SavedBook::Role::kTried;
    entry->tried_at = kLongAgo;
    entry->answered_at = now - absence;
    if (role == SavedBook::Role::kFirstHop) table_.set_first_hop(entry->rank);
  }
  book_.restore_fallbacks(fallbacks);
}

SavedBook OutboundSelector::save() const {
  using enum SavedBook::Role;
  SavedBook saved{.key = book_.key()};
  const auto add = [&](const NetAddress& address, SavedBook::Role role, bool fails, Time since) {
    const Duration absence =
        fails ? std::clamp<Duration>(polled_at_ - since, {}, SavedBook::kLongestAbsence) : Duration{};
    saved.entries.push_back({address, role, std::chrono::duration_cast<SavedBook::Absence>(absence)});
  };
  for (const TriedAddress& entry : book_.tried()) {
    const auto role = entry.rank == table_.first_hop() ? kFirstHop : entry.anchor ? kAnchor : kTried;
    add(entry.address, role, entry.state == TriedAddress::State::kDown, entry.answered_at);
  }
  for (const TriedAddress& senior : book_.seniors()) add(senior.address, kAnchor, true, senior.answered_at);
  // Without them, a node that restarts on a small side of a partition would know nobody there.
  for (const AddressBook::Bucket& bucket : book_.buckets()) {
    for (const Fallback& fallback : bucket.fallbacks) {
      if (!book_.tried().empty())
        add(fallback.address, kFallback, fallback.keeps_failing(), fallback.first_tried_at);
    }
  }
  return saved;
}

std::optional<Dial> OutboundSelector::poll_dial(Time now) {
  polled_at_ = now;
  if (now < due_) return std::nullopt;
  DialSearch search{now, book_, table_};
  std::optional<DialAttempt> attempt;
  if (table_.dials() < kMostDials && search.has_come(dials_.ready_at())) {
    attempt = seeds_.next(search);
    if (!attempt) attempt = links_.next(search);
    if (!attempt) attempt = visits_.next(search);
  }
  due_ = attempt ? now : search.retry_at;
  if (!attempt) return std::nullopt;

  dials_.spend(now);
  book_.note_dial(now, attempt->address);
  if (attempt->source) book_.charge(now, *attempt->source);
  return Dial{.ticket = table_.add(*attempt),
              .seed = attempt->kind == DialAttempt::Kind::kSeed ? std::optional(attempt->seed) : std::nullopt,
              .address = attempt->address,
              .visit = !attempt->wants_link()};
}

wire::Introduce OutboundSelector::reached(Time now, DialTicket ticket, const NetAddress& address) {
  using enum wire::Introduce::Purpose;
  DialAttempt& attempt = table_[ticket];
  if (attempt.kind == DialAttempt::Kind::kSeed) attempt.address = address;
  if (attempt.kind == DialAttempt::Kind::kFeeler) return {.purpose = kVisit};
  if (!attempt.wants_link()) return {.purpose = kVisit, .wanted = wire::kMaxAddresses};
  // A peer that comes and goes would otherwise cost a long answer each time.
  TriedAddress* entry = book_.find(attempt.address);
  const bool insists = entry != nullptr && LinkSchedule::try_insisting(now, *entry, table_);
  const bool asks = !insists && (entry == nullptr || !entry->anchor || anchors_to_ask_ > 0);
  if (anchors_to_ask_ > 0) --anchors_to_ask_;
  return {.purpose = insists || links_.is_urgent(table_) ? kLinkUrgently : kLink,
          .wanted = static_cast<std::uint16_t>(asks ? wire::kMaxAddresses : 0)};
}

DialAttempt OutboundSelector::finish(Time now, DialTicket ticket) {
  due_ = now;
  const DialAttempt attempt = table_.remove(ticket);
  if (attempt.kind == DialAttempt::Kind::kSeed) seeds_.finished(now, attempt.seed, random_);
  return attempt;
}

OutboundSelector::Outcome OutboundSelector::answered(Time now, DialTicket ticket,
                                                     const wire::Addresses& answer) {
  const DialAttempt attempt = finish(now, ticket);
  const bool known = book_.find(attempt.address) != nullptr;
  if (attempt.kind == DialAttempt::Kind::kReclaim) {
    answer.kind == wire::Addresses::Kind::kWelcome ? book_.make_way_for(attempt.address)
                                                   : mark_down(now, attempt.address, /*for_good=*/false);
  }
  TriedAddress* entry = book_.prove(now, attempt.address, attempt.source);
  if (table_.links() > 0) book_.forget_dead_fallbacks(now - kAnchorForgottenAfter);
  book_.hear(now, attempt.address, answer.addresses);
  if (attempt.kind == DialAttempt::Kind::kSeed) seeds_.answered(attempt.seed);
  if (attempt.kind == DialAttempt::Kind::kFetch) visits_.fetch_answered(now, random_);
  if (entry == nullptr) return {};

  Outcome outcome;
  if (!entry->anchor) entry->failures = 0;
  if (attempt.wants_link() && answer.kind == wire::Addresses::Kind::kWelcome) {
    outcome = link(now, ticket, attempt, *entry);
  } else if (attempt.wants_link()) {
    entry->state = TriedAddress::State::kFull;
    links_.refused();
  }
  outcome.newly_tried = !known;
  return outcome;
}

OutboundSelector::Outcome OutboundSelector::link(Time now, DialTicket ticket, DialAttempt attempt,
                                                 TriedAddress& entry) {
  attempt.rank = entry.rank;  // it may have become a spare during the dial, or taken its group
  Outcome outcome{.linked = true, .displaced = table_.link_of(attempt.rank)};
  const bool spare_too_many = !table_.needs_spares() &&
                              std::max(table_.standing(attempt.rank), table_.worst_standing()) >= kBestSpare;
  if (!outcome.displaced && (table_.full() || spare_too_many)) {
    if (table_.worst_standing() < table_.standing(attempt.rank)) return {};
    outcome.displaced = table_.worst_link();
  }
  if (outcome.displaced) {
    if (TriedAddress* former = book_.find(finish(now, *outcome.displaced).address)) former->anchor = false;
  }
  entry.anchor = true;
  table_.make_link(now, ticket, attempt);
  links_.linked(table_);
  return outcome;
}

void OutboundSelector::failed(Time now, DialTicket ticket, DialFailure failure) {
  const DialAttempt attempt = finish(now, ticket);
  if (attempt.kind == DialAttempt::Kind::kSeed) return seeds_.failed(now, attempt.seed, failure);
  if (attempt.kind == DialAttempt::Kind::kFetch) visits_.fetch_failed(now);
  if (attempt.wants_link()) links_.failed(table_);
  book_.disprove(now, attempt.address, attempt.source);
  // A visit that fails says nothing against a link that works.
  if (attempt.kind == DialAttempt::Kind::kReclaim || !table_.is_linked(attempt.rank))
    mark_down(now, attempt.address, failure == DialFailure::kLasting);
}

void OutboundSelector::lost(Time now, DialTicket ticket, bool misbehaved) {
  const DialAttempt attempt = finish(now, ticket);
  if (TriedAddress* entry = book_.find(attempt.address)) {
    entry->answered_at = now;
    if (now - attempt.since >= kProvenAfter) entry->failures = 0;
  }
  mark_down(now, attempt.address, misbehaved);
  limit_missing_anchors();
}

void OutboundSelector::mark_down(Time now, const NetAddress& address, bool for_good) {
  if (for_good) {
    book_.ban(address, now + ban_for(address));
    // In a small network there may be nobody else to hear of it from again.
    if (table_.links() > 0) return book_.forget(address);
  }
  TriedAddress* entry = book_.find(address);
  if (entry == nullptr) return;
  entry->state = TriedAddress::State::kDown;
  entry->tried_at = for_good ? now + ban_for(address) : now;
  retry::count_failure(entry->failures);
  const bool given_up =
      entry->anchor ? now - entry->answered_at > kAnchorForgottenAfter : entry->failures >= kFailuresToForget;
  // With no link at all, the fault is more likely ours.
  if (given_up && table_.links() > 0) book_.forget(address);
}

void OutboundSelector::limit_missing_anchors() {
  TriedAddress* oldest = nullptr;
  std::size_t missing = 0;
  for (TriedAddress& entry : book_.tried()) {
    if (!entry.anchor || table_.is_linked(entry.rank) || entry.rank == table_.first_hop()) continue;
    ++missing;
    if (oldest == nullptr || entry.answered_at < oldest->answered_at) oldest = &entry;
  }
  if (missing > 2 * table_.slots()) oldest->anchor = false;
}

void OutboundSelector::hear(Time now, const NetAddress& source, std::span<const NetAddress> addresses) {
  book_.hear(now, source, addresses);
  due_ = now;
}

void OutboundSelector::hear_caller(Time now, const NetAddress& caller, const NetAddress& claimed) {
  book_.hear_caller(now, caller, claimed);
  due_ = std::min(due_, std::max(now, visits_.next_feeler_at()));
}

}  // namespace larkspur
