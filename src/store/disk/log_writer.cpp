#include "store/disk/log_writer.hpp"

#include <future>
#include <ranges>

namespace larkspur::store {
namespace {

// At the same time, as far as threads can be had.
void sync_together(std::span<RecordFile> files, void (RecordFile::*sync)()) {
  if (files.empty()) return;
  std::vector<std::future<void>> others;
  for (RecordFile& file : files.subspan(1)) others.push_back(std::async(sync, &file));
  (files.front().*sync)();
  for (std::future<void>& other : others) other.get();
}

// They don't wait beyond the moment at which the last commit's mark is due.
std::chrono::nanoseconds leisure_of_batches(std::chrono::nanoseconds rested) {
  return rested < LogWriter::kLongestDelay ? LogWriter::kLongestDelay - rested : LogWriter::kLongestDelay;
}

}  // namespace

LogWriter::LogWriter(Folder& folder, Alarm& alarm, std::vector<NumberedName> names,
                     std::function<void()> wake)
    : folder_(folder),
      alarm_(alarm),
      names_(std::move(names)),
      wake_(std::move(wake)),
      thread_(alarm, {std::bind_front(&LogWriter::commit, this), leisure_of_batches, kCommitInterval,
                      std::bind_front(&LogWriter::sync_marks, this)}) {}

bool LogWriter::sync_marks() {
  sync_together(files_, &RecordFile::sync_mark);
  return false;
}

void LogWriter::commit(const std::vector<Job>& jobs) {
  const auto batches = jobs | std::views::keys;
  std::vector<ByteView> indexes;  // of the files that end, which stay at the front of `files_` meanwhile
  const auto open_files = [&] { return std::span(files_).subspan(indexes.size()); };
  for (const auto& batch : batches) {
    if (!batch->items.empty() && batch->begin() == RecordFile::kHeaderSize) {
      indexes.resize(files_.size(), batch->last_index);
      for (const NumberedName& name : names_)
        files_.push_back(RecordFile::draft(folder_, name.of(batch->end.file)));
    }
    for (RecordFile& file : open_files()) {
      while (file.size() < batch->end.offset) file.add(batch->item_at(file.size()), {});
    }
  }
  sync_together(files_, &RecordFile::sync_at_once);
  synced_ = batches.back()->end;
  if (std::ranges::any_of(jobs, &Job::second)) wake_();

  // An index lies just past the mark, where no stranger's bytes can. Its loss costs only a slower start.
  for (const ByteView index : indexes) {
    files_.front().add(index, {});
    files_.front().write();
    files_.erase(files_.begin());  // a deleted file keeps its space for as long as it is open
  }
  for (const auto& batch : batches) {
    for (const auto& chore : batch->chores) chore();
  }
}

}  // namespace larkspur::store
