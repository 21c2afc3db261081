#include "store/marks/mark_log.hpp"

#include <map>

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

constexpr std::array kCopiesOfMarks{NumberedName{"marks-", 10}, NumberedName{"marks-copy-", 10}};
constexpr std::array kCopiesOfShelf{NumberedName{"shelf-", 10}, NumberedName{"shelf-copy-", 10}};
constexpr std::string_view kLost =
    "both copies of this maker's marks are damaged, so it takes a new key. The chain must let that in as a "
    "newcomer's";

// Its shelves follow, and then each of its marks, as a `MarkHead` and the payment.
struct SaveHead {
  RandomSeed secret{};
  std::uint64_t save = 0;
  std::uint64_t sheet = 0;
  std::uint64_t keep_from = 0;
  std::uint64_t shelves = 0;

  std::size_t size() const { return sizeof(SaveHead) + (shelves * sizeof(Shelf)); }
};
struct MarkHead {
  std::uint16_t size = 0;
  std::uint16_t pledged = 0;
};

void append_marks(const std::vector<Mark>& marks, Bytes& out) {
  for (const Mark& mark : marks) {
    const MarkHead head{static_cast<std::uint16_t>(mark.payment.size()), mark.pledged};
    for (const ByteView part : {bytes_of(head), mark.payment.raw().bytes()})
      out.insert(out.end(), part.begin(), part.end());
  }
}

// Returns whether the bytes held nothing else.
bool read_marks(const Chain& chain, ByteView rest, std::vector<Mark>& marks) {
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

bool is_a_save(ByteView record) {
  return record.size() >= sizeof(SaveHead) &&
         load<SaveHead>(record, 0).shelves <= (record.size() - sizeof(SaveHead)) / sizeof(Shelf);
}

// It also removes their drafts.
std::set<std::uint64_t> numbers_of(Folder& folder, std::span<const NumberedName> copies) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : folder.list()) {
    for (const NumberedName& copy : copies) {
      const auto number = copy.number_in(name);
      if (number) name == copy.of(*number) ? void(numbers.insert(*number)) : folder.remove(name);
    }
  }
  return numbers;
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
          if (!is_a_save(record)) continue;
          const std::uint64_t save = load<SaveHead>(record, 0).save;
          records[save] = std::move(record);
        }
      }
    }
  }
};

}  // namespace

MarkLog::MarkLog(const Chain& chain, Folder& folder, Alarm& alarm, Options options)
    : chain_(chain),
      folder_(folder),
      options_(std::move(options)),
      recovered_(recover()),
      thread_(alarm, {.perform = [this](const std::vector<MarksToSave>& saves) { write(saves); },
                      .leisure = [](auto) { return std::chrono::seconds(0); }}) {}

MakerMemory MarkLog::recover() {
  const std::set<std::uint64_t> numbers = numbers_of(folder_, kCopiesOfMarks);
  shelves_ = numbers_of(folder_, kCopiesOfShelf);
  MakerMemory memory;
  if (numbers.empty()) return memory;
  SavesOnDisk found;
  for (const std::uint64_t number : numbers) {
    found.read_pair(folder_, number);
    pairs_.push_back({number});
  }

  const SaveHead newest =
      found.records.empty() ? SaveHead{} : load<SaveHead>(found.records.rbegin()->second, 0);
  for (std::size_t at = sizeof newest; at < newest.size(); at += sizeof(Shelf))
    memory.shelves.push_back(load<Shelf>(found.records.rbegin()->second, at));
  found.records.erase(found.records.begin(), found.records.lower_bound(newest.keep_from));
  bool is_whole = found.has_newest && found.records.size() == newest.save - newest.keep_from + 1;
  for (; !found.records.empty(); found.records.erase(found.records.begin())) {
    const ByteView record = found.records.begin()->second;
    is_whole &= read_marks(chain_, record.subspan(load<SaveHead>(record, 0).size()), memory.marks);
  }
  memory.secret = is_whole ? newest.secret : RandomSeed{};
  memory.save = newest.save;
  memory.sheet = newest.sheet;
  if (!is_whole) {
    options_.repaired("marks-lost", kLost);
  } else if (found.damaged) {
    options_.repaired("marks-mended",
                      "one copy of this maker's marks was damaged, and the other has mended it");
  }
  keep_from_ = memory.save;
  add(memory);
  sync_and_trim();
  remove_shelves_but(memory.shelves);
  synced_ = memory.save;
  options_.prepare(memory.marks);
  return memory;
}

void MarkLog::add(const MakerMemory& save) {
  if (files_.empty()) {
    pairs_.push_back({pairs_.empty() ? 1 : pairs_.back().number + 1, save.save});
    for (const NumberedName& copy : kCopiesOfMarks)
      files_.push_back(RecordFile::draft(folder_, copy.of(pairs_.back().number)));
  }
  const ByteView shelves = bytes_in(save.shelves);
  Bytes body(shelves.begin(), shelves.end());
  append_marks(save.marks, body);
  const SaveHead head{save.secret, save.save, save.sheet, keep_from_, save.shelves.size()};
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
    if (!save.shelved.empty()) write_shelf(save);
    add(save);
  }
  sync_and_trim();
  synced_ = saves.back().save;
  options_.wake();
  for (const MarksToSave& save : saves) {
    if (save.recall) recall(*save.recall);
  }
  remove_shelves_but(saves.back().shelves);
}

void MarkLog::write_shelf(const MarksToSave& save) {
  Bytes body;
  append_marks(save.shelved, body);
  shelves_.insert(save.save);
  for (const NumberedName& copy : kCopiesOfShelf) {
    RecordFile file = RecordFile::draft(folder_, copy.of(save.save));
    file.add({}, body);
    file.sync();
  }
}

void MarkLog::recall(std::uint64_t number) {
  RecalledShelf shelf{number};
  for (const NumberedName& copy : kCopiesOfShelf) {
    const std::vector<Bytes> records = RecordFile::remains_of(folder_, copy.of(number)).head;
    std::vector<Mark> marks;
    if (records.empty() || !read_marks(chain_, records.front(), marks)) continue;
    shelf.marks = std::move(marks);
    break;
  }
  shelf.marks ? options_.prepare(*shelf.marks) : options_.repaired("marks-lost", kLost);
  std::unique_lock lock(mutex_);
  recalled_ = std::move(shelf);
  lock.unlock();
  options_.wake();
}

std::optional<RecalledShelf> MarkLog::poll_recalled() {
  const std::lock_guard lock(mutex_);
  return std::exchange(recalled_, std::nullopt);
}

void MarkLog::remove_shelves_but(const std::vector<Shelf>& kept) {
  std::erase_if(shelves_, [&](std::uint64_t number) {
    if (std::ranges::binary_search(kept, number, {}, &Shelf::number)) return false;
    for (const NumberedName& copy : kCopiesOfShelf) folder_.remove(copy.of(number));
    return true;
  });
}

}  // namespace larkspur::store
