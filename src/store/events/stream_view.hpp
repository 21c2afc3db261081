// One stream as of one commit, so a cursor never changes its meaning. It is for one thread, and not the event
// loop's: its calls read the disk, and throw a `DiskError`.
#pragma once

#include <map>
#include <tl/expected.hpp>

#include "store/events/shop_rows.hpp"

namespace larkspur::store {

class StreamView {
 public:
  StreamView(const Chain& chain, std::shared_ptr<const TableView> view, StreamNumber stream,
             const StreamHead& head, const ShopNotes& notes)
      : chain_(chain), view_(std::move(view)), stream_(stream), head_(head), notes_(notes) {}

  const StreamHead& head() const { return head_; }
  const ShopNotes& notes() const { return notes_; }
  std::uint64_t last_seq() const { return notes_.gaps.last_seq_of(head_); }
  // The event. If it has been deleted, the last place from there on that has been too.
  tl::expected<LoggedEvent, Cursor> at(std::uint64_t seq) const;
  EventPage page(Cursor after, std::size_t limit) const;
  bool has_had(const KeyChange& change) const;

 private:
  struct Chunk : ChunkHead {
    std::uint64_t last = 0;
    std::vector<LoggedEvent> events{};

    std::uint64_t index_of(std::uint64_t seq) const { return seq + count - 1 - last; }
  };

  // Good until the next call.
  const Chunk& chunk_with(StreamNumber stream, std::uint64_t seq) const;
  Cursor shown(std::uint32_t run, std::uint64_t seq) const {
    return seq == 0 ? Cursor{} : Cursor{run + stream_, seq};
  }

  const Chain& chain_;
  std::shared_ptr<const TableView> view_;
  StreamNumber stream_;
  StreamHead head_;
  ShopNotes notes_;
  mutable std::map<std::pair<StreamNumber, std::uint64_t>, Chunk> chunks_;  // the last few, by their keys
};

}  // namespace larkspur::store
