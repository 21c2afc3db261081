// A folder in memory that keeps no more promises than a real disk must.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "tests/store/map_engine.hpp"

namespace larkspur::store {

class FragileFolder final : public FolderWithMap {
 public:
  // After this many more changes and syncs, one fails. If `for_good`, so do all that follow.
  void fail_after(std::size_t operations, bool for_good = true) {
    const std::lock_guard lock(mutex_);
    fails_at_ = operations_ + operations;
    fails_until_ = for_good ? SIZE_MAX : fails_at_ + 1;
  }
  void repair() { fail_after(SIZE_MAX / 2); }

  // Each unsynced write survives whole, in part or not at all, and so does each unsynced change of a name.
  void lose_power(std::mt19937_64& random) {
    for (const auto& change : unsynced_names_) {
      if (random() % 2 == 0) change(durable_names_);
    }
    unsynced_names_.clear();
    names_ = durable_names_;
    for (auto& [name, inode] : names_) {
      for (const auto& [offset, bytes] : inode->unsynced) {
        const std::array<std::size_t, 3> kept{0, random() % (bytes.size() + 1), bytes.size()};
        const std::size_t size = kept[random() % 3];
        if (size > 0) put(inode->durable, offset, ByteView(bytes).first(size));
      }
      inode->unsynced.clear();
      inode->cached = inode->durable;
    }
  }

  // A write that would take the files beyond this fails.
  void set_capacity(std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    capacity_ = bytes;
  }

  // While syncs of files are held, they neither finish nor fail.
  void hold_syncs(bool held) {
    const std::lock_guard lock(mutex_);
    held_ = held;
    held_prefix_.clear();
    released_.notify_all();
  }
  // Holds only those of files whose names begin like this.
  void hold_syncs_of(const std::string& prefix) {
    const std::lock_guard lock(mutex_);
    held_ = true;
    held_prefix_ = prefix;
  }

  // Alters a file behind the store's back.
  void tamper(const std::string& name, const std::function<void(Bytes&)>& change) {
    const std::lock_guard lock(mutex_);
    Inode& inode = *names_.at(name);
    change(inode.cached);
    inode.durable = inode.cached;
    inode.unsynced.clear();
  }

  // Likewise removes it, cuts it short, or overwrites a stretch of it.
  void ruin(const std::string& name, std::mt19937_64& random) {
    if (random() % 4 == 0) return remove(name), sync();
    tamper(name, [&](Bytes& bytes) {
      const std::size_t at = random() % (bytes.size() + 1);
      std::fill_n(bytes.data() + at, random() % (bytes.size() - at + 1), 0xee);
      if (random() % 3 == 0) bytes.resize(at);
    });
  }

  std::size_t reads() {
    const std::lock_guard lock(mutex_);
    return reads_;
  }
  // Those of them on the thread that made the folder.
  std::size_t reads_by_its_maker() {
    const std::lock_guard lock(mutex_);
    return makers_reads_;
  }
  std::size_t bytes_read() {
    const std::lock_guard lock(mutex_);
    return bytes_read_;
  }
  std::size_t syncs() {
    const std::lock_guard lock(mutex_);
    return syncs_;
  }
  // Those of them that were of the folder.
  std::size_t syncs_of_names() {
    const std::lock_guard lock(mutex_);
    return syncs_of_names_;
  }
  std::size_t syncs_held() {
    const std::lock_guard lock(mutex_);
    return syncs_held_;
  }
  std::size_t total_size() {
    const std::lock_guard lock(mutex_);
    return used();
  }

  std::vector<std::string> list() override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    names.reserve(names_.size());
    for (const auto& [name, inode] : names_) names.push_back(name);
    return names;
  }
  std::unique_ptr<File> open(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    return names_.contains(name) ? std::make_unique<FragileFile>(*this, names_[name]) : nullptr;
  }
  std::unique_ptr<File> create(const std::string& name) override {
    const auto lock = operate();
    const auto inode = std::make_shared<Inode>(name);
    change_names([=](Names& names) { names[name] = inode; });
    return std::make_unique<FragileFile>(*this, inode);
  }
  void rename(const std::string& from, const std::string& to) override {
    const auto lock = operate();
    change_names([=, inode = names_.at(from)](Names& names) {
      names.erase(from);
      names[to] = inode;
    });
  }
  void remove(const std::string& name) override {
    const auto lock = operate();
    change_names([=](Names& names) { names.erase(name); });
  }
  Space space() override {
    const std::lock_guard lock(mutex_);
    return {capacity_ - std::min(capacity_, used()), capacity_};
  }
  void sync() override {
    const auto lock = operate();
    ++syncs_;
    ++syncs_of_names_;
    durable_names_ = names_;
    unsynced_names_.clear();
  }

 private:
  struct Inode {
    std::string first_name;
    Bytes cached;
    Bytes durable;
    std::vector<std::pair<std::size_t, Bytes>> unsynced;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  class FragileFile final : public File {
   public:
    FragileFile(FragileFolder& folder, std::shared_ptr<Inode> inode)
        : folder_(folder), inode_(std::move(inode)) {}

    std::size_t size() override {
      const std::lock_guard lock(folder_.mutex_);
      return inode_->cached.size();
    }
    Bytes read(std::size_t offset, std::size_t count) override {
      const std::lock_guard lock(folder_.mutex_);
      ++folder_.reads_;
      if (std::this_thread::get_id() == folder_.maker_) ++folder_.makers_reads_;
      folder_.bytes_read_ += count;
      const Bytes& bytes = inode_->cached;
      return {bytes.data() + std::min(offset, bytes.size()),
              bytes.data() + std::min(offset + count, bytes.size())};
    }
    void write(std::size_t offset, ByteView bytes) override {
      const auto lock = folder_.operate();
      const std::size_t growth =
          std::max(offset + bytes.size(), inode_->cached.size()) - inode_->cached.size();
      if (growth > 0 && folder_.used() + growth > folder_.capacity_) throw DiskError("the disk is full");
      put(inode_->cached, offset, bytes);
      inode_->unsynced.emplace_back(offset, Bytes(bytes.begin(), bytes.end()));
    }
    void truncate(std::size_t size) override {
      const auto lock = folder_.operate();
      inode_->cached.resize(size);
    }
    // Like Linux, it forgets the writes that it failed to sync, while they stay readable.
    void sync() override {
      std::unique_lock lock(folder_.mutex_);
      ++folder_.syncs_held_;
      folder_.released_.wait(
          lock, [&] { return !folder_.held_ || !inode_->first_name.starts_with(folder_.held_prefix_); });
      --folder_.syncs_held_;
      const auto unsynced = std::exchange(inode_->unsynced, {});
      folder_.count_operation();
      ++folder_.syncs_;
      for (const auto& [offset, bytes] : unsynced) put(inode_->durable, offset, bytes);
      inode_->durable.resize(inode_->cached.size());
    }

   private:
    FragileFolder& folder_;
    std::shared_ptr<Inode> inode_;
  };

  static void put(Bytes& file, std::size_t offset, ByteView bytes) {
    file.resize(std::max(file.size(), offset + bytes.size()));
    std::ranges::copy(bytes, file.data() + offset);
  }
  std::size_t used() const {
    std::size_t total = 0;
    for (const auto& [name, inode] : names_) total += inode->cached.size();
    return total;
  }
  void count_operation() {
    const std::size_t number = operations_++;
    if (number >= fails_at_ && number < fails_until_) throw DiskError("the disk failed");
  }
  std::unique_lock<std::mutex> operate() {
    std::unique_lock lock(mutex_);
    count_operation();
    return lock;
  }
  void change_names(const std::function<void(Names&)>& change) {
    change(names_);
    unsynced_names_.push_back(change);
  }

  std::mutex mutex_;
  std::condition_variable released_;
  bool held_ = false;
  std::string held_prefix_;
  Names names_;
  Names durable_names_;
  std::vector<std::function<void(Names&)>> unsynced_names_;
  std::size_t operations_ = 0;
  std::size_t syncs_ = 0;
  std::size_t syncs_of_names_ = 0;
  std::size_t syncs_held_ = 0;
  std::size_t reads_ = 0;
  std::size_t makers_reads_ = 0;
  std::thread::id maker_ = std::this_thread::get_id();
  std::size_t bytes_read_ = 0;
  std::size_t capacity_ = SIZE_MAX;
  std::size_t fails_at_ = SIZE_MAX;
  std::size_t fails_until_ = SIZE_MAX;
};

}  // namespace larkspur::store
