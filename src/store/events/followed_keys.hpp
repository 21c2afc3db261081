// Which streams follow each key. Memory holds about 70 bytes for each key of each stream.
//
// One thread changes it, and any may look a key up. An ended stream keeps its keys until it is swept.
#pragma once

#include <mutex>

#include "store/disk/fresh_hasher.hpp"
#include "store/events/event_log.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

class FollowedKeys {
 public:
  // Reads those of the log's streams. All changes go to this batch.
  FollowedKeys(const TableView* view, const EventLog& log, Batch& batch);

  bool contains(const Recipient& key) const;
  void visit_streams(const Recipient& key, const auto& visit) const {
    const std::lock_guard lock(mutex_);
    for (Seat seat{key}; const Follower* found = table_.find(seat); ++seat.rank) visit(found->stream);
  }

  // The rest is for the thread that changes it.
  std::size_t size() const { return table_.size(); }
  // With each stream and each of its keys.
  void visit_all(const auto& visit) const {
    table_.for_each([&](const Seat& seat, const Follower& each) { visit(each.stream, seat.key); });
  }
  // In memory only, as for a stream whose head has its key. Returns whether that is a change.
  bool set(StreamNumber stream, const Recipient& key, bool follows);
  // Of a watch. Returns those for which it is a change.
  std::vector<Recipient> change(StreamNumber watch, std::vector<Recipient> keys, bool follows);
  void put(StreamNumber watch, const KeyChange& change);
  // Erases some of an ended stream's rows, and returns whether there are more. Go on with the same one.
  bool sweep(const TableView& view, StreamNumber stream);

 private:
  // A key's streams have the ranks from 0 on.
  struct Seat {
    Recipient key{};
    std::uint32_t rank = 0;
  };
  struct Follower {
    StreamNumber stream = kEveryStream;

    bool operator==(const Follower&) const = default;
  };

  // Its seat, or the vacant one that it would take.
  Seat seat_of(StreamNumber stream, const Recipient& key) const;

  Batch& batch_;
  mutable std::mutex mutex_;
  FlatTable<Seat, Follower, FreshHasher> table_;
  Bytes sweeps_from_;
};

}  // namespace larkspur::store
