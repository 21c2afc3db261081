// A chain whose checks a test can watch and hold up.
#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "larkspur/chain.hpp"
#include "link/clock.hpp"

namespace larkspur {

// A transaction is two bytes: its id, and whether it is well signed. So a forgery can have a real one's id.
class GatedChain final : public Chain {
 public:
  explicit GatedChain(std::size_t lanes = 1)
      : Chain({.network = {'g', 'a', 't', 'e'}, .min_size = 2, .max_size = 2}), lanes_(lanes) {}

  RawTx make(int number, bool well_signed = true) const {
    return {*this, {static_cast<std::uint8_t>(number), well_signed}};
  }
  std::vector<RawTx> make_range(int first, int end) const {
    std::vector<RawTx> all;
    for (int number = first; number < end; ++number) all.push_back(make(number));
    return all;
  }

  std::optional<Header> read(ByteView bytes) const override {
    if (std::this_thread::get_id() != test_thread_) ++read_by_workers;
    if (bytes[0] == throws_at) throw std::length_error("a bug");
    return Header{.id = TxId::of(bytes.first(1)), .size = 2};
  }
  bool verify(const RawTx& raw) const override {
    std::unique_lock lock(mutex_);
    begun_.push_back(raw.bytes()[0]);
    if (std::this_thread::get_id() == test_thread_) ++on_the_loop;
    opened_.wait(lock, [&] { return !held_.contains(raw.bytes()[0]); });
    lock.unlock();
    for (const Duration start = thread_cpu_time(); thread_cpu_time() - start < cost;) continue;
    return raw.bytes()[1] != 0;
  }
  std::size_t lanes() const override { return lanes_; }
  void verify_many(std::span<const RawTx> transactions, std::span<bool> verdicts) const override {
    Chain::verify_many(transactions, verdicts);
    const std::scoped_lock lock(mutex_);
    groups_.push_back(transactions.size());
  }

  // A check of this transaction does not end until `release`.
  void hold(int number) {
    const std::scoped_lock lock(mutex_);
    held_.insert(number);
  }
  void release() {
    const std::scoped_lock lock(mutex_);
    held_.clear();
    opened_.notify_all();
  }
  // The checks so far, in the order in which they began.
  std::vector<int> begun() const {
    const std::scoped_lock lock(mutex_);
    return begun_;
  }
  // How many were checked together, each time.
  std::vector<std::size_t> groups() const {
    const std::scoped_lock lock(mutex_);
    return groups_;
  }

  Duration cost{};
  std::optional<int> throws_at;  // reading this transaction
  mutable std::atomic<int> read_by_workers = 0;
  mutable int on_the_loop = 0;

 private:
  const std::thread::id test_thread_ = std::this_thread::get_id();
  mutable std::mutex mutex_;
  mutable std::condition_variable opened_;
  mutable std::vector<int> begun_;
  mutable std::vector<std::size_t> groups_;
  std::set<int> held_;
  std::size_t lanes_;
};

}  // namespace larkspur
