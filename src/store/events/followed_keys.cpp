#include "store/events/followed_keys.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kKeysSweptAtOnce = 8192;
using KeyOfWatch = KeyInStream<Recipient>;

}  // namespace

FollowedKeys::FollowedKeys(const TableView* view, const EventLog& log, Batch& batch) : batch_(batch) {
  if (log.stream_count() == 0) return;
  for (StreamNumber stream = 0; stream < log.stream_count(); ++stream) {
    if (log.head(stream).kind == StreamHead::Kind::kOfKey) set(stream, log.head(stream).name, true);
  }
  view->scan(Table::kKeys, {}, [&](ByteView key, ByteView) {
    if (key.size() != sizeof(KeyOfWatch)) return true;
    const auto [stream, followed] = decode_row<KeyOfWatch>(key);
    if (stream.value() >= log.stream_count()) throw DamagedTables("a key has no stream");
    set(stream.value(), followed, true);
    return true;
  });
}

FollowedKeys::Seat FollowedKeys::seat_of(StreamNumber stream, const Recipient& key) const {
  for (Seat seat{key};; ++seat.rank) {
    const Follower* found = table_.find(seat);
    if (found == nullptr || found->stream == stream) return seat;
  }
}

bool FollowedKeys::contains(const Recipient& key) const {
  const std::lock_guard lock(mutex_);
  return table_.find({key}) != nullptr;
}

bool FollowedKeys::set(StreamNumber stream, const Recipient& key, bool follows) {
  const Seat seat = seat_of(stream, key);
  if ((table_.find(seat) != nullptr) == follows) return false;
  const std::lock_guard lock(mutex_);
  if (follows) return table_.set(seat, {stream}), true;
  const Seat last{key, seat_of(kEveryStream, key).rank - 1};
  table_.set(seat, table_.get(last));
  table_.set(last, {});
  return true;
}

std::vector<Recipient> FollowedKeys::change(StreamNumber watch, std::vector<Recipient> keys, bool follows) {
  std::erase_if(keys, [&](const Recipient& key) { return !set(watch, key, follows); });
  for (const Recipient& key : keys) {
    const KeyOfWatch row{StreamKey(watch), key};
    follows ? batch_.put(Table::kKeys, bytes_of(row), {}) : batch_.erase(Table::kKeys, bytes_of(row));
  }
  return keys;
}

void FollowedKeys::put(StreamNumber watch, const KeyChange& change) {
  batch_.put(Table::kKeys, bytes_of(ChunkKey{StreamKey(watch), NumberKey(change.run)}), bytes_of(change));
}

bool FollowedKeys::sweep(const TableView& view, StreamNumber stream) {
  const StreamKey prefix(stream);
  const Bytes from = sweeps_from_.empty() ? encode_fields(prefix) : std::exchange(sweeps_from_, {});
  std::size_t swept = 0;
  view.scan_from(Table::kKeys, bytes_of(prefix), from, [&](ByteView key, ByteView) {
    if (swept++ == kKeysSweptAtOnce) return sweeps_from_.assign(key.begin(), key.end()), false;
    if (key.size() == sizeof(KeyOfWatch)) set(stream, decode_row<KeyOfWatch>(key).rest, false);
    batch_.erase(Table::kKeys, key);
    return true;
  });
  return !sweeps_from_.empty();
}

}  // namespace larkspur::store
