// A copy of every payment that the node has acknowledged, in files that only grow and are deleted whole.
//
// The wall clock may be ahead, and may have been so when a payment came. So it never decides alone. A file
// goes once that clock calls all its payments expired, and the node has also *run* for the longest lifetime
// since the last of them came. Running time is read from the monotonic clock, and adds up across restarts.
// Time that the node can't vouch for is not counted, so a crash can only make a file stay longer.
//
// A file is named by the running time at which it was begun. The running time itself is the name of an empty
// file. So neither counting nor deleting needs any room, and a full disk empties by itself.
//
// When a file is followed by another, it is *sealed* with its latest expiry. A start then need not read it,
// if nobody has a use for its copies. Those may be many times what the pool holds.
//
// Wallets wait for each change of files. So the old file, the new one and its name are synced at the same
// time.
//
// A thread of its own does all that follows the start. Memory holds a few bytes for each file, and one file
// that is being read back. A damaged file costs only the copies that can't be read.
#pragma once

#include <future>

#include "store/outbox.hpp"

namespace larkspur::store {

class Archive {
 public:
  using Copy = Outbox::Saved;

  // A file takes no more copies after this long, or beyond this size.
  static constexpr Duration kFilePeriod = std::chrono::minutes(1);
  static constexpr std::size_t kFileBytes = std::size_t{4} << 20;

  // Visits what the folder holds, oldest first. It may leave out copies that expire by `of_no_use`. `wake` is
  // called from the archive's thread when `synced` has grown, or a file has been read back.
  Archive(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake,
          std::function<Time()> monotonic, Minute of_no_use, const std::function<void(const Copy&)>& visit);
  ~Archive();

  // What it could not recover, as a sentence for the operator.
  const std::optional<std::string>& loss() const { return loss_; }
  // True after a torn write too, which damage to the last copies looks like.
  bool lost_copies() const { return lost_copies_; }

  // The copy is on disk once `synced` reaches the result.
  std::uint64_t add(Copy copy);
  std::uint64_t synced() const { return synced_; }
  // Waits until all that it has been told is done, or the disk has failed.
  void flush();
  // Call every minute, with what the wall clock shows.
  void expire(Minute now);

  // Begins a pass over the files that have something which expires after `now`, newest first.
  void read_back(Minute now);
  bool reading() const { return awaits_file_ || !to_read_.empty(); }
  // The next file's copies, newest first, if they have been read.
  std::vector<Copy> take_read();

 private:
  using Number = std::uint64_t;  // milliseconds of running time
  struct Add {
    Number file = 0;
    Copy copy;
  };
  enum class Remove : Number {};
  enum class Read : Number {};
  enum class Clock : Number {};
  using Job = std::variant<Add, Remove, Read, Clock>;

  void recover(Minute of_no_use, const std::function<void(const Copy&)>& visit);
  RecordFile::Survey survey(Number file, ByteView contents,
                            const std::function<void(const Copy&)>& visit) const;
  Number running() const;
  void enqueue(Job job);
  void read_next();
  void run();
  void sync();
  void perform(const Add& add);
  void perform(Remove file);
  void perform(Read file);
  void perform(Clock now);

  const Chain& chain_;
  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::function<Time()> monotonic_;
  Time started_at_ = monotonic_();
  Number ran_before_ = 0;
  std::optional<std::string> loss_;
  bool lost_copies_ = false;
  std::map<Number, Minute> files_;  // with their latest expiries
  std::optional<Number> open_;
  std::size_t open_bytes_ = 0;
  std::uint64_t added_ = 0;
  std::vector<Number> to_read_;
  bool awaits_file_ = false;

  // The thread's alone.
  std::optional<RecordFile> file_;
  Number file_number_ = 0;
  Minute file_expiry_ = 0;    // the latest
  std::future<void> sealed_;  // the file before it
  std::optional<Number> clock_;

  std::atomic<std::uint64_t> synced_ = 0;

  std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  std::vector<Job> jobs_;
  std::optional<std::vector<Copy>> read_;
  bool working_ = false;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace larkspur::store
