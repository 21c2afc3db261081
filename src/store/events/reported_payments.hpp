// What shops have been told about each payment, and which event they must be told next. It is pure.
//
// Nothing here knows why a payment changed. It compares the payment's present state with the state that the
// events so far describe. So a change that a crash hid is found by the same comparison as any other.
//
// A payment takes 140 to 280 bytes. It is kept for two hours after its expiry, since a block may be late or
// be dropped, and for as long as the block that confirmed it can be dropped. Those that were not confirmed
// cost their senders nothing. So if more than `kMostExpired` of them have expired, they are kept for only a
// minute.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/pool.hpp"
#include "relay/containers/salted_hash.hpp"
#include "store/events/event.hpp"
#include "store/pool/expired_ids.hpp"

namespace larkspur::store {

// A payment as the node sees it now.
struct PaymentState {
  std::optional<Fate> fate;  // nothing if the node has no news of it
  std::uint64_t height = 0;  // of the block that confirmed it, if that is known; otherwise as in `Event`
  std::optional<std::uint64_t> replaced_at;  // as in `PoolListener::replaced`, if there is news of that
  bool reopened = false;                     // at some moment since it was last compared
  bool expired = false;
  bool covered = false;
  std::vector<TxId> rivals;  // oldest first
};

class ReportedPayments {
 public:
  static constexpr Minute kMinutesAfterExpiry = ExpiredIds::kMinutesFollowed;
  static constexpr std::size_t kMostExpired = 131'072;

  // The height of a payment that was settled, or had expired, long before the ledger was reset.
  static constexpr std::uint64_t kBeforeReset = UINT64_MAX;

  // Marks the height of a replacement that no account shows. The rest is as in `PoolListener::replaced`.
  static constexpr std::uint64_t kByRecord = std::uint64_t{1} << 63;

  // Marks the height of a replacement whose block may have been dropped. The rest is the height of the fork.
  static constexpr std::uint64_t kForked = std::uint64_t{1} << 62;
  static_assert(kMaxHeight < kForked);

  enum class Stage : std::uint16_t { kOpen, kCovered, kConfirmed, kReplaced, kExpired };

  // It goes to disk as it is.
  struct Payment {
    TxId id;
    Sender sender{};
    std::uint64_t conflict_key = 0;
    std::int64_t at_ms = 0;    // of its last event
    std::uint64_t rival = 0;   // the first bytes of the newest rival that was reported
    std::uint64_t height = 0;  // as in its last event, unless a reorganisation has moved it since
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
  void apply(const Event& event, std::int64_t at_ms = 0);

  // `now` is a minute that the pool has expired for good, and no block below `oldest_block` can be dropped.
  // Returns whether it forgot any before their time.
  bool forget_old(Minute now, std::uint64_t oldest_block = UINT64_MAX);
  // The last that it has forgotten unconfirmed, since the start. A block may yet name one.
  const ExpiredIds& forgotten() const { return forgotten_; }
  void clear() { payments_.clear(); }
  void restore(const Payment& payment) { payments_[payment.id.fingerprint()] = payment; }

 private:
  Payments payments_;
  ExpiredIds forgotten_;
};

}  // namespace larkspur::store
