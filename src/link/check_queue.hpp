// A queue of things that each wait for some signatures to be checked, such as one link's messages.
//
// They leave in the order in which they came, whichever checks finish first. The queue has a limit in bytes,
// and its owner takes in nothing more while it is full.
//
// On a large ledger they first wait for their senders' accounts. A queue has one fetch under way at most. So
// a link that sends payments from keys with no money waits for those reads itself, and others get their
// turns.
#pragma once

#include <list>

#include "link/carried.hpp"
#include "link/worker_pool.hpp"

namespace larkspur {

template <typename Item>
class CheckQueue {
 public:
  static constexpr std::size_t kAccountsAtOnce = 256;  // and one item's more
  // Gives the item's transactions that need a check. It may read their accounts.
  using Choose = std::function<std::vector<RawTx>(Item&)>;

  // `progress` is called from the event loop when the front may have become `ready`, but not from `push`.
  CheckQueue(WorkerPool& workers, WorkerPool::Party party, std::size_t most_bytes,
             std::function<void()> progress)
      : workers_(workers),
        client_(std::make_shared<WorkerPool::Client>(party, std::move(progress))),
        most_bytes_(most_bytes) {}
  CheckQueue(const CheckQueue&) = delete;
  CheckQueue& operator=(const CheckQueue&) = delete;
  ~CheckQueue() { workers_.dismiss(client_); }

  bool empty() const { return entries_.empty() && unfetched_.empty(); }
  std::size_t bytes() const { return bytes_; }
  bool has_room() const { return bytes_ < most_bytes_; }
  // Whether `pop` would return anything.
  bool ready() const { return !entries_.empty() && (!entries_.front().job || entries_.front().job->done); }

  // `bytes` is the memory that the item has beyond its own size.
  void push(Item item, std::size_t bytes, std::vector<RawTx> to_check) {
    bytes += sizeof(Entry);
    bytes_ += bytes;
    entries_.push({std::move(item), bytes, workers_.start(client_, std::move(to_check))});
  }

  // The same, once these accounts are in memory. A queue must use only one of the two.
  void push(Item item, std::size_t bytes, std::vector<Sender> accounts, const auto& choose) {
    if (accounts.empty() && unfetched_.empty()) {
      std::vector<RawTx> to_check = choose(item);
      return push(std::move(item), bytes, std::move(to_check));
    }
    bytes_ += bytes + sizeof(Entry);
    unfetched_.push_back({std::move(item), bytes, std::move(accounts), choose});
    if (unfetched_.size() == 1) fetch();
  }
  // Adds its sender to those accounts, if it must be fetched.
  void note_sender(const RawTx& raw, std::vector<Sender>& accounts) const {
    if (workers_.account_reads().is_needed(raw)) accounts.push_back(raw.header().sender);
  }

  std::optional<Item> pop() {
    if (!ready()) return std::nullopt;
    bytes_ -= entries_.front().bytes;
    if (const auto& job = entries_.front().job) std::ranges::for_each(job->transactions, &RawTx::prefetch);
    return std::move(entries_.pop()->item);
  }

  // Calls `visit` for each item, ready or not.
  void for_each(const auto& visit) const {
    for (const Entry& entry : entries_) visit(entry.item);
    for (const Unfetched& each : unfetched_) visit(each.item);
  }

 private:
  struct Entry {
    Item item;
    std::size_t bytes = 0;
    std::shared_ptr<const WorkerPool::Job> job;  // none if there is nothing to wait for
  };
  struct Unfetched {
    Item item;
    std::size_t bytes = 0;
    std::vector<Sender> accounts;
    Choose choose;
  };

  void fetch() {
    std::vector<Sender> keys;
    std::size_t items = 0;
    for (auto each = unfetched_.begin(); each != unfetched_.end() && keys.size() < kAccountsAtOnce;
         ++each, ++items)
      keys.insert(keys.end(), each->accounts.begin(), each->accounts.end());
    const auto done = [this, items, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) fetched(items);
    };
    workers_.account_reads().fetch(std::move(keys), client_->party == WorkerPool::Party::kInbound, done);
  }

  void fetched(std::size_t items) {
    for (; items > 0; --items, unfetched_.pop_front()) {
      Unfetched& first = unfetched_.front();
      std::vector<RawTx> to_check = first.choose(first.item);
      bytes_ -= first.bytes + sizeof(Entry);
      push(std::move(first.item), first.bytes, std::move(to_check));
    }
    if (!unfetched_.empty()) fetch();
    const auto progress = client_->job_done;  // a copy, since it may destroy this queue
    progress();
  }

  WorkerPool& workers_;
  std::shared_ptr<WorkerPool::Client> client_;
  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  Fifo<Entry> entries_;
  std::list<Unfetched> unfetched_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace larkspur
