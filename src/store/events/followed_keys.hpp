// Which streams follow each key. Memory holds about 75 bytes for each key of each stream.
//
// A watch's keys are in the shops' log, as lists of those that were added and removed. A start plays the
// lists in order. When a file is cleaned, the keys that it added and that still stand are listed again, and
// its lists go with it. A removal never lies in an older file than what it undoes, so it is never copied.
//
// A change of keys is no event, so an event's cursor can't show that a restored backup lacks one. So the log
// also has each run's last `KeyChange` of each watch, for `kMostRuns` runs. A reader's place names one.
#pragma once

#include "store/disk/keyed_log.hpp"
#include "store/events/event.hpp"

namespace larkspur::store {

// Names a change of a watch's keys, as a `Cursor` names an event. It goes to disk as it is.
struct KeyChange {
  std::uint64_t run = 0;
  std::uint64_t number = 0;     // from 1
  std::uint64_t after_seq = 0;  // a disk that has any later event has this change too
};

class FollowedKeys {
 public:
  static constexpr std::size_t kMostRuns = 1024;

  FollowedKeys(KeyedLog& log, std::uint32_t run) : log_(log), run_(run) {}

  std::size_t size() const { return table_.size(); }
  bool contains(const Recipient& key) const;
  void visit_streams(const Recipient& key, const auto& visit) const {
    for (Seat seat{key}; const Follower* found = table_.find(seat); ++seat.rank) {
      if (!leaving_.contains(found->stream)) visit(found->stream);
    }
  }
  // With each stream and each of its keys.
  void visit_all(const auto& visit) const {
    table_.for_each([&](const Seat& seat, const Follower& each) {
      if (!leaving_.contains(each.stream)) visit(each.stream, seat.key);
    });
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
  // Returns whether it had any of them.
  bool remove(StreamNumber stream, std::vector<Recipient> keys);

  // As in the cursors of this run's events.
  std::uint32_t run_of(StreamNumber stream) const { return run_ + stream; }
  void note_change(StreamNumber stream, std::uint64_t after_seq);
  // The last that is on disk, or zeros.
  KeyChange last_kept_change(StreamNumber stream) const;
  bool has_had(StreamNumber stream, const KeyChange& change) const;

  // These two take a list of the log, or a change.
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

  struct Changes {
    std::map<std::uint64_t, KeyChange> last_of_run;
    std::deque<std::pair<Place, KeyChange>> newest;  // from the last that is known to be on disk
  };

  // Its seat, or the vacant one that it would take.
  Seat seat_of(StreamNumber stream, const Recipient& key) const;
  void vacate(const Seat& seat);
  void write(StreamNumber stream, bool adds, std::span<const Recipient> keys);
  Place write(StreamNumber stream, const KeyChange& change);
  void play(StreamNumber stream, const KeyChange& change);
  void carry(StreamNumber stream, std::uint64_t run);

  KeyedLog& log_;
  std::uint32_t run_;
  std::map<StreamNumber, Changes> changes_;
  FlatTable<Seat, Follower, FreshHasher> table_;
  std::map<StreamNumber, std::deque<Recipient>> leaving_;
};

}  // namespace larkspur::store
