#include "store/events/event_log.hpp"

#include "store/disk/fresh_hasher.hpp"
#include "store/events/event_codec.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kChunkBytes = 8192;
constexpr std::size_t kBytesTrimmedAtOnce = std::size_t{2} << 20;

}  // namespace

EventLog::EventLog(const TableView* view, Batch& batch)
    : batch_(batch), run_(static_cast<std::uint32_t>(FreshHasher().salt)) {
  if (view == nullptr) return;
  view->scan(Table::kStreams, {}, [&](ByteView key, ByteView value) {
    if (key.empty()) return notes_ = decode_row<ShopNotes>(value), true;
    if (decode_row<StreamKey>(key).value() != streams_.size()) throw DamagedTables("a stream is missing");
    bytes_ += streams_.emplace_back(decode_row<StreamHead>(value)).bytes;
    return true;
  });
}

StreamNumber EventLog::add_stream(StreamHead head) {
  head.gaps = notes_.gaps.head.last;
  head.dropped = head.last;
  changed_.insert(stream_count());
  streams_.push_back(head);
  return stream_count() - 1;
}

StreamHead& EventLog::change(StreamNumber stream) {
  if (stream == kEveryStream) return notes_.gaps.head;
  changed_.insert(stream);
  return streams_[stream];
}

void EventLog::put(StreamNumber stream, const OpenChunk& chunk) {
  StreamHead& head = change(stream);
  Bytes value = encode_fields(chunk.head);
  value.insert(value.end(), chunk.events.begin(), chunk.events.end());
  batch_.put(Table::kEvents, bytes_of(ChunkKey{StreamKey(stream), NumberKey(head.last)}), value);
  head.bytes += value.size();
  if (stream != kEveryStream) bytes_ += value.size();
}

void EventLog::add_gaps(StreamNumber stream, ChunkHead gaps) {
  if (const auto open = open_.extract(stream)) put(stream, open.mapped());
  change(stream).last += gaps.count;
  put(stream, {gaps});
}

std::uint64_t EventLog::add(const LoggedEvent& logged) {
  const StreamNumber stream = logged.event.stream;
  StreamHead& head = change(stream);
  if (head.has_ended()) return head.last;
  SharedGaps& gaps = notes_.gaps;
  if (stream != kEveryStream && head.gaps < gaps.head.last) {
    add_gaps(stream, {head.gaps + 1, static_cast<std::uint32_t>(gaps.head.last - head.gaps),
                      gaps.run_for(stream, gaps.head.last, gaps.last_run)});
    head.gaps = gaps.head.last;
  }
  OpenChunk& chunk = open_[stream];
  if (chunk.events.size() >= kChunkBytes) put(stream, std::exchange(chunk, {}));
  append_event(logged, stream == kEveryStream || head.kind == StreamHead::Kind::kWatch, chunk.events);
  ++chunk.head.count;
  chunk.head.last_run = logged.cursor.run;
  if (stream == kEveryStream) gaps.last_run = logged.cursor.run;
  return ++head.last;
}

// Each round raises it, and leaves fewer streams wanting.
std::size_t EventLog::fair_share(std::size_t bytes) const {
  for (std::size_t share = 0;;) {
    std::size_t left = bytes;
    std::size_t wanting = 0;
    for (const StreamHead& stream : streams_) stream.bytes <= share ? left -= stream.bytes : ++wanting;
    if (wanting == 0 || left / wanting == share) return share;
    share = left / wanting;
  }
}

bool EventLog::trim(const TableView& view, std::size_t most_bytes) {
  if (trim(view, kEveryStream, most_bytes / 8)) return true;
  if (to_trim_.empty() && bytes_ > most_bytes) {
    share_ = fair_share(most_bytes - (most_bytes / 8));
    for (StreamNumber stream = 0; stream < stream_count(); ++stream) {
      if (head(stream).bytes > share_ && !head(stream).has_ended()) to_trim_.push_back(stream);
    }
  }
  while (!to_trim_.empty() && !trim(view, to_trim_.back(), share_)) to_trim_.pop_back();
  return !to_trim_.empty();
}

bool EventLog::trim(const TableView& view, StreamNumber stream, std::size_t most_bytes) {
  const StreamHead& now = stream == kEveryStream ? notes_.gaps.head : head(stream);
  if (now.bytes <= most_bytes) return false;
  const ChunkKey from{StreamKey(stream), NumberKey(now.dropped + 1)};
  view.scan_from(Table::kEvents, bytes_of(from.stream), bytes_of(from), [&](ByteView key, ByteView value) {
    if (now.bytes <= most_bytes || trimmed_ >= kBytesTrimmedAtOnce) return false;
    batch_.erase(Table::kEvents, key);
    StreamHead& head = change(stream);
    head.dropped = decode_row<ChunkKey>(key).rest.value();
    head.dropped_run = decode_row<ChunkHead>(value).last_run;
    head.bytes -= value.size();
    if (stream != kEveryStream) bytes_ -= value.size();
    trimmed_ += value.size();
    return true;
  });
  return trimmed_ >= kBytesTrimmedAtOnce;
}

EventLog::Heads EventLog::seal(bool writes_notes) {
  for (const auto& [stream, chunk] : std::exchange(open_, {})) put(stream, chunk);
  Heads heads;
  for (const StreamNumber stream : std::exchange(changed_, {})) {
    batch_.put(Table::kStreams, bytes_of(StreamKey(stream)), bytes_of(head(stream)));
    heads.emplace_back(stream, head(stream));
  }
  if (writes_notes || !batch_.empty()) batch_.put(Table::kStreams, {}, encode_fields(notes_));
  trimmed_ = 0;
  return heads;
}

}  // namespace larkspur::store
