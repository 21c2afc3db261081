// A whole folder as a value, and a way to interrupt work on one.
#pragma once

#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {

using FolderContents = std::map<std::string, std::string>;

inline FolderContents contents_of(Folder& folder) {
  FolderContents contents;
  for (const std::string& name : folder.list()) {
    const auto file = folder.open(name);
    const Bytes bytes = file->read(0, file->size());
    contents[name].assign(bytes.begin(), bytes.end());
  }
  return contents;
}

inline void fill(Folder& folder, const FolderContents& contents) {
  for (const auto& [name, text] : contents) {
    const auto file = folder.create(name);
    file->write(0, Bytes(text.begin(), text.end()));
    file->sync();
  }
  folder.sync();
}

// Whether the work ends within this many changes and syncs. The disk takes no more.
inline bool survives(FragileFolder& folder, std::size_t operations,
                     const std::function<void(Folder&)>& work) {
  folder.fail_after(operations);
  bool finished = true;
  try {
    work(folder);
  } catch (const DiskError&) {
    finished = false;
  }
  folder.repair();
  return finished;
}

}  // namespace larkspur::store
