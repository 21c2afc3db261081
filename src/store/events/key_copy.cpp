#include "store/events/key_copy.hpp"

#include "store/ledger/record_codec.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kSpareKeysInCopy = 4096;
constexpr std::size_t kBytesOfCopiedKey = 96;  // at most

}  // namespace

KeyCopy::KeyCopy(Folder& folder) : folder_(folder) {
  try {
    *file_ = read([this](const Change& change) {
      changes_ = change.number;
      has_had_log_ = change.follows_batch;
      keys_written_ += 1 + change.added.size() + change.removed.size();
    });
  } catch (const Damage&) {
    changes_ = 0;
  }
  needs_rewrite_ = !file_->has_value();
}

std::optional<RecordFile> KeyCopy::read(const std::function<void(const Change&)>& visit) {
  return RecordFile::recover(folder_, kName, [&](std::size_t, ByteView record) {
    Change change;
    if (!decode_fields(record, change)) throw Damage(kName, "it has a record that makes no sense");
    visit(change);
  });
}

std::optional<KeyCopy::Followers> KeyCopy::if_ahead_of(const EventLog& log) {
  const std::uint64_t logged = log.notes().key_changes;
  needs_rewrite_ |= changes_ < logged;
  changes_ = std::max(changes_, logged);
  if (changes_ == logged) return std::nullopt;
  Followers all;
  read([&](const Change& change) {
    std::set<Recipient>& keys = all[change.follower];
    for (const Recipient& key : change.removed) keys.erase(key);
    keys.insert(change.added.begin(), change.added.end());
    if (change.ends) all.erase(change.follower);
  });
  return all;
}

void KeyCopy::note(const Follower& follower, std::vector<Recipient> added, std::vector<Recipient> removed) {
  unwritten_.push_back({++changes_, follower, false, false, std::move(added), std::move(removed)});
}

void KeyCopy::note_end(const Follower& watch) { unwritten_.push_back({++changes_, watch, /*ends=*/true}); }

std::vector<KeyCopy::Change> KeyCopy::all_in(const EventLog& log) const {
  using Kind = EventLog::StreamHead::Kind;
  std::vector<Change> all(log.stream_count());
  for (StreamNumber stream = 0; stream < all.size(); ++stream) {
    const EventLog::StreamHead& head = log.head(stream);
    all[stream] = {changes_, {head.key, head.kind != Kind::kOfKey}, head.kind == Kind::kEnded};
  }
  log.keys().visit_all([&](StreamNumber stream, const Recipient& key) {
    if (all[stream].follower.is_watch) all[stream].added.push_back(key);
  });
  // One must stay, for its number. An ended watch's name may be in use again, by a later stream.
  if (std::ranges::any_of(all, std::logical_not(), &Change::ends))
    std::erase_if(all, std::mem_fn(&Change::ends));
  return all;
}

void KeyCopy::hand_over(EventLog& log, KeyedLog& writer) {
  const std::size_t keys = log.stream_count() + log.keys().size();
  const bool rewrites = (needs_rewrite_ || keys_written_ > (2 * keys) + kSpareKeysInCopy) &&
                        folder_.space().has_room_for(keys * kBytesOfCopiedKey);
  if (!rewrites && unwritten_.empty()) return;
  if (needs_rewrite_ && changes_ == 0) ++changes_;  // the keys of an older release
  EventLog::Notes notes = log.notes();
  const bool follows_batch = std::exchange(notes.key_changes, changes_) != 0;
  log.set_notes(notes);
  std::vector<Change> changes = std::exchange(unwritten_, {});
  if (rewrites) changes = all_in(log);
  if (rewrites) needs_rewrite_ = false, keys_written_ = 0;
  if (needs_rewrite_) return;
  // The next batch has a change that ends no watch, just to say that this one is on disk.
  if (!follows_batch) note_end({.is_watch = true});
  for (Change& change : changes) change.follows_batch = follows_batch;
  for (const Change& change : changes) keys_written_ += 1 + change.added.size() + change.removed.size();
  writer.beforehand([&folder = folder_, file = file_, rewrites, changes = std::move(changes)] {
    if (rewrites) *file = RecordFile::draft(folder, kName);
    for (const Change& change : changes) file->value().add(encode_fields(change), {});
    file->value().sync();
  });
}

}  // namespace larkspur::store
