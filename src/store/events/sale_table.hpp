// Keeps the sales. One is *closed* once its streams know that it is confirmed, or it has *rested*: it expired
// unconfirmed long ago. Memory holds the others, in about 300 bytes each, and nothing of the closed ones.
//
// Those are read again only for a fork, a lookup, or a block that brings one again. They are deleted once no
// fork can reach them, and they expired `kMinutesFollowed` ago, and there are too many.
#pragma once

#include <unordered_map>

#include "store/disk/fresh_hasher.hpp"
#include "store/events/shop_rows.hpp"
#include "store/ledger/ledger_state.hpp"

namespace larkspur::store {

class SaleTable {
 public:
  // A sale is followed for this long after its expiry, in case a block is late or is dropped.
  static constexpr Minute kMinutesFollowed = 120;
  // Payments that expire unconfirmed cost their senders nothing. Those beyond this many rest after a minute.
  static constexpr std::size_t kMostExpired = 131'072;

  struct Held : Sale {
    bool is_changed = false;
    bool rests = false;
    bool is_reported = false;  // `seal` will visit it
    bool has_open_row = false;
    bool is_tracked = false;  // the event loop may take it for open
  };
  using ListVisitor = std::function<bool(ListKey, const SaleList&)>;

  // `view` is that of the last commit, from now on too, or null. All changes go to this batch.
  SaleTable(const std::shared_ptr<const TableView>& view, ShopNotes& notes, Batch& batch);

  static std::optional<Sale> read(const TableView& view, Table table, Fingerprint id);

  // These are good until `seal`. Without `reads`, it finds only those that memory holds.
  Held* find(Fingerprint id, bool reads);
  Held& add(Sale sale);
  std::vector<Fingerprint> select(const std::function<bool(const Sale&)>& wanted) const;
  void report(Held& sale);
  void change(Held& sale) { sale.is_changed = true, report(sale); }
  std::size_t unsealed() const { return reported_.size(); }
  // Visits the lists from this height on, for as long as that returns true.
  void visit_lists(std::uint64_t height, const ListVisitor& visit) const;

  // These two take a step, and return whether there is more to do. `minute` has passed for good.
  bool rest(Minute minute);
  bool forget(Minute minute, std::uint64_t oldest_kept, std::size_t most);
  // Completes the batch, and visits the sales that were reported. It dates no list after `latest`.
  void seal(const LedgerState& ledger, Minute latest, const std::function<void(const Held&)>& visit);

 private:
  void count(ListKey key, std::int64_t sales);
  void unlist(ListKey key, std::vector<Fingerprint> ids);

  const std::shared_ptr<const TableView>& view_;
  ShopNotes& notes_;
  Batch& batch_;
  std::unordered_map<Fingerprint, Held, FreshHasher> held_;
  std::vector<Held*> reported_;
};

}  // namespace larkspur::store
