// What a scout makes of how its dials end. scout_choice.cpp has whom it dials.
#include "peers/scout.hpp"

#include <bit>

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using State = Contact::State;

// journal/discovery.md has the reasons for these.
constexpr std::size_t kPublicContacts = wire::kMaxAddresses;
constexpr std::size_t kHomeContacts = 64;
constexpr Rate kDials{50ms, 40};
constexpr Rate kSeedDials{100ms, 24};  // of those, so that many missing seeds leave turns for links
constexpr Rate kTests{125ms, 64};

// The wait between two requests for addresses is this share of the node's age, within limits.
constexpr int kAsksInALifetime = 8;
constexpr Duration kLeastAskWait = 3s;
constexpr Duration kMostPublicAskWait = 30s;
constexpr Duration kMostHomeAskWait = 30min;
constexpr Duration kAgeWithABook = 10min;
// With a book, seeds hear of a restart only if the book has not helped by then.
constexpr Duration kHeadStartOfABook = 1s;

// A link that ends sooner than this counts as a failed attempt.
constexpr Duration kProvenAfter = 10s;
constexpr std::uint8_t kFailuresToForget = 3;
constexpr Duration kRegularForgottenAfter = 72h;
constexpr unsigned kRefusalsToInsist = 2;
// Evictions are few. When slots are scarce, nodes that want a third link must not use them up.
constexpr std::size_t kLinksToInsistOn = 2;

void count_failure(std::uint8_t& failures) { failures += failures < UINT8_MAX ? 1 : 0; }

AddressBook::Key draw_key(Random& random) {
  return std::bit_cast<AddressBook::Key>(std::array{random.bits(), random.bits()});
}

}  // namespace

Scout::Scout(Time now, Options options, const std::optional<SavedBook>& saved, Random& random)
    : options_(options),
      random_(random),
      book_(saved ? saved->key : draw_key(random),
            std::max(options.listens ? kPublicContacts : kHomeContacts, 4 * options.slots)),
      seeds_(options.seeds),
      dials_(kDials),
      seed_dials_(kSeedDials),
      tests_(kTests),
      born_(now),
      ask_at_(now + kLeastAskWait),
      due_(now) {
  if (!saved || saved->entries.empty()) return;
  born_ -= kAgeWithABook;
  for (Seed& seed : seeds_) seed = {.wanted = options.listens, .tried_at = now + kHeadStartOfABook};
  for (const auto& [address, role] : saved->entries) {
    Contact* contact = book_.prove(now, address, std::nullopt);
    if (contact == nullptr) continue;
    contact->regular = role != SavedBook::Role::kContact;
    contact->tried_at = kLongAgo;
    if (role == SavedBook::Role::kFirstHop) first_hop_ = contact->rank;
  }
}

SavedBook Scout::save() const {
  using enum SavedBook::Role;
  SavedBook saved{.key = book_.key()};
  for (const Contact& contact : book_.contacts()) {
    const auto role = contact.rank == first_hop_ ? kFirstHop : contact.regular ? kRegular : kContact;
    saved.entries.push_back({contact.address, role});
  }
  return saved;
}

bool Scout::insists() const { return needy() && links_ < kLinksToInsistOn && refusals_ >= kRefusalsToInsist; }

wire::Introduce Scout::reached(DialTicket ticket, const NetAddress& address) {
  using enum wire::Introduce::Purpose;
  Errand& errand = errands_[static_cast<std::size_t>(ticket)];
  if (errand.kind == Kind::kSeed) errand.address = address;
  if (errand.kind == Kind::kTest) return {.purpose = kVisit};
  if (errand.kind == Kind::kAsk || errand.kind == Kind::kSeed) {
    return {.purpose = kVisit, .wanted = wire::kMaxAddresses};
  }
  // A peer that comes and goes would otherwise cost a long answer each time.
  const Contact* contact = book_.find(errand.address);
  return {.purpose = insists() ? kLinkUrgently : kLink,
          .wanted = static_cast<std::uint16_t>(contact && contact->regular ? 0 : wire::kMaxAddresses)};
}

Scout::Errand Scout::finish(Time now, DialTicket ticket) {
  due_ = now;
  const Errand errand = std::exchange(errands_[static_cast<std::size_t>(ticket)], {});
  if (errand.kind == Kind::kSeed) {
    Seed& seed = seeds_[errand.seed];
    seed.dialling = false;
    seed.tried_at = now;
    seed.jitter = 0.5 + random_.share();
  }
  return errand;
}

Scout::Outcome Scout::answered(Time now, DialTicket ticket, const wire::Addresses& answer) {
  const Errand errand = finish(now, ticket);
  const bool known = book_.find(errand.address) != nullptr;
  Contact* contact = book_.prove(now, errand.address, errand.teller);
  book_.hear(now, errand.address, answer.addresses);
  if (errand.kind == Kind::kSeed) {
    seeds_[errand.seed].wanted = false;
    seeds_[errand.seed].busy = false;
    seeds_[errand.seed].failures = 0;
  } else if (errand.kind == Kind::kAsk) {
    const Duration wait = std::clamp((now - born_) / kAsksInALifetime, kLeastAskWait,
                                     options_.listens ? kMostPublicAskWait : kMostHomeAskWait);
    ask_at_ = now + random_.draw(Delay::between(wait / 2, 3 * wait / 2));
  }
  if (contact == nullptr) return {};

  Outcome outcome;
  if (!contact->regular) contact->failures = 0;
  if (errand.kind == Kind::kDial || errand.kind == Kind::kRedial) {
    if (answer.kind == wire::Addresses::Kind::kWelcome) {
      outcome = link(now, ticket, errand, *contact);
    } else {
      contact->state = State::kFull;
      ++refusals_;
    }
  }
  outcome.new_contact = !known;
  return outcome;
}

Scout::Outcome Scout::link(Time now, DialTicket ticket, Errand errand, Contact& contact) {
  Outcome outcome{.linked = true};
  if (links_ < options_.slots) {
    ++links_;
  } else {
    const Errand* worst = worst_link();
    if (standing(worst->rank) < standing(errand.rank)) return {};
    outcome.displaced = static_cast<DialTicket>(worst - errands_.data());
    if (Contact* former = book_.find(finish(now, *outcome.displaced).address)) former->regular = false;
  }
  contact.regular = true;
  refusals_ = 0;
  struggling_ = struggling_ && links_ < options_.slots;
  if (links_ == options_.slots) spares_tried_ = 0;
  errand.kind = Kind::kLink;
  errand.since = now;
  errands_[static_cast<std::size_t>(ticket)] = errand;
  return outcome;
}

void Scout::failed(Time now, DialTicket ticket, DialFailure failure) {
  const Errand errand = finish(now, ticket);
  if (errand.kind == Kind::kSeed) {
    Seed& seed = seeds_[errand.seed];
    if (seed.failures == 0) seed.missing_since = now;
    // A long absence says nothing of how busy it is now.
    if (failure != DialFailure::kAbsent && !std::exchange(seed.busy, true)) seed.failures = 0;
    return count_failure(seed.failures);
  }
  if (errand.kind == Kind::kAsk) ask_at_ = now + kLeastAskWait / 3;
  if (errand.kind == Kind::kDial || errand.kind == Kind::kRedial) struggling_ = links_ < options_.slots;
  book_.disprove(now, errand.address, errand.teller);
  // A visit that fails says nothing against a link that works.
  if (!linked(errand.rank)) mark_down(now, errand.address, failure == DialFailure::kLasting);
}

void Scout::lost(Time now, DialTicket ticket, bool misbehaved) {
  const Errand errand = finish(now, ticket);
  --links_;
  if (Contact* contact = book_.find(errand.address)) {
    contact->answered_at = now;
    if (now - errand.since >= kProvenAfter) contact->failures = 0;
  }
  mark_down(now, errand.address, misbehaved);
  limit_missing_regulars();
}

void Scout::mark_down(Time now, const NetAddress& address, bool for_good) {
  if (for_good) {
    book_.ban(address, now + ban_for(address));
    // In a small network there may be nobody else to hear of it from again.
    if (links_ > 0) return book_.forget(address);
  }
  Contact* contact = book_.find(address);
  if (contact == nullptr) return;
  contact->state = State::kDown;
  contact->tried_at = for_good ? now + ban_for(address) : now;
  count_failure(contact->failures);
  const bool given_up = contact->regular ? now - contact->answered_at > kRegularForgottenAfter
                                         : contact->failures >= kFailuresToForget;
  // With no link at all, the fault is more likely ours.
  if (given_up && links_ > 0) book_.forget(address);
}

void Scout::limit_missing_regulars() {
  Contact* oldest = nullptr;
  std::size_t missing = 0;
  for (Contact& contact : book_.contacts()) {
    if (!contact.regular || linked(contact.rank) || contact.rank == first_hop_) continue;
    ++missing;
    if (oldest == nullptr || contact.answered_at < oldest->answered_at) oldest = &contact;
  }
  if (missing > 2 * options_.slots) oldest->regular = false;
}

void Scout::hear(Time now, const NetAddress& teller, std::span<const NetAddress> addresses) {
  book_.hear(now, teller, addresses);
  due_ = now;
}

void Scout::hear_caller(Time now, const NetAddress& caller, const NetAddress& claimed) {
  book_.hear_caller(now, caller, claimed);
  due_ = std::min(due_, std::max(now, tests_.ready_at()));
}

void Scout::keep_as_first_hop(DialTicket link) { first_hop_ = errands_[static_cast<std::size_t>(link)].rank; }

}  // namespace larkspur
