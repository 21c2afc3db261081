// One reader's way through a stream of events: from a cursor, or from a block's height.
//
// A height names a *cut*: the last event from before the ledger first had a higher block. Whatever was
// settled above that height, on any branch, was settled after the cut. So the reader gets
//   1. the earlier events of each payment that is open, and has had none since the cut; and then
//   2. every event after the cut. Before a payment's first, its earlier ones are *retold*.
//
// Each page lists the open payments afresh, and so lacks those that have changed since the last. It therefore
// shows all events up to its own list before it goes on with that. So each payment is told once.
//
// A payment's events are linked, so the work is in proportion to what is shown, however old a payment is. The
// cursor holds all that must be remembered, so a walk goes on through pages and restarts.
//
// It reads the disk, so it is not for the event loop. Each call gets the newest view of the stream.
#pragma once

#include "store/events/stream_view.hpp"

namespace larkspur {

struct WalkPlace {
  Cursor after;
  // These are 0 unless the walk began from a height. Each is a `seq`.
  std::uint64_t cut = 0;
  std::uint64_t listed_at = 0;  // the stream's end when the open payments were first listed
  std::uint64_t open = 0;       // the last event of the last one begun; at their end, past the cut
  std::uint64_t retold = 0;     // the last event that was shown of a payment that is not finished
  store::KeyChange keys;        // the watch's last, if no event up to `after` shows it

  static std::optional<WalkPlace> parse(std::string_view text);
  std::string text() const;
  bool is_among_open() const { return cut != 0 && open <= cut; }
};

// One that is made for this reader alone.
struct ReadersGap {
  std::string_view reason;   // none if nothing is missing, and the walk has only left the reader's cursor
  std::uint64_t height = 0;  // if the reason has one
};

class EventWalk {
 public:
  using Step = tl::expected<LoggedEvent, ReadersGap>;
  // `place` has moved past the step by then.
  using Show = std::function<void(const Step&)>;

  // The height counts only if there is no place, or the stream can't go on from it. The first step then says
  // so. `open` has the last event of each open payment, if there is a height or the place `is_among_open`.
  EventWalk(const store::StreamView& log, std::optional<WalkPlace> place, std::optional<std::uint64_t> height,
            std::vector<std::uint64_t> open);

  // Without `keys`, so an event's cursor is the same for ever.
  const WalkPlace& place() const { return place_; }
  // Shows up to `most` steps, and returns whether there may be more.
  bool advance(const store::StreamView& log, std::size_t most, const Show& show);

 private:
  void seek(std::uint64_t height);
  void list_open(std::vector<std::uint64_t> open);
  // Shows the rest of the payment at `place_.open`, and returns whether `most` was enough.
  bool finish_open(std::size_t& most, const Show& show);
  bool show_later(std::size_t most, const Show& show);
  // The payment's events up to this one that have not been shown, the newest first.
  std::vector<std::pair<std::uint64_t, Step>> history(std::uint64_t seq) const;

  const store::StreamView* log_;  // during a call
  WalkPlace place_;
  std::optional<ReadersGap> gap_;      // to be shown first
  std::vector<std::uint64_t> open_;    // the last event of each, the newest first
  std::uint64_t changed_through_ = 0;  // the stream's end at that list, if it has grown since the first
  bool is_half_shown_ = false;         // the payment at `place_.open`
};

}  // namespace larkspur
