// The few things that the store asks of a disk. Tests put one behind this that loses power and fails.
//
// Nothing is durable before its sync: a file's contents need `File::sync`, and its name `Folder::sync`.
#pragma once

#include <algorithm>
#include <chrono>
#include <memory>
#include <stdexcept>

#include "larkspur/tx_id.hpp"

namespace larkspur::store {

// Any failure or damage. All have the same consequence, so they unwind to the edge of the store, where they
// become a value: the error of `Store::open`, or an `Alarm`.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A write has met a full disk, or a quota.
class NoRoom : public DiskError {
 public:
  using DiskError::DiskError;
};

// The disk works, and has not kept what was synced to it.
class Damage : public DiskError {
 public:
  Damage(const std::string& file, const std::string& what) : DiskError(file + " is damaged: " + what) {}

 protected:
  explicit Damage(const std::string& message) : DiskError(message) {}
};

// The disk can't read some of what was asked for, as with a bad sector.
class Unreadable : public Damage {
 public:
  explicit Unreadable(const std::string& message) : Damage(message) {}
};

// For so long it is tried again. Acknowledged payments wait meanwhile.
inline constexpr std::chrono::seconds kLongestReadError{10};
inline constexpr std::chrono::milliseconds kBetweenReads{100};

// What a read error costs at least.
inline constexpr std::size_t kDiskPage = 4096;

class File {
 public:
  virtual ~File() = default;

  virtual std::size_t size() = 0;
  // Fewer than `count` bytes only at the end of the file.
  virtual Bytes read(std::size_t offset, std::size_t count) = 0;
  virtual void write(std::size_t offset, ByteView bytes) = 0;
  virtual void truncate(std::size_t size) = 0;
  virtual void sync() = 0;
};

// Of the disk that a folder is on, in bytes. A disk that won't say has plenty.
struct Space {
  std::size_t available = SIZE_MAX;
  std::size_t total = SIZE_MAX;

  // What the pool leaves free: for the other files, and for the writes with which it gives room back.
  std::size_t reserve() const { return std::min(total / 4, std::size_t{64} << 20); }
  bool is_short() const { return available < 2 * reserve(); }
  // Something else than the pool has taken most of that, so a start may fail for want of room.
  bool is_all_but_full() const { return available < reserve() / 4; }
  // Whether this much can be written, and still leave room for the small writes that can't wait.
  bool has_room_for(std::size_t bytes) const { return lacking_for(bytes) == 0; }
  std::size_t lacking_for(std::size_t bytes) const {
    return std::max(available, bytes + reserve() / 32) - available;
  }
  // Whether a file of this size can be written beside the one that it replaces. The others grow meanwhile.
  bool has_room_for_copy(std::size_t bytes) const {
    return available >= bytes + std::min(bytes, reserve() / 2);
  }
};

class Engine;

// Safe to use from several threads.
class Folder {
 public:
  virtual ~Folder() = default;

  virtual std::vector<std::string> list() = 0;
  // Null if there is no such file.
  virtual std::unique_ptr<File> open(const std::string& name) = 0;
  // An empty file, whether or not there was one.
  virtual std::unique_ptr<File> create(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  virtual Space space() = 0;
  virtual void sync() = 0;
  // The folder's database: engine.hpp. Null if there is none, unless it `creates` one.
  virtual std::unique_ptr<Engine> open_tables(bool creates) = 0;
  // All at once, and durably. They must not be open.
  virtual void remove_tables() = 0;
};

}  // namespace larkspur::store
