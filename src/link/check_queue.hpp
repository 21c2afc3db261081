// A queue of things that each wait for some signatures to be checked, such as one link's messages.
//
// They leave in the order in which they came, whichever checks finish first. The queue has a limit in bytes,
// and its owner takes in nothing more while it is full.
#pragma once

#include "link/carried.hpp"
#include "link/worker_pool.hpp"

namespace larkspur {

template <typename Item>
class CheckQueue {
 public:
  // `progress` is called from the event loop when the front may have become `ready`, but not from `push`.
  CheckQueue(WorkerPool& workers, WorkerPool::Party party, std::size_t most_bytes,
             std::function<void()> progress)
      : workers_(workers),
        client_(std::make_shared<WorkerPool::Client>(party, std::move(progress))),
        most_bytes_(most_bytes) {}
  CheckQueue(const CheckQueue&) = delete;
  CheckQueue& operator=(const CheckQueue&) = delete;
  ~CheckQueue() { workers_.dismiss(client_); }

  bool empty() const { return entries_.empty(); }
  std::size_t bytes() const { return bytes_; }
  bool has_room() const { return bytes_ < most_bytes_; }
  // Whether `pop` would return anything.
  bool ready() const { return !empty() && (!entries_.front().job || entries_.front().job->done); }

  // `bytes` is the memory that the item has beyond its own size.
  void push(Item item, std::size_t bytes, std::vector<RawTx> to_check) {
    bytes += sizeof(Entry);
    bytes_ += bytes;
    entries_.push({std::move(item), bytes, workers_.start(client_, std::move(to_check))});
  }

  std::optional<Item> pop() {
    if (!ready()) return std::nullopt;
    bytes_ -= entries_.front().bytes;
    return std::move(entries_.pop()->item);
  }

  // Calls `visit` for each item, ready or not.
  void for_each(const auto& visit) const {
    for (const Entry& entry : entries_) visit(entry.item);
  }

 private:
  struct Entry {
    Item item;
    std::size_t bytes = 0;
    std::shared_ptr<const WorkerPool::Job> job;  // none if there is nothing to wait for
  };

  WorkerPool& workers_;
  std::shared_ptr<WorkerPool::Client> client_;
  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  Fifo<Entry> entries_;
};

}  // namespace larkspur
