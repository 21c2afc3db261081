// The node's own payments in formats 1 and 2.
//
//   outbox           those that were still being sent, and the stems' routes
//   acknowledged-N   format 2's copy of each one of the last 70 minutes
//
// Format 1 had no such copies, and only marked the pool's entry. Damage costs what can't be read, as it did
// then.
#pragma once

#include <map>

#include "larkspur/protocol/actions.hpp"
#include "store/migrations/migrations.hpp"

namespace larkspur::store {

class OldOwnPayments {
 public:
  struct Payment {
    RawTx body;
    bool proxied = false;
  };
  using Visitor = std::function<void(const Payment&)>;

  explicit OldOwnPayments(const Migration& migration);

  const std::map<TxId, Payment>& outbox() const { return outbox_; }
  const RouteMemory& routes() const { return routes_; }
  // The pool must drop nothing before this.
  Position spared() const { return spared_; }
  // Those that have left the outbox, oldest first. Of several visits to one, the last counts.
  void visit_retired(const Visitor& visit);
  void remove_files();

 private:
  void take_outbox_record(ByteView record);
  // Each record of these files begins with a byte, and may go on with a payment.
  void salvage(const std::string& name, const std::function<void(ByteView)>& visit,
               const std::function<void()>& lost);

  const Migration& migration_;
  std::map<TxId, Payment> outbox_;
  bool proxied_ = false;  // holds for all that are in the outbox, or join it
  RouteMemory routes_;
  Position spared_ = 0;
};

// Each entry that the pool's files still have, and whether it is marked as own. Damage is left to the pool's
// repair.
void visit_old_pool(const Migration& migration, const std::function<void(const RawTx&, bool own)>& visit);
// The minute through which the pool has deleted what expired.
Minute old_pool_horizon(Folder& folder);

}  // namespace larkspur::store
