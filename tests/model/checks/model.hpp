// The reference model: all that the node has been told, and so what it may say of each payment.
//
// It is written from the promises and the users' documents, and knows nothing of the store. Where they allow
// several answers, so does the model. Each such excuse is marked `Excuse:`, with what grants it.
#pragma once

#include <set>

#include "tests/model/checks/dates.hpp"
#include "tests/model/checks/told_ledger.hpp"
#include "tests/model/transcript.hpp"
#include "tests/model/world/peers.hpp"

namespace larkspur::model {

// A set of these is a `States`.
enum State : std::uint8_t {
  kSeen = 1,
  kRelaying = 2,
  kConfirmed = 4,
  kReplaced = 8,
  kExpired = 16,
  kUnknown = 32,   // 404, or no event
  kUndecided = 64  // the state or the event `unknown`
};
using States = unsigned;
State parse_state(std::string_view name);
std::string names_of(States states);

// What has passed between the node and the world about one payment.
struct History {
  bool submitted = false;
  bool acknowledged = false;
  std::optional<Duration> given_at;  // first, by a wallet, a peer or a block
  std::uint64_t seq = 0;             // once a page of the pool has shown it
  Duration pooled_by{};
  bool reported = false;  // to a shop

  bool may_be_deleted = false;     // as expired
  bool may_be_unfollowed = false;  // for its shop
  bool may_be_ruined = false;      // its entry in the pool, since a wallet submitted it
  Duration aside_at{};             // when the pool last may have set it aside
  bool came_in_a_block = false;    // confirmed or failed
  std::optional<Duration> first_listed_at;
  Duration listed_at{};  // when the node was told so, if it is confirmed
  States before_reset = 0;

  // Since its shop last read the events.
  States could_be = 0;
  std::set<std::pair<std::uint64_t, std::string>> could_be_in;  // heights and hashes

  bool kept() const { return acknowledged || seq != 0; }
};

struct Model {
  // Call before and after anything changes: a clock, the ledger, or what the node has been given.
  void observe();
  void tell(std::span<const ToldBlock> blocks);
  void drop_above(std::uint64_t height);
  // The node can no longer vouch for what it has called confirmed or replaced.
  void doubt_verdicts();
  void reset_ledger();
  void node_started();

  History& of(const Payment& payment) { return histories.at(payment.number); }
  const History& of(const Payment& payment) const { return histories.at(payment.number); }
  const SignedPayment* find(const boost::json::value& id) const;
  // The payer's payments that the node has been given and may still count against its balance, and this one.
  std::vector<const Payment*> unsettled_with(const Payment& payment) const;

  // Of a payment that the node holds. `kSeen` stands for both open states.
  States states(const Payment& payment) const;
  // `kUndecided` if a reset may have left it so, and otherwise nothing.
  States unvouched(const Payment& payment) const;
  bool may_be_expired(const Payment& payment) const;
  bool is_in_pool(const Payment& payment) const { return of(payment).seq != 0 && !may_be_expired(payment); }
  // Whether the node must still have its record, as an own payment, or as that or a sale.
  bool is_own(const Payment& payment) const;
  bool is_tracked(const Payment& payment) const;
  bool may_be_live(const Payment& payment) const;
  // Whether no clock can keep it out of the pool.
  bool is_in_date(const Payment& payment) const;
  // Whether nothing at all can.
  bool must_be_admitted(const Payment& payment) const;
  // Whether it is covered by some reading of the clocks and of what the node holds, or by every reading.
  bool may_be_covered(const Payment& payment) const;
  bool must_be_covered(const Payment& payment) const;

  Transcript& transcript;
  Payments payments;
  Peers peers{payments};
  Dates dates;
  ToldLedger ledger;
  std::array<History, kMostPayments> histories;
  Duration closed_through{};  // the pool may refuse what expires by then
  Duration crashed_at{};
  Duration started_at{};
  bool disk_is_short = false;
  std::optional<Duration> current_at;  // when the last post came, if that was the chain's newest block
};

}  // namespace larkspur::model
