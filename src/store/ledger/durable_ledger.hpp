// The node's ledger: accounts and confirmed ids in memory, over files that also give the pool its fates back
// after a restart.
//
// A block is synced whole before any of it shows. Then it is taken in pieces, its ids before its accounts, so
// that a large one does not hold up the event loop. In between, a payer looks richer than it is and never
// poorer, and no confirmed payment looks replaced.
//
// Memory holds only the strays: confirmed ids that the pool does not have as settled. Fates are kept
// in generations of `kGenerationMinutes`, until `kKeptMinutes` after the last, when all that they name has
// expired. A chain that outruns `kMostStrays` or `kMostGenerations` makes the oldest go sooner, and those
// are then stopped by their payers' nonces alone.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "relay/containers/salted_hash.hpp"
#include "store/ledger/ledger_writer.hpp"
#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

class DurableLedger final : public Ledger {
 public:
  static constexpr std::size_t kPieceSize = 1024;  // ids and accounts
  static constexpr Minute kGenerationMinutes = 5;
  static constexpr std::size_t kGenerationSize = std::size_t{1} << 18;
  static constexpr Minute kKeptMinutes = 80;  // a peer's 70, and ten for the chain's clock
  static constexpr std::size_t kMostGenerations = 64;
  static constexpr std::size_t kMostStrays = std::size_t{1} << 21;

  // Recovers what the folder holds, settles `pool` by it, and from then on records the fates that `pool` is
  // given. `wake` is called, from any thread, when `take_piece` or `writes_done` may have news.
  DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake);
  ~DurableLedger() override;

  // That of the last block that has been taken whole.
  std::uint64_t height() const override { return height_; }
  Account account(const PublicKey& key) const override;
  bool confirmed(const TxId& id) const override;

  // The block before it must have been taken whole.
  void save(Block block);
  // Once the block is synced, takes its next piece and returns that, for `Relay::settle`.
  std::optional<Block> take_piece();

  // All that it has been told by some moment is on disk once `writes_done` reaches `writes_begun` of then.
  std::uint64_t writes_begun() const { return writer_.enqueued(); }
  std::uint64_t writes_done() const { return writer_.done(); }
  std::size_t strays() const;

 private:
  struct Generation {
    Minute opened_at = 0;
    Minute kept_through = 0;
    std::size_t fates = 0;
    boost::unordered_flat_set<Fingerprint, SaltedHasher> strays;
  };
  struct Incoming {
    Block block;
    std::uint64_t write = 0;
    std::size_t ids_taken = 0;
    std::size_t accounts_taken = 0;
  };

  void add_generation(Minute now);
  void recover(std::size_t generation, Minute written_at, const FateRecord& settled);
  void record(const FateRecord& settled);
  void write(std::vector<FateRecord> fates, const Block* block);
  void drop_old_generations();
  void limit_strays();

  DurablePool& pool_;
  std::function<void()> wake_;
  Accounts accounts_;
  std::deque<Generation> generations_;
  LedgerFiles files_;  // the writer's alone, once that runs
  LedgerHead head_;    // as it will be when the writer is done
  std::uint64_t height_;
  std::optional<Incoming> incoming_;
  LedgerWriter writer_;
};

}  // namespace larkspur::store
