// A file of appended, checksummed records, which can tell a torn tail from damage.
//
//   file:    mark, mark, record...
//   mark:    checksum (8), synced length (8)
//   record:  checksum (8), payload size (4), payload
//
// After each sync the length is written to the older mark, and becomes durable with the next sync. Whatever
// lies past the newer mark may be torn, and is cut at its first bad record. Anything wrong before it is
// `Damage`. A checksum covers the record's offset and the file's name, so a record counts only where it
// was written.
#pragma once

#include <functional>

#include "store/disk/disk.hpp"

namespace larkspur::store {

template <typename T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

// Of the values that lie in an array.
ByteView bytes_in(const auto& array) {
  return {reinterpret_cast<const std::uint8_t*>(array.data()), std::span(array).size_bytes()};
}

// The whole file, with zeros in place of each page that is `Unreadable`.
Bytes read_what_remains(File& file);

class RecordFile {
 public:
  static constexpr std::size_t kHeaderSize = 32;
  static constexpr std::size_t kRecordOverhead = 12;
  static constexpr std::string_view kDraftSuffix = ".new";
  using Visitor = std::function<void(std::size_t offset, ByteView payload)>;

  struct Survey {
    bool damaged = false;        // it lacks something that was synced
    std::size_t lost_bytes = 0;  // a torn tail included
    std::size_t synced = 0;      // the length that its marks vouch for
  };
  // The payloads of a file that may be damaged.
  struct Remains {
    bool whole = false;            // `head` has all that was synced
    bool corrected = false;        // a record of `head` had one wrong byte, which its checksum gave away
    std::vector<Bytes> head;       // up to the first damage
    std::vector<Bytes> tail;       // after the last
    std::vector<Bytes> strays;     // found between them; any may be a forgery inside a lost payload
    bool one_record_lost = false;  // and no more lay between them
  };

  // A new file, which takes the place of `name` at its first `sync`: all at once, or not at all.
  static RecordFile draft(Folder& folder, const std::string& name);
  // Gives `name` the draft that a crash has left, if `sync_at_once` may have returned. Otherwise it removes
  // the draft, and returns false.
  static bool adopt_draft(Folder& folder, const std::string& name);
  // Visits every record. On return they are all synced. Nothing if there is no such file.
  static std::optional<RecordFile> recover(Folder& folder, const std::string& name, const Visitor& visit);
  // Visits every record that is intact, wherever it lies, and changes nothing. `lost` is called at each
  // stretch of other bytes. After one, it finds no payload that is longer than `largest`.
  //
  // A stranger may have chosen part of a lost payload, and made it look like records. So one that could lie
  // inside a lost one counts only if it `proves_itself`.
  static Survey salvage(const std::string& name, ByteView contents, std::size_t largest, const Visitor& visit,
                        const std::function<void()>& lost,
                        const std::function<bool(ByteView)>& proves_itself);
  // For a file in which the order of records matters. A file that is missing has no remains.
  static Remains remains_of(Folder& folder, const std::string& name);
  // Puts right, in place, the small records that have one wrong byte, up to any worse damage. Returns whether
  // there were any.
  static bool correct(Folder& folder, const std::string& name);
  // A file's records, with those that only its spare has intact. Nothing if both lack one that was synced, or
  // if they are not of one history. Empty if the spare adds nothing.
  static std::optional<Bytes> merge(const std::string& name, ByteView file, ByteView spare);
  // The payload of one record.
  static Bytes read(File& file, const std::string& name, std::size_t offset, std::size_t payload_size);
  // The same, whatever its size. Nothing unless an intact record begins there.
  static std::optional<Bytes> try_read(File& file, const std::string& name, std::size_t offset);
  // The length that its marks vouch for, or 0.
  static std::size_t synced_length(File& file, const std::string& name);

  // Appends a record whose payload is the parts joined, and which has no checksum yet.
  static void frame(std::initializer_list<ByteView> parts, Bytes& out);
  // Adds one record, in memory, whose payload is the two parts joined.
  void add(ByteView head, ByteView body);
  void write();
  void sync();
  // The same, but a draft takes the time of one sync and not of two. It must replace no other file, and a
  // crash may leave it a draft.
  void sync_at_once();
  // Makes the mark of the last sync durable, so that damage to its records can't pass for a torn tail.
  void sync_mark();
  std::size_t size() const { return written_ + unwritten_.size(); }

 private:
  RecordFile(Folder& folder, const std::string& name, std::unique_ptr<File> file);
  // Syncs the file, and at the same time its name if that needs it.
  void sync_file();
  void take_name();
  void write_mark(std::size_t which, std::uint64_t length);

  Folder* folder_;
  std::string name_;
  std::uint64_t stamp_;
  std::unique_ptr<File> file_;
  bool is_draft_ = false;
  bool name_is_synced_ = true;
  bool mark_is_synced_ = true;
  bool newer_mark_in_doubt_ = false;
  Bytes unwritten_;
  std::size_t written_ = 0;
  std::size_t synced_ = 0;
  std::size_t older_mark_ = 0;
};

}  // namespace larkspur::store
