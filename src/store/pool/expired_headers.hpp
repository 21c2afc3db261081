// The entries that have left the pool most recently, so that a lookup can ask the ledger what became of them.
//
// It holds no verdict, so no block or fork changes it. It takes 2 MiB when full, and is searched from end to
// end: only a wallet's question reads it.
#pragma once

#include <algorithm>
#include <deque>

#include "larkspur/transaction.hpp"

namespace larkspur::store {

class ExpiredHeaders {
 public:
  static constexpr std::size_t kCapacity = 32'768;

  void add(const Header& header) {
    if (entries_.size() == kCapacity) entries_.pop_front();
    entries_.push_back({header.id.fingerprint(), header.sender, header.conflict_key, header.expiry});
  }

  // It has only the id, the sender, the conflict key and the expiry.
  std::optional<Header> find(const TxId& id) const {
    const auto found = std::ranges::find(entries_, id.fingerprint(), &Entry::id);
    if (found == entries_.end()) return std::nullopt;
    return Header{
        .id = id, .sender = found->sender, .conflict_key = found->conflict_key, .expiry = found->expiry};
  }

 private:
  struct Entry {
    Fingerprint id;
    Sender sender{};
    std::uint64_t conflict_key = 0;
    Minute expiry = 0;
  };

  std::deque<Entry> entries_;
};

}  // namespace larkspur::store
