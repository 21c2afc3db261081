#include "store/events/followed_keys.hpp"

namespace larkspur::store {
namespace {

// So that a step of cleaning stays short.
constexpr std::size_t kMostKeysInList = 64;
constexpr std::size_t kKeysSweptAtOnce = 2048;
// Beside the stream's number, in a list's id.
constexpr std::uint64_t kListAdds = std::uint64_t{1} << 32;

std::vector<Recipient> keys_in(const Item& list) {
  std::vector<Recipient> keys;
  for (std::size_t at = 0; at + sizeof(Recipient) <= list.value.size(); at += sizeof(Recipient))
    keys.push_back(load<Recipient>(list.value, at));
  return keys;
}

}  // namespace

FollowedKeys::Seat FollowedKeys::seat_of(StreamNumber stream, const Recipient& key) const {
  for (Seat seat{key};; ++seat.rank) {
    const Follower* found = table_.find(seat);
    if (found == nullptr || found->stream == stream) return seat;
  }
}

void FollowedKeys::vacate(const Seat& seat) {
  Seat last = seat_of(kEveryStream, seat.key);
  if (last.rank-- == seat.rank) return;
  table_.set(seat, table_.get(last));
  table_.set(last, {});
}

bool FollowedKeys::contains(const Recipient& key) const {
  bool found = false;
  visit_streams(key, [&](StreamNumber) { found = true; });
  return found;
}

void FollowedKeys::remove_all(StreamNumber stream) {
  table_.for_each([stream, &keys = leaving_[stream]](const Seat& seat, const Follower& each) {
    if (each.stream == stream) keys.push_back(seat.key);
  });
}

bool FollowedKeys::sweep() {
  if (leaving_.empty()) return false;
  auto& [stream, keys] = *leaving_.begin();
  for (std::size_t done = 0; done < kKeysSweptAtOnce && !keys.empty(); ++done, keys.pop_back())
    vacate(seat_of(stream, keys.back()));
  if (keys.empty()) leaving_.erase(leaving_.begin());
  return true;
}

std::vector<Recipient> FollowedKeys::add(StreamNumber stream, std::vector<Recipient> keys) {
  std::erase_if(keys, [&](const Recipient& key) { return table_.find(seat_of(stream, key)) != nullptr; });
  write(stream, /*adds=*/true, keys);
  return keys;
}

void FollowedKeys::remove(StreamNumber stream, std::vector<Recipient> keys) {
  std::erase_if(keys, [&](const Recipient& key) { return table_.find(seat_of(stream, key)) == nullptr; });
  write(stream, /*adds=*/false, keys);
}

void FollowedKeys::write(StreamNumber stream, bool adds, std::span<const Recipient> keys) {
  while (!keys.empty()) {
    const std::size_t count = std::min(keys.size(), kMostKeysInList);
    // No other list was put at this end of the log.
    Item list{{.id = {stream + (adds ? kListAdds : 0), std::bit_cast<std::uint64_t>(log_.end())},
               .kind = ItemKind::kKeys}};
    for (const Recipient& key : keys.first(count))
      list.value.insert(list.value.end(), key.begin(), key.end());
    list.place = log_.put(static_cast<const ItemHead&>(list), list.value);
    play(list);
    keys = keys.subspan(count);
  }
}

void FollowedKeys::play(const Item& list) {
  for (const Recipient& key : keys_in(list)) {
    const Seat seat = seat_of(stream_of(list), key);
    list.id.low >= kListAdds ? table_.set(seat, {stream_of(list), list.place.file}) : vacate(seat);
  }
}

void FollowedKeys::carry(const Item& list) {
  if (leaving_.contains(stream_of(list))) return;
  std::vector<Recipient> keys = keys_in(list);
  std::erase_if(keys, [&](const Recipient& key) {
    return table_.get(seat_of(stream_of(list), key)).file != list.place.file;
  });
  write(stream_of(list), /*adds=*/true, keys);
}

}  // namespace larkspur::store
