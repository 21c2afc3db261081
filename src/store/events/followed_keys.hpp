// Which streams follow each key. Memory holds about 75 bytes for each key of each stream.
//
// A watch's keys are in the shops' log, as lists of those that were added and removed. A start plays the
// lists in order. When a file is cleaned, the keys that it added and that still stand are listed again, and
// its lists go with it. A removal never lies in an older file than what it undoes, so it is never copied.
#pragma once

#include "store/disk/keyed_log.hpp"
#include "store/events/event.hpp"

namespace larkspur::store {

class FollowedKeys {
 public:
  explicit FollowedKeys(KeyedLog& log) : log_(log) {}

  std::size_t size() const { return table_.size(); }
  bool contains(const Recipient& key) const;
  void visit_streams(const Recipient& key, const auto& visit) const {
    for (Seat seat{key}; const Follower* found = table_.find(seat); ++seat.rank) {
      if (!leaving_.contains(found->stream)) visit(found->stream);
    }
  }

  // These two write nothing, since the stream's head says as much.
  void add_own_stream(StreamNumber stream, const Recipient& key) {
    table_.set(seat_of(stream, key), {stream});
  }
  void remove_all(StreamNumber stream);
  // Frees the memory of some of those, and returns whether there are more.
  bool sweep();

  // Returns those that are new to the stream.
  std::vector<Recipient> add(StreamNumber stream, std::vector<Recipient> keys);
  void remove(StreamNumber stream, std::vector<Recipient> keys);
  // These two take a list of the log.
  void play(const Item& list);
  void carry(const Item& list);
  static StreamNumber stream_of(const Item& list) { return static_cast<StreamNumber>(list.id.low); }

 private:
  // A key's streams have the ranks from 0 on.
  struct Seat {
    Recipient key{};
    std::uint32_t rank = 0;
  };
  struct Follower {
    StreamNumber stream = kEveryStream;
    std::uint32_t file = 0;  // that lists it

    bool operator==(const Follower&) const = default;
  };

  // Its seat, or the vacant one that it would take.
  Seat seat_of(StreamNumber stream, const Recipient& key) const;
  void vacate(const Seat& seat);
  void write(StreamNumber stream, bool adds, std::span<const Recipient> keys);

  KeyedLog& log_;
  FlatTable<Seat, Follower, FreshHasher> table_;
  std::map<StreamNumber, std::deque<Recipient>> leaving_;
};

}  // namespace larkspur::store
