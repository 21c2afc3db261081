// Items under keys, in numbered files that only grow and are deleted whole. The last item under a key counts.
//
// An item is put in memory, and can be read at once. `write` has it synced off the caller's thread.
//
// A full file ends with its index, and memory holds 8 bytes for each of its keys. A start reads only the
// indexes, the last file of each run, and the items that are *pinned*. So neither memory nor a start pays
// for the items that are merely kept. A lookup searches the files' indexes, the newest first.
//
// It is *mirrored*, since nobody else may have what it holds. It writes each file twice. It takes whatever
// can be read in either, and damage costs only the items that it hits in both. A start writes a file anew
// from its twin if it is known to be damaged, or a crash has left it with less.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "larkspur/transaction.hpp"
#include "store/disk/fresh_hasher.hpp"
#include "store/disk/log_writer.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

// These numbers are on disk.
enum class ItemKind : std::uint8_t { kIndex, kNotes, kOwn, kBranch = 9 };

// It goes to disk as it is, before the item's value.
struct ItemHead {
  Fingerprint id;            // with `kind`, the key
  std::uint64_t height = 0;  // these two are summed up for each file
  Minute expiry = 0;
  ItemKind kind = ItemKind::kNotes;
  bool pinned = true;            // an item with no expiry must not differ in this from the last under its key
  std::uint16_t ends_batch = 0;  // only in the events of older formats
};

struct Item : ItemHead {
  Place place;
  Bytes value;

  // The value begins with a `T`.
  template <typename T>
  T as() const {
    if (value.size() < sizeof(T)) throw Damage("a log", "it has an item that makes no sense");
    return load<T>(value, 0);
  }
  // For a `T` that may grow at its end. The members that the value lacks are zero.
  template <typename T>
  T as_padded() const {
    Bytes padded = value;
    padded.resize(sizeof(T));
    return load<T>(padded, 0);
  }
};

class KeyedLog {
 public:
  struct Options {
    std::string_view name;  // its files are called this and ten digits
    std::string_view name_of_copy{};
    std::size_t file_bytes = std::size_t{32} << 20;  // a file takes no more batches beyond this
    std::size_t largest_value = 0;
    std::function<void()> wake = [] {};  // as for `LogWriter`
    std::string_view advice{};           // for the operator, if it is damaged
  };
  struct Summary {
    std::uint64_t height = 0;  // the highest of its items
    Minute expiry = 0;         // likewise
    std::uint32_t bytes = 0;
    std::uint64_t unused = 0;
  };
  struct Entry {
    std::uint32_t hash = 0;  // of the key
    std::uint32_t offset = 0;

    auto operator<=>(const Entry&) const = default;
  };
  struct LogFile : Summary {
    std::vector<Entry> index;  // sorted; empty while the file is open
    bool has_copy = false;
    bool was_scanned = false;  // by this start, and so was its copy
    mutable bool is_known_damaged = false;
  };

  // Recovers what the folder holds. On return that is all synced.
  KeyedLog(Folder& folder, Alarm& alarm, Options options);

  // The keys whose last item at the start was pinned. It hands them over once.
  std::vector<Item> take_pinned(ItemKind kind);
  // What it has found unreadable, as a sentence for the operator.
  const std::optional<std::string>& loss() const { return loss_; }
  // Likewise, if a file and its copy end in bytes that no mark vouches for, and that neither can read. That
  // is what a power cut leaves of a write that nobody was told of, but it may be damage too.
  const std::optional<std::string>& torn_tail() const { return torn_tail_; }

  // The value is the two parts joined.
  Place put(ItemHead head, ByteView value, ByteView more = {});
  // `expiry` is the item's, if that is known. It spares the search of older files.
  std::optional<Item> get(ItemKind kind, Fingerprint id, Minute expiry = 0) const;
  void prefetch(ItemKind kind, Fingerprint id) const { open_index_.prefetch({id, std::uint64_t(kind)}); }
  // Nothing if it has been deleted, or is damaged.
  std::optional<Item> read(Place place) const;
  const std::map<std::uint32_t, LogFile>& files() const { return files_; }
  // Of the last item under each key in this file.
  std::vector<Place> places_in(std::uint32_t file) const;

  // The next batch begins a file, whose number is at least this.
  void begin_file(std::uint32_t number = 0) { next_file_ = number; }
  // That of the file which this run is writing, if any.
  std::optional<std::uint32_t> open_file() const { return open_; }
  // Makes sure of a file and its copy, and mends either if the disk has room. Only for a start.
  void check_copy(std::uint32_t file);
  // These three happen once the batch is on disk. The file must not be open.
  void remove(std::uint32_t file);
  void remove_copy(std::uint32_t file);
  void afterwards(std::function<void()> chore) { batch_.chores.push_back(std::move(chore)); }

  bool has_unsealed() const { return !batch_.items.empty(); }
  void write(bool urgent);
  // Writes, and waits for the disk. Only for a start. It throws if the disk fails.
  void flush();
  Place end() const { return end_; }
  bool is_synced(Place place) const { return place < std::max(writer_.synced(), recovered_end_); }
  bool is_synced_up_to(Place end) const { return end <= std::max(writer_.synced(), recovered_end_); }

 private:
  struct Key {
    Fingerprint id;
    std::uint64_t kind = 0;

    bool operator==(const Key&) const = default;
  };
  struct Latest {
    std::uint32_t offset = 0;
    bool pinned = false;
    bool may_unpin = false;  // an older item under its key

    bool operator==(const Latest&) const = default;
  };
  // What a file's index says of a key. It goes to disk as it is.
  struct Pin {
    Fingerprint id;
    std::uint32_t kind = 0;
    std::uint32_t offset = 0;  // 0 if it is not pinned
  };

  void seal();
  static std::uint32_t hash_of(const Key& key);
  void recover(std::uint32_t number);
  bool take_index(std::uint32_t number, ByteView index);
  void scan(std::uint32_t number);
  void note(std::uint32_t number, std::size_t offset, ByteView item);
  Bytes close(std::uint32_t number);
  void note_damage(const LogFile& file, const std::string& damage) const;
  std::optional<Bytes> read_item(const std::string& name, std::size_t offset) const;
  std::optional<Bytes> read_bytes(Place place) const;

  Folder& folder_;
  Alarm& alarm_;
  Options options_;
  std::vector<NumberedName> names_;
  std::map<std::uint32_t, LogFile> files_;
  boost::unordered_flat_map<Key, Place, FreshHasher> pinned_;  // at the start
  mutable std::optional<std::string> loss_;
  std::optional<std::string> torn_tail_;
  std::optional<std::uint32_t> open_;
  std::optional<std::uint32_t> next_file_ = 0;
  FlatTable<Key, Latest, FreshHasher> open_index_;
  Place end_;
  Place recovered_end_;
  LogWriter::Batch batch_;
  std::deque<std::shared_ptr<const LogWriter::Batch>> unsynced_;
  std::vector<std::shared_ptr<const LogWriter::Batch>> sealed_;
  mutable std::map<std::string, std::unique_ptr<File>> readers_;  // the last few
  LogWriter writer_;
};

}  // namespace larkspur::store
