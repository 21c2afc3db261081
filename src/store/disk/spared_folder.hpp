// A folder that keeps a *spare* of each file of the ledger and the events, since no peer can give those back.
// So it does of the pool's segments, since no peer knows which ids this node has shown, or under which `seq`.
//
//   ledger-spare-*, events-spare-*, pool-spare-segment-*   as the file without `spare-` in its name
//
// Each write goes to both, and both are synced at the same time. So damage costs nothing unless it hits one
// record in both: `mend` takes each record from whichever has it intact.
//
// That is sound only if a spare never has a record that its file has given up. So a spare is gone for good
// before its file is removed or replaced, and a start makes each pair alike before anything else is written.
// It also brings back a file that has vanished, unless the whole ledger has: that is an operator's reset.
//
// Spares use only room that nothing else wants. They count as free space, and all go before the disk is
// short, or if one can't be written. Once there is ample room for all, each writer makes those of its own
// files again, between its batches. After a failure that a lack of room does not explain, only a start does.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "store/disk/disk.hpp"

namespace larkspur::store {

class SparedFolder final : public Folder {
 public:
  // It is given the name of a damaged file that is whole again, on any thread.
  using Mended = std::function<void(const std::string&)>;
  // As `StoreOptions::spares_kept`.
  using Kept = std::function<void(bool)>;

  SparedFolder(std::unique_ptr<Folder> real, Mended mended, Kept kept = [](bool) {});

  std::vector<std::string> list() override { return real_->list(); }
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  Space space() override;
  void sync() override { real_->sync(); }
  bool mend(const std::string& name) override;
  void renew_spares(std::string_view prefix) override;

 private:
  class Pair;

  void recover_spares();
  void make_alike(const std::string& name);
  void make_spare(const std::string& name);
  // For good. Returns whether there was one.
  bool remove_spare(const std::string& name);
  // Makes a change to spares that takes so much room, or else gives them all up.
  void change_spares(std::size_t bytes, const std::function<void()>& change);
  void give_up_spares();
  void give_up_after_failure();
  void take_up_spares_if_they_fit();

  std::unique_ptr<Folder> real_;
  Mended mended_;
  Kept kept_;
  std::atomic<std::ptrdiff_t> spare_bytes_ = 0;
  std::atomic<std::size_t> files_remade_ = 0;  // by `mend`, after which writers must open theirs again
  std::mutex naming_;                          // so that no spare gets a name once they are being given up
  std::atomic<bool> giving_up_ = false;
  std::atomic<bool> given_up_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<int> givers_ = 0;                  // threads that are giving them up
  std::atomic<std::size_t> too_little_ = 0;      // free bytes, at the last look at whether they fit
  std::atomic<std::size_t> renewals_ = 0;        // after each, writers must open their spares again
  std::set<std::string, std::less<>> unspared_;  // files that wait for theirs; under `naming_`
};

}  // namespace larkspur::store
