#include "store/events/stream_view.hpp"

#include "store/events/event_codec.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kMostChunksRemembered = 64;

}  // namespace

const StreamView::Chunk& StreamView::chunk_with(StreamNumber stream, std::uint64_t seq) const {
  const auto has_it = [&](const Chunk& chunk) { return chunk.index_of(seq) < chunk.count; };
  const auto known = chunks_.lower_bound({stream, seq});
  if (known != chunks_.end() && known->first.first == stream && has_it(known->second)) return known->second;
  if (chunks_.size() >= kMostChunksRemembered) chunks_.clear();
  Chunk chunk;
  const ChunkKey from{StreamKey(stream), NumberKey(seq)};
  view_->scan_from(Table::kEvents, bytes_of(from.stream), bytes_of(from), [&](ByteView key, ByteView value) {
    chunk = {decode_row<ChunkHead>(value), decode_row<ChunkKey>(key).rest.value()};
    for (ByteView rest = value.subspan(sizeof(ChunkHead)); !rest.empty();)
      chunk.events.push_back(take_event(chain_, rest));
    return false;
  });
  const bool is_of_gaps = chunk.first_gap != 0 && stream != kEveryStream;
  if (!has_it(chunk) || (!is_of_gaps && chunk.events.size() != chunk.count))
    throw DamagedTables("an event is missing");
  const std::pair key(stream, chunk.last);
  return chunks_[key] = std::move(chunk);
}

tl::expected<LoggedEvent, Cursor> StreamView::at(std::uint64_t seq) const {
  if (seq <= head_.dropped) return tl::unexpected(shown(head_.dropped_run, head_.dropped));
  const SharedGaps& gaps = notes_.gaps;
  const Chunk newest_gaps{{head_.gaps + 1, static_cast<std::uint32_t>(last_seq() - head_.last),
                           gaps.run_for(stream_, gaps.head.last, gaps.last_run)},
                          last_seq()};
  const Chunk& chunk = seq > head_.last ? newest_gaps : chunk_with(stream_, seq);
  const std::uint64_t gap = chunk.first_gap != 0 ? chunk.first_gap + chunk.index_of(seq) : 0;
  if (gap != 0 && gap <= gaps.head.dropped) {
    const std::uint64_t through = seq + gaps.head.dropped - gap;
    return tl::unexpected(
        through <= chunk.last
            ? shown(gaps.run_for(stream_, gaps.head.dropped, gaps.head.dropped_run), through)
            : shown(chunk.last_run, chunk.last));
  }
  const Chunk& holder = gap != 0 ? chunk_with(kEveryStream, gap) : chunk;
  LoggedEvent logged = holder.events[holder.index_of(gap != 0 ? gap : seq)];
  logged.cursor = shown(gap != 0 ? gaps.run_for(stream_, gap, logged.cursor.run) : logged.cursor.run, seq);
  logged.event.stream = stream_;
  return logged;
}

EventPage StreamView::page(Cursor after, std::size_t limit) const {
  const auto is_known = [&] {
    const auto found = at(after.seq);
    return found ? found->cursor == after : found.error() == after || found.error().seq > after.seq;
  };
  EventPage page{.start = after};
  if (after.seq > last_seq() || !is_known()) page = {EventPage::Gap::kUnknownCursor, at(0).error()};
  for (std::uint64_t seq = page.start.seq + 1; seq <= last_seq(); ++seq) {
    auto next = at(seq);
    if (!next && page.events.empty()) {
      page = {std::max(page.gap, EventPage::Gap::kTooOld), next.error()};
      seq = page.start.seq;
      continue;
    }
    page.more = !next || page.events.size() == limit;
    if (page.more) break;
    page.events.push_back(std::move(*next));
  }
  return page;
}

bool StreamView::has_had(const KeyChange& change) const {
  if (change.number == 0) return true;
  const auto last = view_->get(Table::kKeys, bytes_of(ChunkKey{StreamKey(stream_), NumberKey(change.run)}));
  return last && decode_row<KeyChange>(last).number >= change.number;
}

}  // namespace larkspur::store
