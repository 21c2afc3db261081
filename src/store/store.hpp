// Everything that a node keeps on disk: the pool, the ledger, the records of its own and its shops' payments,
// the first hops and the shops' events, in one locked folder.
//
// All calls come from one thread, and none waits for a sync. The pool, the outbox and the tables
// each have a thread of their own, so an acknowledgement never queues behind the pool or a block. When one
// has news it calls `wake`, and the shell then calls `poll`.
//
// The first disk error is final: nothing is retried, and `poll` reports it once. The shell must then refuse
// wallets and should stop soon, since new pool entries are no longer kept. Damage to anything that was once
// synced is such an error too, but for damage to the outbox. The next `open` mends it.
#pragma once

#include <filesystem>
#include <functional>

#include "larkspur/chain.hpp"
#include "larkspur/relay.hpp"
#include "store/ledger/step.hpp"
#include "store/pool/pool_log.hpp"
#include "store/pool/pool_page.hpp"

namespace larkspur {
namespace store {
class Folder;
class ShopEvents;
struct SaleRows;
}  // namespace store

std::int64_t system_wall_ms();
Time system_monotonic_time();

struct StoreOptions {
  // Some 200,000 entries, in 13 MB. Peers are done with older ones, even at 30,000 a second.
  static constexpr std::size_t kWarmSegments = 16;

  std::filesystem::path folder;  // made, for its owner only, if it is missing
  // Called from any thread, from the end of `open` until the destructor returns. It must not call the store.
  std::function<void()> wake = [] {};
  std::function<std::int64_t()> wall_ms = system_wall_ms;
  std::function<Time()> monotonic = system_monotonic_time;
  // Memory for the newest bodies, which peers ask for many times over. A public node wants about 16 MiB.
  std::size_t recent_bytes = std::size_t{1} << 20;
  // More memory for those of the last seconds, which a public node may have yet to push.
  std::size_t fresh_bytes = 0;
  // Beyond this many bytes of other nodes' transactions that are set aside, the pool drops some.
  std::size_t most_set_aside = SIZE_MAX;
  // A gateway shows anybody what its pool keeps. So that drops own payments too, and the outbox has them
  // back.
  bool pool_is_shown = false;
  // Beyond this many bytes of expired transactions, the pool rewrites the files that others keep alive.
  std::size_t most_expired = SIZE_MAX;
  // Confirmed ids that the pool lacks, and that the ledger keeps in memory.
  std::size_t most_strays = std::size_t{1} << 21;
  // A start reads all accounts, unless they are more than this: account_cache.hpp.
  std::size_t most_accounts = std::size_t{1} << 20;
  // Memory for a larger ledger: all of it, or else the accounts that blocks have lately named.
  std::size_t account_bytes = std::size_t{128} << 20;
  // Of the shops' events, beyond which old ones are deleted: events/event_log.hpp.
  std::size_t kept_event_bytes = std::size_t{512} << 20;
  // Of one of the pool's files. Only tests want them smaller.
  std::size_t segment_bytes = store::PoolLogOptions::kMostSegmentBytes;
  // Memory forgets most of the confirmed entries, but for those in this many of the newest files. Set it only
  // if the policy holds senders to their accounts: pool_index.hpp.
  std::size_t warm_segments = SIZE_MAX;
  // The node takes payments only once it has a ledger. So if it has none, it may have lost one.
  bool needs_ledger = false;
  bool makes_blocks = false;  // and so keeps a key and marks
  // Called, on any thread, for what was found damaged, with an event and a sentence for the log: repairs.hpp.
  std::function<void(std::string_view, std::string_view)> repaired = [](std::string_view, std::string_view) {
  };
};

struct StoreNews {
  std::optional<Rollback>
      undone;                  // by the ledger just now: a rollback or a piece of one, for `Relay::unsettle`
  std::optional<Block> taken;  // by the ledger just now: a block or a piece of one, for `Relay::settle`
  std::vector<TxId> saved;     // for `Relay::outbox_synced`
  std::vector<TxId> claimed;   // for the wallets that `claim` told to wait
  std::vector<Transaction> returned;     // to the outbox, since the pool has lost them; for `Relay::restore`
  std::optional<Position> pool_synced;   // for `Relay::pool_synced`; pages have grown
  std::optional<std::string> failure;    // for `Relay::disk_failed`; a sentence for the operator
  std::vector<TxId> saved_for_guests{};  // for `Relay::guest_synced`
  std::vector<Transaction> returned_for_guests{};  // for `Relay::restore_for_guest`
  std::vector<TxId> given_up{};                    // for `Relay::give_up`
  std::optional<std::string> loss{};               // as `Store::loss`, if it has been found since
  std::size_t withheld = 0;  // payments that have come to need a send proxy, though the node has none
  std::optional<std::uint64_t> marks_synced{};  // for `Relay::marks_synced`
  std::optional<RecalledShelf> recalled{};      // for `Relay::marks_recalled`
};

class Store {
 public:
  // The error is a sentence for the operator. After success, all that was recovered is synced. The chain must
  // outlive the store.
  static tl::expected<std::unique_ptr<Store>, std::string> open(const Chain& chain,
                                                                const StoreOptions& options);
  // For a folder that needs no migration and no repair. It throws `DiskError`.
  Store(const Chain& chain, std::unique_ptr<store::Folder> folder, const StoreOptions& options);
  // Syncs what is pending.
  ~Store();

  // What the outbox could not recover, as a sentence for the operator.
  std::optional<std::string> loss() const;
  // As `KeyedLog::torn_tail`, of the outbox.
  std::optional<std::string> torn_tail() const;
  const Chain& chain() const;
  Pool& pool();
  const Ledger& ledger() const;
  // The outbox and first hops as they are now, for the relay's constructor.
  Recovered recovered();
  // The payments that may leave only through a send proxy. `recovered` leaves them out, and the pool treats
  // them as anybody's.
  std::vector<Transaction> proxied_outbox() const;
  // How many own payments, or guests', are on disk and still being sent.
  std::size_t unsent(bool for_guests) const;
  // As `Outbox::needing_proxy`.
  std::vector<Minute> needing_proxy() const;
  // While this is set, all that are in the outbox or join it are meant for a send proxy.
  void set_outbox_proxied(bool proxied);

  // A hint that a wallet's payment is about to be judged and saved.
  void prefetch_own(const Header& header) const;
  // The relay's actions.
  void save(const Transaction& transaction);
  void save_for_guest(const Transaction& transaction);
  void retire(const action::Retire& retire);
  void remember_routes(RouteMemory routes);
  // Only if it `makes_blocks`. The second waits for the disk.
  void save_marks(MarksToSave save);
  void flush_marks();
  // Call before a wallet is acknowledged, so that the pool can't lose a payment that a peer brought first.
  // After `kAfterSync` the wallet must wait, for as long as `claiming`, whatever the relay says.
  tl::expected<Accepted, Refusal> claim(const TxId& id);
  bool claiming(const TxId& id) const;
  // Whether it has these very bytes on disk as an own payment, or a guest's. If so, a repeat is acknowledged
  // again.
  bool has_acknowledged(const RawTx& raw, bool searches_disk = true, bool to_guest = false) const;
  // Peers have shown that they hold this own payment: `Relay::witnessed`.
  void witness(const TxId& id);

  StepTaker& steps();
  // Whether some of a step shows, and some does not.
  bool ledger_busy() const;
  // Of the newest step that shows whole. Meanwhile `ledger` may be at a fork's parent.
  ChainHead head() const;
  // Whether `Ledger::account` may have to read the disk. If so, fetch a transaction's sender first.
  bool has_accounts_on_disk() const;
  // As `AccountCache::fetch`. Any thread may call these two.
  void fetch_accounts(std::vector<Sender> keys, bool for_stranger, std::function<void()> done) const;
  // Whether blocks have borne the time out, or ceased to, and that is not on disk yet.
  bool is_saving_clock() const;

  // The pool is synced every second or two, unless somebody waits: for what it holds now, or for all to come.
  void hurry_pool();
  void set_pool_watched(bool watched);

  // While the relay is `reviewing`, the block that follows a rollback waits. Call `wake` when that ends.
  StoreNews poll(bool reviewing = false);
  // Has the shell call `poll` soon.
  void wake();

  store::ShopEvents& events();
  // Call after anything that may have changed the pool, and once the relay has been told what `poll` said.
  // It must not be called while the relay is still reviewing a block.
  void update_events(const std::function<bool(const TxId&)>& covered);

  Page page(const PageQuery& query) const;
  // To be added to each `seq` that a reader is shown. One that gives a lower `seq` must start again.
  std::uint64_t seq_base() const;
  // A flood has outgrown its memory of dropped ids, so an entry that is marked `again` may be new.
  bool has_forgotten_drops() const;
  // Of those that are present, each under its index here. It must not outlive the store.
  store::DetachedBodies detach(std::span<const Position> positions) const;
  // Its state follows from the newest commit of the ledger, and the time. The conflicts are the pool's
  // entries, so none is ever a stem.
  TxHistory history(const TxId& id, const store::SaleRows* rows = nullptr) const;
  // As `Lookup::read_ahead`. With what this gives, `history` need not read the tables.
  std::shared_ptr<const store::SaleRows> read_ahead(const TxId& id) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace larkspur
