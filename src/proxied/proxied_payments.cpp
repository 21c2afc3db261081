#include "proxied/proxied_payments.hpp"

#include "proxied/visitor.hpp"
#include "relay/admission/repeats.hpp"
#include "relay/containers/payments_in_flight.hpp"
#include "tx/validity.hpp"

namespace larkspur {
namespace {

// The waits between a payment's later attempts double up to this. It is longer for one that the pool would
// not take, since recipients are unlikely to take it either.
constexpr Duration kLongestWait = 2 * tuning::kPromisedSpread;
constexpr Duration kLongestWaitIfUnfit = std::chrono::minutes(10);
// After a block has made a payment fit again. Its spread hides when this node heard of the block.
constexpr Delay kAfterBlock = Delay::between(tuning::kAfterShelf, 2 * tuning::kAfterShelf);

}  // namespace

struct ProxiedPayments::Parts {
  struct Payment {
    Transaction transaction;
    Time kept_until{};  // a wall clock may be wrong, so it must have expired by the monotonic one too
    OwnStage stage = OwnStage::kSaving;
    bool fits = true;  // the pool would take it
    bool in_flight = false;
    bool held_up = false;  // by the proxy, since it was last sent
    Time widen_at = kNever;
    Time send_at = kLongAgo;
    Duration wait{};  // since its last attempt; zero if the next counts as its first
    OwnTrace trace{};
  };

  Parts(Now now, Options options, const Relay& given_relay, const Pool& given_pool, const Chain& given_chain,
        const RandomSeed& seed, ByteView saved)
      : relay(given_relay),
        pool(given_pool),
        chain(given_chain),
        random(Random(seed).fork()),
        visitor(now.time, options.seeds, options.local_addresses, options.most_visits, saved, seed),
        repeats(pool.end()) {}

  Payment& add(const Transaction& transaction, Time kept_until);
  void set_in_flight(Payment& payment, bool wanted);
  void forget(const TxId& id);
  tl::expected<Transaction, Refusal> vet(Now now, const RawTx& raw);
  tl::expected<Transaction, Refusal> vet_replacement(Now now, const RawTx& raw);
  void send(Time now, Payment& payment);
  void retry_if_due(Time now, Payment& payment);
  // Returns when to look again, or nothing if the payment is done with.
  std::optional<Time> look_at(Now now, Payment& payment);

  const Relay& relay;
  const Pool& pool;
  const Chain& chain;
  Random random;
  Visitor visitor;
  std::map<TxId, Payment> payments;
  std::size_t lapsed = 0;  // of those
  Timers<TxId> timers;     // one for each durable payment
  PaymentsInFlight in_flight{random.table_salt()};
  Fifo<Action> actions;
  Repeats repeats;
  bool disk_failed = false;
};

ProxiedPayments::Parts::Payment& ProxiedPayments::Parts::add(const Transaction& transaction,
                                                             Time kept_until) {
  Payment& payment = payments.emplace(transaction.id(), Payment{transaction, kept_until}).first->second;
  set_in_flight(payment, true);
  return payment;
}

void ProxiedPayments::Parts::set_in_flight(Payment& payment, bool wanted) {
  if (std::exchange(payment.in_flight, wanted) == wanted) return;
  const Header& header = payment.transaction.header();
  wanted ? in_flight.add(header) : in_flight.remove(header);
}

void ProxiedPayments::Parts::forget(const TxId& id) {
  const auto found = payments.find(id);
  if (found == payments.end()) return;
  if (found->second.stage == OwnStage::kLapsed) --lapsed;
  set_in_flight(found->second, false);
  payments.erase(found);
}

tl::expected<Transaction, Refusal> ProxiedPayments::Parts::vet(Now now, const RawTx& raw) {
  const InFlight& same_key = in_flight.of(raw.header().sender).headers;
  auto verdict = relay.vet(now, raw, same_key, in_flight.bytes());
  if (verdict || std::holds_alternative<Invalid>(verdict.error())) return verdict;
  // Some may have come back, or been settled, since they were last looked at. They must not count twice.
  InFlight still = same_key;
  const std::size_t gone = std::erase_if(still, [&](const auto& each) {
    return pool.find(each.second.id) || relay.policy().judge(each.second) == Verdict::kReject;
  });
  return gone == 0 ? verdict : relay.vet(now, raw, still, in_flight.bytes());
}

// A rival that no longer fits may have got out all the same.
tl::expected<Transaction, Refusal> ProxiedPayments::Parts::vet_replacement(Now now, const RawTx& raw) {
  InFlight counted;
  for (const auto& [id, payment] : payments) {
    const Header& other = payment.transaction.header();
    if (other.sender == raw.header().sender && !pool.find(id) &&
        ((payment.in_flight && other.expiry > relay.agreed(now).minute) ||
         other.conflict_key == raw.header().conflict_key))
      counted.emplace(other.conflict_key, other);
  }
  return relay.vet(now, raw, counted, in_flight.bytes(), Intent::kReplace);
}

void ProxiedPayments::Parts::send(Time now, Payment& payment) {
  const bool first = payment.wait == Duration{};
  KeyRoutes& routes = visitor.routes();
  if (!first) {
    routes.renew(now, payment.transaction.sender());
    if (payment.fits) routes.widen(now, payment.transaction.sender());
  }
  if (std::exchange(payment.held_up, false) && payment.fits) routes.hurry(now, payment.transaction.sender());
  ++payment.trace.hops_tried;
  const bool may_widen = routes.send(now, payment.transaction.raw());
  if (first && !may_widen) visitor.handovers().sent(now, payment.transaction.id());
  payment.wait = first ? tuning::kPromisedSpread
                       : std::min(2 * payment.wait, payment.fits ? kLongestWait : kLongestWaitIfUnfit);
  payment.send_at = now + payment.wait;
  payment.widen_at = first && may_widen ? now + KeyRoutes::kPatience : kNever;
}

void ProxiedPayments::Parts::retry_if_due(Time now, Payment& payment) {
  const bool fits = relay.policy().judge(payment.transaction.header()) == Verdict::kAccept;
  if (!std::exchange(payment.fits, fits) && fits) {
    payment.wait = {};
    payment.widen_at = kNever;
    payment.send_at = now + random.draw(kAfterBlock);
  }
  visitor.proxy_wanted(now);
  if (visitor.proxy_down()) return;
  if (now >= payment.widen_at) {
    payment.widen_at = kNever;
    if (fits) visitor.routes().widen(now, payment.transaction.sender());
  }
  if (now >= payment.send_at) send(now, payment);
}

std::optional<Time> ProxiedPayments::Parts::look_at(Now now, Payment& payment) {
  const auto position = pool.find(payment.transaction.id());
  const bool expired = payment.transaction.expiry() <= relay.agreed(now).minute;
  if (expired != (payment.stage == OwnStage::kLapsed)) expired ? ++lapsed : --lapsed;
  payment.stage = expired ? OwnStage::kLapsed : OwnStage::kDurable;
  if (position) payment.trace.seen_at = std::min(payment.trace.seen_at, now.time);
  if (!position && !expired) retry_if_due(now.time, payment);
  set_in_flight(payment, !position && !expired && payment.fits);
  // A pool may drop what it has set aside.
  if (position && repeats.on_disk(*position) && entry_at(pool, *position).fate != Fate::kDeferred)
    return std::nullopt;
  if (expired && now.time >= payment.kept_until) return std::nullopt;
  return now.time + (expired ? tuning::kLookAtTheClockAgain : tuning::kLookAgain);
}

ProxiedPayments::ProxiedPayments(Now now, Options options, const Relay& relay, const Pool& pool,
                                 const Chain& chain, const RandomSeed& seed, const Saved& saved)
    : parts_(std::make_unique<Parts>(now, options, relay, pool, chain, seed, saved.recipients)) {
  for (const Transaction& transaction : saved.outbox) restore(now, transaction);
}

void ProxiedPayments::restore(Now now, const Transaction& payment) {
  if (parts_->payments.contains(payment.id())) return;
  parts_->add(payment, now.time + tuning::kLongestLifetime).stage = OwnStage::kDurable;
  parts_->timers.set(now.time, payment.id());
}

ProxiedPayments::~ProxiedPayments() = default;

const InFlight& ProxiedPayments::in_flight(const Sender& sender) const {
  return parts_->in_flight.of(sender).headers;
}

tl::expected<Accepted, Refusal> ProxiedPayments::submit(Now now, RawTx raw, Intent intent) {
  Parts& parts = *parts_;
  const auto own = parts.payments.find(raw.id());
  const auto position = parts.pool.find(raw.id());
  // A repeat gets the same answer as before, even while the proxy is down.
  if (position || own != parts.payments.end()) {
    const auto genuine = validate(parts.chain, raw, {.earliest = 0, .latest = UINT32_MAX});
    if (!genuine) return tl::unexpected(genuine.error());
    const OwnStage stage = own != parts.payments.end() ? own->second.stage : OwnStage::kUnknown;
    return parts.repeats.answer(raw.id(), stage, position, parts.disk_failed);
  }

  const auto transaction = intent == Intent::kReplace ? parts.vet_replacement(now, raw) : parts.vet(now, raw);
  if (!transaction) return tl::unexpected(transaction.error());
  if (parts.disk_failed) return tl::unexpected(Busy::kDiskFailed);
  parts.visitor.proxy_wanted(now.time);
  const bool confirmed = parts.relay.confirmed(raw.id());
  if (!confirmed && parts.visitor.proxy_down()) return tl::unexpected(Busy::kProxyDown);
  const std::size_t count = parts.payments.size() - std::min(parts.lapsed, tuning::kMostLapsed);
  if (count >= most_own_payments(confirmed) || (!confirmed && parts.visitor.congested(now.time)))
    return tl::unexpected(Busy::kQueueFull);
  parts.add(*transaction, now.time + tuning::kLongestLifetime);
  parts.actions.push(action::Save{*transaction});
  return Accepted::kAfterSync;
}

void ProxiedPayments::outbox_synced(Now now, const TxId& id) {
  Parts& parts = *parts_;
  const auto found = parts.payments.find(id);
  if (found == parts.payments.end() || found->second.stage != OwnStage::kSaving) return;
  found->second.stage = OwnStage::kDurable;
  found->second.trace.acknowledged_at = now.time;
  parts.actions.push(action::Acknowledge{id});
  parts.timers.set(now.time + tuning::kLookAgain, id);
  if (!parts.visitor.proxy_down()) parts.send(now.time, found->second);
}

void ProxiedPayments::pool_synced(Position end) { parts_->repeats.pool_synced(end, parts_->actions); }

void ProxiedPayments::give_up(std::span<const TxId> ids) {
  for (const TxId& id : ids) parts_->forget(id);
  if (!ids.empty()) parts_->timers.cancel_if([&](const TxId& id) { return !parts_->payments.contains(id); });
}

void ProxiedPayments::disk_failed() { parts_->disk_failed = true; }

std::optional<Action> ProxiedPayments::poll_action() { return parts_->actions.pop(); }

bool ProxiedPayments::relaying(const TxId& id) const {
  const auto found = parts_->payments.find(id);
  return found != parts_->payments.end() && found->second.stage == OwnStage::kDurable &&
         !parts_->pool.find(id);
}

bool ProxiedPayments::witnessed(const TxId& id) const { return parts_->pool.find(id).has_value(); }

std::optional<OwnTrace> ProxiedPayments::trace(const TxId& id) const {
  const auto found = parts_->payments.find(id);
  return found != parts_->payments.end() ? std::optional(found->second.trace) : std::nullopt;
}

bool ProxiedPayments::lapsed(const TxId& id) const {
  const auto found = parts_->payments.find(id);
  return found != parts_->payments.end() && found->second.stage == OwnStage::kLapsed;
}

std::optional<ProxyVisit> ProxiedPayments::poll_visit() { return parts_->visitor.poll(); }

void ProxiedPayments::visit_ended(Now now, VisitId id, const VisitResult& result) {
  Parts& parts = *parts_;
  const bool was_down = parts.visitor.proxy_down();
  parts.visitor.ended(now.time, id, result);
  if (was_down && !parts.visitor.proxy_down()) {
    for (auto& [unused, payment] : parts.payments) {
      payment.wait = {};
      payment.widen_at = kNever;
      payment.send_at = now.time;
      payment.held_up = true;
    }
  }
  parts.visitor.tick(now.time);
}

void ProxiedPayments::proxy_tested(Now now, bool answers) {
  parts_->visitor.proxy_tested(answers);
  parts_->visitor.tick(now.time);
}

void ProxiedPayments::advertise(const NetAddress& address) { parts_->visitor.recipients().exclude(address); }

void ProxiedPayments::ban(const BannedRanges& ranges) { parts_->visitor.recipients().ban(ranges); }

std::optional<Bytes> ProxiedPayments::poll_save() { return parts_->visitor.recipients().poll_save(); }

void ProxiedPayments::tick(Now now) {
  Parts& parts = *parts_;
  while (const auto id = parts.timers.poll(now.time)) {
    Parts::Payment& payment = parts.payments.at(*id);
    if (const auto again = parts.look_at(now, payment)) {
      parts.timers.set(*again, *id);
    } else {
      parts.actions.push(action::Retire{.id = *id, .witnessed = witnessed(*id), .trace = payment.trace});
      parts.forget(*id);
    }
  }
  parts.visitor.tick(now.time);
}

Time ProxiedPayments::deadline() const {
  return std::min(parts_->timers.deadline(), parts_->visitor.deadline());
}

ProxiedPayments::Status ProxiedPayments::status() const {
  Visitor& visitor = parts_->visitor;
  const auto waiting =
      std::ranges::count_if(parts_->payments, [&](const auto& each) { return relaying(each.first); });
  return {.proxy_down = visitor.proxy_down(),
          .recipients = visitor.recipients().size(),
          .waiting = static_cast<std::size_t>(waiting),
          .visits_answered = visitor.answered(),
          .visits_failed = visitor.failed(),
          .circuits = visitor.routes().circuits()};
}

}  // namespace larkspur
