#include "store/events/key_copy.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kSpareKeysInCopy = 4096;
constexpr std::size_t kBytesOfCopiedKey = 96;  // at most

}  // namespace

KeyCopy::KeyCopy(Folder& folder, EventLog& log, const FollowedKeys& keys)
    : folder_(folder), log_(log), keys_(keys) {}

std::optional<RecordFile> KeyCopy::read(const std::function<void(const Change&)>& visit) {
  return RecordFile::recover(folder_, kName, [&](std::size_t, ByteView record) {
    Change change;
    if (!decode_fields(record, change)) throw Damage(kName, "it has a record that makes no sense");
    visit(change);
  });
}

std::optional<KeyCopy::Followers> KeyCopy::correction() {
  if (!has_file_beside_ && !folder_.open(kName)) return Followers();
  std::uint64_t copied = 0;
  Followers all;
  try {
    file_ = read([&](const Change& change) {
      copied = change.number;
      keys_written_ += 1 + change.added.size() + change.removed.size();
    });
    if (copied != log_.notes().key_changes) file_.reset();
    if (copied <= log_.notes().key_changes) return std::nullopt;
    read([&](const Change& change) {
      std::set<Recipient>& keys = all[change.follower];
      for (const Recipient& key : change.removed) keys.erase(key);
      keys.insert(change.added.begin(), change.added.end());
      if (change.ends) all.erase(change.follower);
    });
  } catch (const Damage&) {
    return std::nullopt;
  }
  log_.notes().key_changes = copied;
  return all;
}

void KeyCopy::note(const Follower& follower, std::vector<Recipient> added, std::vector<Recipient> removed) {
  unwritten_.push_back({++log_.notes().key_changes, follower, false, std::move(added), std::move(removed)});
}

void KeyCopy::note_end(const Follower& follower) {
  unwritten_.push_back({++log_.notes().key_changes, follower, /*ends=*/true});
}

std::vector<KeyCopy::Change> KeyCopy::all_followed() const {
  std::vector<Change> all(log_.stream_count());
  for (StreamNumber stream = 0; stream < all.size(); ++stream)
    all[stream] = {log_.notes().key_changes, Follower::of(log_.head(stream)), log_.head(stream).has_ended()};
  keys_.visit_all([&](StreamNumber stream, const Recipient& key) {
    if (all[stream].follower.is_watch) all[stream].added.push_back(key);
  });
  // One must stay, for its number. An ended stream's name may be in use again, by a later one.
  if (std::ranges::any_of(all, std::logical_not(), &Change::ends))
    std::erase_if(all, std::mem_fn(&Change::ends));
  return all;
}

void KeyCopy::before_commit() {
  if (log_.stream_count() == 0 || std::exchange(has_file_beside_, true)) return;
  folder_.create(kBeside);
  folder_.sync();
}

void KeyCopy::after_commit() {
  before_commit();
  std::vector<Change> changes = std::exchange(unwritten_, {});
  const std::size_t keys = log_.stream_count() + keys_.size();
  if (keys > 0 && (!file_ || keys_written_ > (2 * keys) + kSpareKeysInCopy) &&
      folder_.space().has_room_for(keys * kBytesOfCopiedKey)) {
    file_ = RecordFile::draft(folder_, kName);
    changes = all_followed();
    keys_written_ = 0;
  }
  if (!file_ || changes.empty()) return;
  for (const Change& change : changes) {
    keys_written_ += 1 + change.added.size() + change.removed.size();
    file_->add(encode_fields(change), {});
  }
  file_->sync();
  file_->sync_mark();
}

}  // namespace larkspur::store
