// The payments of a capacity run, signed beforehand, and what has become of each.
//
// Payers follow Zipf's law, so a few keys are far busier than the rest. Payees are drawn evenly from the same
// accounts. Only those that pay or are paid are kept, and the others are *idle*. A payment takes about 400
// bytes of memory, and up to 200 more for its accounts.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "chain/larkspur_chain.hpp"

namespace larkspur::lab {

// Since the Unix epoch, as a pool's `at_ms` is.
double wall_seconds();
void sleep_until_wall(double seconds);

class Workload {
 public:
  using Index = std::uint32_t;
  struct Options {
    double rate = 3000;
    double seconds = 30;
    std::uint32_t accounts = 1'000'000;
    double skew = 0.8;
    std::uint32_t size = 300;  // bytes, give or take 50
    std::uint64_t seed = 1;
    // Signing and funding come before the first payment is due, and take their time out of this.
    Minute life = 50;
  };
  enum class Stage : std::uint8_t { kUnanswered, kRefused, kAcknowledged };
  struct Entry {
    TxId id;
    std::size_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t payer = 0;
    std::uint32_t payee = 0;
    std::uint32_t nonce = 0;
    // Each of these has one writer. `answered_at` is set before `stage`.
    double answered_at = 0;
    std::atomic<Stage> stage = Stage::kUnanswered;
    std::atomic<bool> in_first_pool = false;
    std::atomic<std::uint32_t> confirmed_in = 0;  // the block's height, if one has
  };

  explicit Workload(const Options& options);

  const Options& options() const { return options_; }
  // But for the idle ones. An entry's payer and payee are places here.
  const std::vector<PublicKey>& accounts() const { return accounts_; }
  Index size() const { return static_cast<Index>(entries_.size()); }
  Entry& operator[](Index index) { return entries_[index]; }
  ByteView bytes(Index index) const { return {&bytes_[entries_[index].offset], entries_[index].size}; }
  std::optional<Index> find(const TxId& id) const;

  // Call before any thread sends.
  void start_at(double wall) { start_ = wall; }
  double start() const { return start_; }
  double due_at(Index index) const { return start_ + index / options_.rate; }
  // How many are due by then.
  Index due_by(double wall) const;
  void answer(Index index, Stage stage);
  // Counts it against its payer's cap, if it fits. Each payer has one caller.
  bool take_room(Index index);
  // Every node has taken the block that confirms it.
  void give_room_back(Index index) { unsettled_[entries_[index].payer] -= entries_[index].size; }
  void note_taken_everywhere(std::uint64_t height) { taken_through_ = height; }
  bool is_confirmed_everywhere(Index index) const {
    return entries_[index].confirmed_in != 0 && entries_[index].confirmed_in <= taken_through_;
  }

 private:
  void draw_accounts();

  Options options_;
  std::vector<PublicKey> accounts_;
  std::vector<std::atomic<std::int64_t>> unsettled_;  // bytes, by account
  std::vector<Entry> entries_;
  Bytes bytes_;
  boost::unordered_flat_map<std::uint64_t, Index> by_id_;
  double start_ = 0;
  std::atomic<std::uint64_t> taken_through_ = 0;
};

}  // namespace larkspur::lab
