#include "store/events/followed_keys.hpp"

#include <ranges>

namespace larkspur::store {
namespace {

// So that a step of cleaning stays short.
constexpr std::size_t kMostKeysInList = 64;
constexpr std::size_t kKeysSweptAtOnce = 2048;
// Beside the stream's number, in a list's id.
constexpr std::uint64_t kListAdds = std::uint64_t{1} << 32;
constexpr std::uint64_t kIsKeyChange = std::uint64_t{1} << 33;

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
  changes_.erase(stream);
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

bool FollowedKeys::remove(StreamNumber stream, std::vector<Recipient> keys) {
  std::erase_if(keys, [&](const Recipient& key) { return table_.find(seat_of(stream, key)) == nullptr; });
  write(stream, /*adds=*/false, keys);
  return !keys.empty();
}

void FollowedKeys::note_change(StreamNumber stream, std::uint64_t after_seq) {
  auto& [last_of_run, newest] = changes_[stream];
  const KeyChange change{run_of(stream), newest.empty() ? 1 : newest.back().second.number + 1, after_seq};
  last_of_run[change.run] = change;
  newest.emplace_back(write(stream, change), change);
  while (newest.size() > 1 && log_.is_synced(newest[1].first)) newest.pop_front();
}

KeyChange FollowedKeys::last_kept_change(StreamNumber stream) const {
  const auto found = changes_.find(stream);
  if (found == changes_.end()) return {};
  for (const auto& [place, change] : found->second.newest | std::views::reverse) {
    if (log_.is_synced(place)) return change;
  }
  return {};
}

bool FollowedKeys::has_had(StreamNumber stream, const KeyChange& change) const {
  if (change.number == 0) return true;
  const auto found = changes_.find(stream);
  if (found == changes_.end()) return false;
  const auto last = found->second.last_of_run.find(change.run);
  return last != found->second.last_of_run.end() && last->second.number >= change.number;
}

Place FollowedKeys::write(StreamNumber stream, const KeyChange& change) {
  return log_.put({.id = {stream + kIsKeyChange, change.run}, .kind = ItemKind::kKeys}, bytes_of(change));
}

void FollowedKeys::play(StreamNumber stream, const KeyChange& change) {
  auto& [last_of_run, newest] = changes_[stream];
  last_of_run[change.run] = change;
  if (newest.empty() || newest.back().second.number < change.number) newest = {{Place{}, change}};
}

void FollowedKeys::carry(StreamNumber stream, std::uint64_t run) {
  auto& last_of_run = changes_[stream].last_of_run;
  const auto last = last_of_run.find(run);
  if (last == last_of_run.end()) return;
  const auto later = std::ranges::count_if(
      last_of_run, [&](const auto& each) { return each.second.number > last->second.number; });
  std::cmp_less(later, kMostRuns) ? void(write(stream, last->second)) : void(last_of_run.erase(last));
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
  if (list.id.low >= kIsKeyChange) return play(stream_of(list), list.as<KeyChange>());
  for (const Recipient& key : keys_in(list)) {
    const Seat seat = seat_of(stream_of(list), key);
    list.id.low >= kListAdds ? table_.set(seat, {stream_of(list), list.place.file}) : vacate(seat);
  }
}

void FollowedKeys::carry(const Item& list) {
  if (leaving_.contains(stream_of(list))) return;
  if (list.id.low >= kIsKeyChange) return carry(stream_of(list), list.id.high);
  std::vector<Recipient> keys = keys_in(list);
  std::erase_if(keys, [&](const Recipient& key) {
    return table_.get(seat_of(stream_of(list), key)).file != list.place.file;
  });
  write(stream_of(list), /*adds=*/true, keys);
}

}  // namespace larkspur::store
