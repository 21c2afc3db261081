// The payments that a dropped block had confirmed, and that no block has confirmed since.
//
// A wallet remembers a confirmation long after nodes have forgotten the payment, so this is its only way to
// hear of a fork that came between two of its calls. A new branch takes nearly all of them again, so few
// stay. At least the latest `kGeneration` are kept, and twice that at most, in 16 bytes of the disk each.
//
// It is made of blocks alone, so it tells nothing of the node's own payments.
#pragma once

#include "larkspur/ledger.hpp"
#include "link/clock.hpp"
#include "node/service/cache_file.hpp"
#include "store/disk/fresh_hasher.hpp"
#include "store/store.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur {

class UndonePayments {
 public:
  static constexpr std::size_t kGeneration = std::size_t{1} << 19;

  // The file may be older than the store's last blocks.
  UndonePayments(boost::asio::io_context& io, const std::filesystem::path& folder, const Store& store);
  ~UndonePayments() { save(); }

  void take(const Rollback& rollback);
  void take(const Block& block);
  bool contains(const TxId& id) const;

 private:
  using Ids = ShardedMap<Fingerprint, bool, store::FreshHasher>;

  void add(Fingerprint id);
  void changed();
  void save();

  Ids older_;
  Ids newer_;
  CacheFile file_;
  Alarm alarm_;
  bool is_saved_ = true;
  Time next_save_at_{};
};

}  // namespace larkspur
