// A view of a data folder, in which changes are held back until they can all take effect together.
//
// It reads like the folder with those changes made. On disk, a new or changed file is `.staged-F.NAME`, and a
// removal is an empty file `.obsolete-F.NAME`. An old file is copied when it is first written to. A handle
// that was opened before that still reads the old one.
//
// F is the format that the changes lead to, so that any later version can tell whether they count. Format 3
// had no `-F`.
#pragma once

#include <mutex>

#include "store/disk/disk.hpp"
#include "store/disk/engine.hpp"

namespace larkspur::store {

class StagedFolder final : public Folder {
 public:
  static constexpr int kFirstFormat = 3;  // that was staged

  StagedFolder(Folder& real, int format);

  // Whether any change is held back.
  bool has_changes();
  // Makes the changes durable, and still holds them back.
  void prepare();
  // These two are durable on return. After a crash in either, call the same one again.
  void apply();
  void discard();

  std::vector<std::string> list() override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  Space space() override { return real_.space(); }
  void sync() override {}
  std::unique_ptr<Engine> open_tables(bool creates) override { return real_.open_tables(creates); }
  void remove_tables() override { real_.remove_tables(); }

 private:
  class OldFile;

  // The names that follow this prefix in the real folder.
  std::vector<std::string> marked(std::string_view prefix);
  std::unique_ptr<File> staged_copy(const std::string& name);

  Folder& real_;
  std::string staged_;  // these two are prefixes
  std::string obsolete_;
  std::recursive_mutex mutex_;
};

}  // namespace larkspur::store
