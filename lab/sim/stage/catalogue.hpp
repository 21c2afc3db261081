// Every transaction of a run, signed once. Nodes share these bodies and verdicts, which is
// how a simulated pool can be a list of small numbers.
#pragma once

#include <mutex>

#include "lab/scenario/plan/plan.hpp"
#include "lab/scenario/plan/tx_directory.hpp"
#include "larkspur/pool.hpp"

namespace larkspur::lab {

class Catalogue final : public TxDirectory {
 public:
  Catalogue(const Plan& plan, Duration unix_time_at_start);

  // Larkspur's rules, with the scenario's limit on size.
  const LarkspurChain& chain() const { return chain_; }
  std::size_t size() const { return entries_.size(); }
  // Those after these are spam, and then the unrelayed payments.
  std::size_t ordinary() const { return ordinary_; }
  RawTx raw(TxIndex tx) const { return bodies_[tx]->borrow(); }
  Fingerprint id(TxIndex tx) const { return entries_[tx].id; }
  Minute expiry(TxIndex tx) const { return entries_[tx].expiry; }
  std::size_t bytes(TxIndex tx) const { return entries_[tx].size; }
  bool well_signed(TxIndex tx) const { return entries_[tx].well_signed; }
  // As in `Spend`.
  TxIndex contest(TxIndex tx) const { return entries_[tx].contest; }
  // Those with this header's payer and nonce. The first call takes as long as sorting them all.
  std::span<const TxIndex> spends_like(const Header& header) const;

  // The first transaction with this short id, and the others after it; kUnknownTx when there are no more.
  TxIndex first(ShortId id) const override {
    for (std::size_t slot = static_cast<std::uint32_t>(id) & mask_;; slot = (slot + 1) & mask_) {
      if (slots_[slot].id == id || slots_[slot].tx == kUnknownTx) return slots_[slot].tx;
    }
  }
  bool shared(ShortId id) const override { return first(id) != kUnknownTx && next(first(id)) != kUnknownTx; }
  TxIndex next(TxIndex tx) const { return entries_[tx].next; }

  TxIndex find(const TxId& id) const override {
    TxIndex tx = first(id.short_id());
    while (tx != kUnknownTx && entries_[tx].id != id.fingerprint()) tx = next(tx);
    return tx;
  }

 private:
  struct alignas(32) Entry {
    Fingerprint id;
    Minute expiry = 0;
    TxIndex next = kUnknownTx;
    TxIndex contest = kUnknownTx;
    std::uint16_t size = 0;
    bool well_signed = false;
  };
  struct Slot {
    ShortId id{};
    TxIndex tx = kUnknownTx;
  };

  void index(TxIndex tx);

  LarkspurChain chain_;
  std::vector<std::optional<RawTx>> bodies_;  // nothing for a submission that repeats an earlier one
  std::vector<Entry> entries_;
  std::vector<Slot> slots_;
  std::size_t mask_;
  std::size_t ordinary_;
  mutable std::once_flag sorted_;
  mutable std::vector<TxIndex> by_nonce_;
};

// What a node's wall clock shows at a moment of the run.
inline Minute wall_minute(Duration unix_time_at_start, Duration skew, Duration at) {
  return static_cast<Minute>((unix_time_at_start + skew + at) / std::chrono::minutes(1));
}

}  // namespace larkspur::lab
