// Writes the shops' streams. Memory holds about 120 bytes for each, and nothing for their events.
//
// Once the events take more than they may, that room is shared out evenly among the streams, and what one
// does not need goes to the others. Each loses its oldest events beyond its share. So a flood to one key
// costs another none of those. The shared gaps have a further eighth to themselves.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "store/events/shop_rows.hpp"

namespace larkspur::store {

class EventLog {
 public:
  using Heads = std::vector<std::pair<StreamNumber, StreamHead>>;

  // Reads the notes and the heads, unless the view is null. All changes go to this batch.
  EventLog(const TableView* view, Batch& batch);

  ShopNotes& notes() { return notes_; }
  const ShopNotes& notes() const { return notes_; }
  std::uint32_t run() const { return run_; }
  StreamNumber stream_count() const { return static_cast<StreamNumber>(streams_.size()); }
  const StreamHead& head(StreamNumber stream) const { return streams_[stream]; }
  std::uint64_t last_seq(StreamNumber stream) const { return notes_.gaps.last_seq_of(head(stream)); }

  // It is empty, and goes on from `head.last`.
  StreamNumber add_stream(StreamHead head);
  StreamHead& change(StreamNumber stream);
  // Returns its `seq`. The cursor's `run` is less the stream's number.
  std::uint64_t add(const LoggedEvent& logged);
  // Counts these shared gaps as the stream's next events.
  void add_gaps(StreamNumber stream, ChunkHead gaps);
  // Erases some old events, if all take over `most_bytes`. Returns whether it must go on.
  bool trim(const TableView& view, std::size_t most_bytes);
  // Likewise until the stream has at most this much.
  bool trim(const TableView& view, StreamNumber stream, std::size_t most_bytes);
  // Completes the batch, and returns the heads that have changed. It writes the notes if it is not empty.
  Heads seal(bool writes_notes = false);

 private:
  struct OpenChunk {
    ChunkHead head;
    Bytes events;
  };

  void put(StreamNumber stream, const OpenChunk& chunk);
  std::size_t fair_share(std::size_t bytes) const;

  Batch& batch_;
  std::uint32_t run_;
  ShopNotes notes_;
  std::deque<StreamHead> streams_;
  std::size_t bytes_ = 0;  // of all streams
  std::map<StreamNumber, OpenChunk> open_;
  std::set<StreamNumber> changed_;
  std::size_t share_ = 0;
  std::vector<StreamNumber> to_trim_;
  std::size_t trimmed_ = 0;  // bytes, in this batch
};

}  // namespace larkspur::store
