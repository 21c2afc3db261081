// Lets a store own a folder that must outlive it.
#pragma once

#include "store/disk/disk.hpp"
#include "store/disk/engine.hpp"

namespace larkspur::store {

class BorrowedFolder : public Folder {
 public:
  explicit BorrowedFolder(Folder& folder) : folder_(folder) {}

  std::vector<std::string> list() override { return folder_.list(); }
  std::unique_ptr<File> open(const std::string& name) override { return folder_.open(name); }
  std::unique_ptr<File> create(const std::string& name) override { return folder_.create(name); }
  void rename(const std::string& from, const std::string& to) override { folder_.rename(from, to); }
  void remove(const std::string& name) override { folder_.remove(name); }
  Space space() override { return folder_.space(); }
  void sync() override { folder_.sync(); }
  std::unique_ptr<Engine> open_tables(bool creates) override { return folder_.open_tables(creates); }
  void remove_tables() override { folder_.remove_tables(); }

 private:
  Folder& folder_;
};

}  // namespace larkspur::store
