#include "store/disk/log_writer.hpp"

#include <future>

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

}  // namespace

LogWriter::LogWriter(Folder& folder, Alarm& alarm, std::vector<NumberedName> names,
                     std::function<void()> wake)
    : folder_(folder), alarm_(alarm), names_(std::move(names)), wake_(std::move(wake)), thread_([this] {
        run();
      }) {}

LogWriter::~LogWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void LogWriter::write(std::shared_ptr<const Batch> batch, bool urgent) {
  if (alarm_.raised()) return;
  std::unique_lock lock(mutex_);
  const bool is_news = waiting_.empty() || (urgent && !urgent_);
  waiting_.push_back(std::move(batch));
  urgent_ |= urgent;
  lock.unlock();
  if (is_news) changed_.notify_all();
}

void LogWriter::flush() {
  std::unique_lock lock(mutex_);
  urgent_ = !waiting_.empty();
  changed_.notify_all();
  changed_.wait(lock, [&] { return stopping_ || (waiting_.empty() && !working_); });
}

void LogWriter::run() {
  std::unique_lock lock(mutex_);
  try {
    while (true) {
      changed_.wait(lock, [&] {
        return stopping_ || !waiting_.empty() || (!files_.empty() && !files_.front().mark_is_synced());
      });
      changed_.wait_for(lock, kLongestDelay, [&] { return stopping_ || urgent_; });
      if (alarm_.raised() || (stopping_ && waiting_.empty())) break;
      const auto batches = std::exchange(waiting_, {});
      const bool urgent = std::exchange(urgent_, false);
      working_ = true;
      lock.unlock();
      const auto next_commit = std::chrono::steady_clock::now() + kCommitInterval;
      batches.empty() ? sync_together(files_, &RecordFile::sync_mark) : commit(batches, urgent);
      std::this_thread::sleep_until(next_commit);
      lock.lock();
      working_ = false;
      changed_.notify_all();
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    lock.lock();
  }
  stopping_ = true;
  changed_.notify_all();
}

void LogWriter::commit(std::span<const std::shared_ptr<const Batch>> batches, bool urgent) {
  std::vector<ByteView> indexes;  // of the files that end, which stay at the front of `files_` meanwhile
  const auto open_files = [&] { return std::span(files_).subspan(indexes.size()); };
  for (const auto& batch : batches) {
    if (!batch->items.empty() && batch->begin() == RecordFile::kHeaderSize) {
      for (RecordFile& file : open_files()) {
        if (names_.size() == 1) file.sync_at_once();  // or a later batch could outlive an earlier one
        indexes.emplace_back(batch->last_index);
      }
      for (const NumberedName& name : names_)
        files_.push_back(RecordFile::draft(folder_, name.of(batch->end.file)));
    }
    for (RecordFile& file : open_files()) {
      while (file.size() < batch->end.offset) file.add(batch->item_at(file.size()), {});
    }
  }
  sync_together(files_, &RecordFile::sync_at_once);
  synced_ = batches.back()->end;
  if (urgent) wake_();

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
