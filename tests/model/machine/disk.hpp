// The disk of the node under test: a `FragileFolder` that takes time, and at which the node can die.
//
// This program has its own `open_data_folder`, which opens the `Disk` that exists.
#pragma once

#include "tests/store/fragile_folder.hpp"

namespace larkspur::model {

class Disk {
 public:
  Disk();
  ~Disk();

  // The node dies after this many more writes and syncs. Nothing that it does or says from then on counts.
  void die_after(std::size_t operations) { operations_left_ = std::min(operations_left_, operations); }
  void spare() { operations_left_ = dead() ? 0 : SIZE_MAX; }
  bool dead() const { return operations_left_ == 0; }
  // Once the dead node's threads have ended. Unless the power failed, its unsynced writes are still cached.
  void revive(bool power_failed);
  // As an operator would, while the node is stopped.
  void touch(const std::string& name);
  void remove_files(std::string_view prefix);
  // These two return the file's name. Of the outbox's two copies, it is always the same.
  std::string ruin_a_file(std::string_view prefix);
  std::string ruin_the_outbox();
  void ruin_the_tables();
  using Files = std::map<std::string, Bytes>;
  Files copy();
  void restore(const Files& files);
  // Something else takes all but this much of the disk, or gives it back.
  void squeeze(std::size_t room) {
    folder_.sync();  // it can't take the room of a file that a power cut would bring back
    folder_.set_capacity(folder_.total_size() + room);
  }
  void release() { folder_.set_capacity(SIZE_MAX); }

  store::FragileFolder& read() { return folder_; }
  // These two throw if the node is dead.
  store::FragileFolder& change();
  store::FragileFolder& sync();

 private:
  store::FragileFolder folder_;
  std::size_t operations_left_ = SIZE_MAX;
  std::string ruined_series_;
};

}  // namespace larkspur::model
