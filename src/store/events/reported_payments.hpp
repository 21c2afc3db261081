// What shops have been told about each payment, and which event they must be told next. It is pure.
//
// Nothing here knows why a payment changed. It compares the payment's present state with the state that the
// events so far describe. So a change that a crash hid is found by the same comparison as any other.
//
// A payment takes 90 to 170 bytes. It is kept for two hours after its expiry, since a block may be late or be
// dropped. If more than `kMostExpired` are kept for that reason, they are kept for only a minute.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/pool.hpp"
#include "relay/containers/salted_hash.hpp"
#include "store/events/event.hpp"

namespace larkspur::store {

// A payment as the node sees it now.
struct PaymentState {
  std::optional<Fate> fate;  // nothing if the node has no news of it
  std::uint64_t height = 0;  // of the block that confirmed it, if that is known
  bool expired = false;
  bool covered = false;
  std::vector<TxId> rivals;  // oldest first
};

class ReportedPayments {
 public:
  static constexpr Minute kMinutesAfterExpiry = 120;
  static constexpr std::size_t kMostExpired = 131'072;

  enum class Stage : std::uint16_t { kOpen, kCovered, kConfirmed, kReplaced, kExpired };

  // It goes to disk as it is.
  struct Payment {
    TxId id;
    std::uint64_t rival = 0;   // the first bytes of the newest rival that was reported
    std::uint64_t height = 0;  // as in its last event
    Minute expiry = 0;
    PayeeNumber payee = 0;
    Stage stage = Stage::kOpen;

    bool unsettled() const { return stage <= Stage::kCovered; }
  };
  using Payments = boost::unordered_flat_map<Fingerprint, Payment, SaltedHasher>;

  explicit ReportedPayments(std::uint64_t salt) : payments_(0, SaltedHasher{salt}) {}

  // Null until its `kSeen` has been applied. Good until the next change.
  const Payment* find(Fingerprint id) const;
  const Payments& all() const { return payments_; }

  // One step from what was reported towards `present`, or nothing if they agree. At most three are needed.
  static std::optional<Event> next_event(const Payment& reported, const PaymentState& present);
  // The event has been reported.
  void apply(const Event& event);

  // `now` is a minute that the pool has expired for good.
  void forget_old(Minute now);
  void clear() { payments_.clear(); }
  void restore(const Payment& payment) { payments_[payment.id.fingerprint()] = payment; }

 private:
  Payments payments_;
};

}  // namespace larkspur::store
