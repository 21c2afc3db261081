#include "store/archive.hpp"

#include "store/disk/numbered_name.hpp"
#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kCopiesName{"acknowledged-", 15};
constexpr NumberedName kRunningTimeName{"acknowledged-clock-", 15};

std::uint64_t in_milliseconds(Duration time) { return time / std::chrono::milliseconds(1); }

// A record is a byte that says whether it is proxied, and then a transaction. Or it is this byte and a
// minute.
constexpr std::uint8_t kSeal = 2;
constexpr std::size_t kSealSize = 1 + sizeof(Minute);

std::optional<Minute> read_seal(File& file, const std::string& name) {
  const std::size_t size = file.size();
  if (size < RecordFile::kHeaderSize + RecordFile::kRecordOverhead + kSealSize) return std::nullopt;
  try {
    const Bytes last =
        RecordFile::read(file, name, size - RecordFile::kRecordOverhead - kSealSize, kSealSize);
    return last[0] == kSeal ? std::optional(load<Minute>(last, 1)) : std::nullopt;
  } catch (const Damage&) {
    return std::nullopt;
  }
}

std::optional<Archive::Copy> decode_copy(const Chain& chain, ByteView record) {
  if (record.empty() || record[0] == kSeal) return std::nullopt;
  RawTx raw(chain, Bytes(record.begin() + 1, record.end()));
  if (!raw.readable()) return std::nullopt;
  return Archive::Copy{Transaction::checked_earlier(std::move(raw)), record[0] != 0};
}

}  // namespace

Archive::Archive(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake,
                 std::function<Time()> monotonic, Minute of_no_use,
                 const std::function<void(const Copy&)>& visit)
    : chain_(chain),
      folder_(folder),
      alarm_(alarm),
      wake_(std::move(wake)),
      monotonic_(std::move(monotonic)) {
  recover(of_no_use, visit);
  thread_ = std::thread([this] { run(); });
}

void Archive::recover(Minute of_no_use, const std::function<void(const Copy&)>& visit) {
  for (const std::string& name : folder_.list()) {
    const auto file = kCopiesName.number_in(name);
    const auto clock = kRunningTimeName.number_in(name);
    if (file) {
      if (name != kCopiesName.of(*file) && !RecordFile::adopt_draft(folder_, kCopiesName.of(*file))) continue;
      files_[*file] = 0;
      ran_before_ = std::max(ran_before_, *file + 1);
    } else if (clock && !clock_ && name == kRunningTimeName.of(*clock)) {
      clock_ = clock;
    } else if (clock) {
      folder_.remove(name);
    }
  }
  ran_before_ = std::max(ran_before_, clock_.value_or(0));

  for (auto& [number, latest] : files_) {
    const auto file = folder_.open(kCopiesName.of(number));
    const auto seal = file ? read_seal(*file, kCopiesName.of(number)) : std::nullopt;
    latest = seal.value_or(0);
    if (seal && latest <= of_no_use) continue;
    const Bytes contents = file ? file->read(0, file->size()) : Bytes();
    const RecordFile::Survey found = survey(number, contents, [&](const Copy& copy) {
      latest = std::max(latest, copy.transaction.expiry());
      visit(copy);
    });
    lost_copies_ |= found.damaged || found.lost_bytes > 0;
    if (found.damaged) {
      loss_ = fmt::format(
          "{} is damaged: {} bytes are unreadable. It had spare copies of payments. Suspect the disk",
          kCopiesName.of(number), found.lost_bytes);
    }
    if (seal || found.synced >= contents.size()) continue;
    // After a crash or a failed sync, the tail may be in the page cache only.
    file->write(found.synced, ByteView(contents).subspan(found.synced));
    file->sync();
  }
}

RecordFile::Survey Archive::survey(Number file, ByteView contents,
                                   const std::function<void(const Copy&)>& visit) const {
  return RecordFile::salvage(
      kCopiesName.of(file), contents, 1 + chain_.traits().max_size,
      [&](std::size_t, ByteView record) {
        if (const auto copy = decode_copy(chain_, record)) visit(*copy);
      },
      [] {},
      [&](ByteView record) {
        const auto copy = decode_copy(chain_, record);
        return copy && validate(chain_, copy->transaction.raw(), {.earliest = 0, .latest = UINT32_MAX});
      });
}

Archive::~Archive() {
  if (!files_.empty()) enqueue(Clock{running()});
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

Archive::Number Archive::running() const { return ran_before_ + in_milliseconds(monotonic_() - started_at_); }

std::uint64_t Archive::add(Copy copy) {
  const Number now = running();
  if (!open_ || now >= *open_ + in_milliseconds(kFilePeriod) || open_bytes_ >= kFileBytes) {
    open_ = open_ ? std::max(now, *open_ + 1) : now;
    open_bytes_ = 0;
  }
  open_bytes_ += copy.transaction.size();
  Minute& latest = files_[*open_];
  latest = std::max(latest, copy.transaction.expiry());
  enqueue(Add{*open_, std::move(copy)});
  return ++added_;
}

void Archive::flush() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return stopping_ || (jobs_.empty() && !working_); });
}

void Archive::expire(Minute now) {
  if (files_.empty()) return;
  const Number ran = running();
  enqueue(Clock{ran});
  std::erase_if(files_, [&](const auto& each) {
    const auto& [number, latest] = each;
    const bool over =
        latest <= now && ran >= number + in_milliseconds(kFilePeriod + tuning::kLongestLifetime);
    if (over) enqueue(Remove{number});
    return over;
  });
}

void Archive::read_back(Minute now) {
  to_read_.clear();
  for (const auto& [number, latest] : files_) {
    if (latest > now) to_read_.push_back(number);
  }
  if (!awaits_file_) read_next();
}

void Archive::read_next() {
  awaits_file_ = !to_read_.empty();
  if (!awaits_file_) return;
  enqueue(Read{to_read_.back()});
  to_read_.pop_back();
}

std::vector<Archive::Copy> Archive::take_read() {
  if (!awaits_file_) return {};
  std::unique_lock lock(mutex_);
  auto copies = std::exchange(read_, std::nullopt);
  lock.unlock();
  if (!copies) return {};
  read_next();
  return std::move(*copies);
}

void Archive::enqueue(Job job) {
  if (alarm_.raised()) return;
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool is_news = jobs_.size() == 1;
  lock.unlock();
  if (is_news) changed_.notify_all();
}

void Archive::run() {
  try {
    while (true) {
      std::unique_lock lock(mutex_);
      working_ = false;
      changed_.notify_all();
      changed_.wait(lock, [&] { return stopping_ || !jobs_.empty(); });
      if (jobs_.empty() || alarm_.raised()) break;
      const std::vector<Job> jobs = std::exchange(jobs_, {});
      working_ = true;
      lock.unlock();

      const auto next_commit = std::chrono::steady_clock::now() + Outbox::kCommitInterval;
      std::uint64_t added = 0;
      for (const Job& job : jobs) {
        std::visit([&](const auto& work) { perform(work); }, job);
        added += std::holds_alternative<Add>(job) ? 1 : 0;
      }
      if (added == 0) continue;
      sync();
      synced_ += added;
      wake_();
      std::this_thread::sleep_until(next_commit);
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
  if (sealed_.valid()) sealed_.wait();
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void Archive::sync() {
  if (file_) file_->sync_at_once();
  if (sealed_.valid()) sealed_.get();
}

void Archive::perform(const Add& add) {
  if (!file_ || file_number_ != add.file) {
    if (sealed_.valid()) sealed_.get();
    if (file_) {
      // The seal vouches that all before it is synced. Its own loss costs only a slower start.
      const auto seal = [file = std::make_shared<RecordFile>(*std::exchange(file_, std::nullopt)),
                         expiry = file_expiry_] {
        file->sync_at_once();
        file->add(bytes_of(kSeal), bytes_of(expiry));
        file->write();
      };
      sealed_ = std::async(seal);  // copied, since it is used again if no thread can be started
    }
    file_ = RecordFile::draft(folder_, kCopiesName.of(add.file));
    file_number_ = add.file;
    file_expiry_ = 0;
  }
  file_expiry_ = std::max(file_expiry_, add.copy.transaction.expiry());
  file_->add(bytes_of(add.copy.proxied), add.copy.transaction.raw().bytes());
}

void Archive::perform(Remove file) {
  if (sealed_.valid()) sealed_.get();
  if (file_ && Remove{file_number_} == file) {
    sync();
    file_.reset();  // a deleted file keeps its space for as long as it is open
  }
  folder_.remove(kCopiesName.of(static_cast<Number>(file)));
}

void Archive::perform(Read file) {
  sync();
  std::vector<Copy> copies;
  const auto number = static_cast<Number>(file);
  if (const auto opened = folder_.open(kCopiesName.of(number)))
    survey(number, opened->read(0, opened->size()), [&](const Copy& copy) { copies.push_back(copy); });
  std::ranges::reverse(copies);
  {
    const std::lock_guard lock(mutex_);
    read_ = std::move(copies);
  }
  wake_();
}

// It needs no sync, since an older time errs on the safe side.
void Archive::perform(Clock now) {
  const auto time = static_cast<Number>(now);
  if (!clock_) {
    if (folder_.space().available == 0) return;
    folder_.create(kRunningTimeName.of(time));
  } else if (time > *clock_) {
    folder_.rename(kRunningTimeName.of(*clock_), kRunningTimeName.of(time));
  }
  clock_ = time;
}

}  // namespace larkspur::store
