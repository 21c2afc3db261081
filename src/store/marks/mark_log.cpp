#include "store/marks/mark_log.hpp"

#include <map>
#include <set>

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

constexpr std::array kCopiesOfMarks{NumberedName{"marks-", 10}, NumberedName{"marks-copy-", 10}};

// Each of its marks follows, as a `MarkHead` and the payment.
struct SaveHead {
  RandomSeed secret{};
  std::uint64_t save = 0;
  std::uint64_t sheet = 0;
  std::uint64_t keep_from = 0;
};
struct MarkHead {
  std::uint16_t size = 0;
  std::uint16_t pledged = 0;
};

// Returns whether the record held nothing else.
bool read_marks(const Chain& chain, ByteView record, std::vector<Mark>& marks) {
  ByteView rest = record.subspan(sizeof(SaveHead));
  while (rest.size() >= sizeof(MarkHead)) {
    const auto head = load<MarkHead>(rest, 0);
    rest = rest.subspan(sizeof head);
    const auto header =
        head.size <= rest.size() ? chain.read_within_limits(rest.first(head.size)) : std::nullopt;
    if (!header) return false;
    marks.push_back({Transaction::checked_earlier(RawTx(*header, rest.first(head.size))), head.pledged != 0});
    rest = rest.subspan(head.size);
  }
  return rest.empty();
}

struct SavesOnDisk {
  std::map<std::uint64_t, Bytes> records;  // by save
  bool has_newest = true;
  bool damaged = false;

  // A start's record has the number of the last save that it sums up, and takes its place.
  void read_pair(Folder& folder, std::uint64_t number) {
    has_newest = false;
    for (const NumberedName& copy : kCopiesOfMarks) {
      RecordFile::Remains remains = RecordFile::remains_of(folder, copy.of(number));
      has_newest |= remains.whole || !remains.tail.empty();
      damaged |= remains.corrected || (!remains.whole && folder.open(copy.of(number)));
      for (std::vector<Bytes>* run : {&remains.head, &remains.tail}) {
        for (Bytes& record : *run) {
          if (record.size() < sizeof(SaveHead)) continue;
          const std::uint64_t save = load<SaveHead>(record, 0).save;
          records[save] = std::move(record);
        }
      }
    }
  }
};

}  // namespace

MarkLog::MarkLog(const Chain& chain, Folder& folder, Alarm& alarm, Options options)
    : folder_(folder),
      options_(std::move(options)),
      recovered_(recover(chain)),
      thread_(alarm, {.perform = [this](const std::vector<MarksToSave>& saves) { write(saves); },
                      .leisure = [](auto) { return std::chrono::seconds(0); }}) {}

MakerMemory MarkLog::recover(const Chain& chain) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : folder_.list()) {
    for (const NumberedName& copy : kCopiesOfMarks) {
      const auto number = copy.number_in(name);
      if (number) name == copy.of(*number) ? void(numbers.insert(*number)) : folder_.remove(name);
    }
  }
  MakerMemory memory;
  if (numbers.empty()) return memory;
  SavesOnDisk found;
  for (const std::uint64_t number : numbers) {
    found.read_pair(folder_, number);
    pairs_.push_back({number});
  }

  const SaveHead newest =
      found.records.empty() ? SaveHead{} : load<SaveHead>(found.records.rbegin()->second, 0);
  found.records.erase(found.records.begin(), found.records.lower_bound(newest.keep_from));
  bool is_whole = found.has_newest && found.records.size() == newest.save - newest.keep_from + 1;
  for (; !found.records.empty(); found.records.erase(found.records.begin()))
    is_whole &= read_marks(chain, found.records.begin()->second, memory.marks);
  memory.secret = is_whole ? newest.secret : RandomSeed{};
  memory.save = newest.save;
  memory.sheet = newest.sheet;
  if (!is_whole) {
    options_.repaired(
        "marks-lost",
        "both copies of this maker's marks are damaged, so it takes a new key. The chain must let "
        "that in as a newcomer's");
  } else if (found.damaged) {
    options_.repaired("marks-mended",
                      "one copy of this maker's marks was damaged, and the other has mended it");
  }
  keep_from_ = memory.save;
  add(memory);
  sync_and_trim();
  synced_ = memory.save;
  return memory;
}

void MarkLog::add(const MakerMemory& save) {
  if (files_.empty()) {
    pairs_.push_back({pairs_.empty() ? 1 : pairs_.back().number + 1, save.save});
    for (const NumberedName& copy : kCopiesOfMarks)
      files_.push_back(RecordFile::draft(folder_, copy.of(pairs_.back().number)));
  }
  Bytes body;
  for (const Mark& mark : save.marks) {
    const MarkHead head{static_cast<std::uint16_t>(mark.payment.size()), mark.pledged};
    for (const ByteView part : {bytes_of(head), mark.payment.raw().bytes()})
      body.insert(body.end(), part.begin(), part.end());
  }
  const SaveHead head{save.secret, save.save, save.sheet, keep_from_};
  for (RecordFile& file : files_) file.add(bytes_of(head), body);
}

void MarkLog::sync_and_trim() {
  for (RecordFile& file : files_) file.sync();
  if (files_.front().size() >= options_.file_bytes) files_.clear();
  for (; pairs_.size() > 1 && pairs_[1].first_save <= keep_from_; pairs_.pop_front()) {
    for (const NumberedName& copy : kCopiesOfMarks) folder_.remove(copy.of(pairs_.front().number));
  }
}

void MarkLog::write(const std::vector<MarksToSave>& saves) {
  for (const MarksToSave& save : saves) {
    if (keep_from_ == 0 && pairs_.empty()) keep_from_ = save.save;
    keep_from_ = std::max(keep_from_, save.keep_from);
    add(save);
  }
  sync_and_trim();
  synced_ = saves.back().save;
  options_.wake();
}

}  // namespace larkspur::store
