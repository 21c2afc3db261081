// Writes an older format's streams, keys and sales to the tables, which have its ledger already.
#pragma once

#include "store/events/key_copy.hpp"
#include "store/events/sale_table.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "store/migrations/migrations.hpp"

namespace larkspur::store {

class ShopImport {
 public:
  explicit ShopImport(const Migration& migration) : migration_(migration) {}

  const LedgerState& ledger() const { return *tables_.state(); }
  EventLog& log() { return log_; }
  FollowedKeys& keys() { return keys_; }
  // In the order of each stream.
  void add(const LoggedEvent& logged);
  // After all events. Its verdict needs no hash.
  void add(Sale sale, bool rests = false);
  // If the old events had seen a block, and there is no ledger, they end with a gap.
  void finish(bool had_ledger);

 private:
  void commit();

  const Migration& migration_;
  LedgerTables tables_{migration_.folder};
  Batch batch_;
  EventLog log_{nullptr, batch_};
  FollowedKeys keys_{nullptr, log_, batch_};
  std::shared_ptr<const TableView> no_view_;
  SaleTable sales_{no_view_, log_.notes(), batch_};
  std::size_t added_ = 0;
  // An older release told no shop when a fork moved a sale. These are the last events that may name a
  // dropped block: with their heights if they have no hash, and with 0 if it is another block's.
  std::map<std::pair<StreamNumber, Fingerprint>, std::uint64_t> suspects_;
};

}  // namespace larkspur::store
