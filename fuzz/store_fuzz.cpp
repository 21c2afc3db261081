// Stored files: a sound folder is altered by the input, and must then open or be refused with a `DiskError`.
//
// No mutation gets past a checksum, so the input may also write whole files whose checksums are right.
#include "fuzz/input.hpp"
#include "store/events/shop_events.hpp"
#include "store/ledger/durable_ledger.hpp"
#include "store/pool/pool_manifest.hpp"
#include "store/store.hpp"
#include "tests/relay/naive_pool.hpp"
#include "tests/store/borrowed_folder.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::fuzz {
namespace {

using namespace store;
using testing::kToday;

struct Opened {
  explicit Opened(Folder& folder)
      : store(larkspur_chain(), std::make_unique<BorrowedFolder>(folder),
              {.wall_ms = [] { return 0; }, .segment_bytes = 1000}) {}

  // One turn of a shell's loop.
  void poll() {
    failed |= store.poll().failure.has_value();
    store.update_events([](const TxId&) { return false; });
    std::this_thread::yield();
  }
  // Returns whether it was taken. `first` is in place of every block so far.
  bool take(StepBlock first, AccountUpdate account) {
    std::optional<StepOutcome> outcome;
    store.steps().take(
        {.version = store.steps().chain_state().version, .blocks = {std::move(first)}, .accounts = {account}},
        [&](StepOutcome found) { outcome = std::move(found); });
    while (!outcome && !failed) poll();
    return outcome && *outcome;
  }

  Store store;
  DurablePool& pool = dynamic_cast<DurablePool&>(store.pool());
  const Ledger& ledger = store.ledger();
  bool failed = false;
};

Transaction sample(std::uint64_t nonce) {
  return Transaction::checked_earlier(testing::make({.nonce = nonce, .expiry = Minute(kToday + nonce)}));
}

// A start, nine sales, and the block's three verdicts.
constexpr std::uint64_t kEventsLogged = 13;

std::map<std::string, Bytes> sound_files() {
  FragileFolder folder;
  {
    Opened opened(folder);
    for (std::uint64_t nonce = 0; nonce < 8; ++nonce) opened.pool.append(sample(nonce), false);
    opened.store.events().follow(larkspur_chain().recipient(sample(0).raw()).value());
    while (!opened.store.events().up_to_date()) opened.poll();
    opened.store.save(sample(8));
    opened.store.save(sample(9));
    opened.store.retire({sample(9).id()});
    opened.take({1, BlockHash{1}, {}, {sample(1).raw(), sample(10).raw()}, {sample(2).raw()}},
                {PublicKey{1}, {5, 6}});
    opened.store.remember_routes({.secret = {1}, .first_hops = {AddressKey{1}}});
  }
  std::map<std::string, Bytes> files;
  for (const std::string& name : folder.list()) files[name] = folder.open(name)->read(0, 1 << 20);
  return files;
}

// Writes the file again with sound checksums, after the input has had its way with the records.
void forge(Input& input, Folder& folder, const std::string& name) {
  std::vector<Bytes> records;
  RecordFile::recover(folder, name, [&](std::size_t, ByteView record) {
    records.emplace_back(record.begin(), record.end());
  });
  const std::size_t index = input.below(records.size() + 1);
  if (index == records.size()) records.push_back(records.empty() ? Bytes() : records.back());
  Bytes& record = records[index];
  if (input.flag()) record.resize(input.below(5000));
  const std::size_t offset = input.below(record.size() + 1);
  std::ranges::copy(input.take(std::min(input.below(33), record.size() - offset)), record.data() + offset);

  RecordFile file = RecordFile::draft(folder, input.flag() ? name : Segment{input.below(16)}.file_name());
  for (const Bytes& payload : records) file.add(payload, {});
  file.sync();
}

// Returns whether checksums were forged.
bool alter(Input& input, FragileFolder& folder) {
  const std::vector<std::string> names = folder.list();
  if (names.empty()) return false;
  const std::string& name = input.one_of(names);
  const std::size_t how = input.below(5);
  if (how == 0) folder.remove(name);
  if (how == 1) folder.tamper(name, [&](Bytes& bytes) { bytes.resize(input.below(4096)); });
  if (how == 2) {
    folder.tamper(name, [&](Bytes& bytes) {
      if (!bytes.empty()) bytes[input.below(65'536) % bytes.size()] ^= input.number<std::uint8_t>();
    });
  }
  if (how >= 3) forge(input, folder, name);
  return how >= 3;
}

// Reads the block's keys, which a start leaves alone.
void reorganise(Opened& opened, bool forged) {
  const Ledger& ledger = opened.ledger;
  const bool is_taken = opened.take({1, BlockHash{2}, {}, {sample(4).raw()}}, {PublicKey{1}});
  require(forged || is_taken || opened.failed, "the first block can be dropped");
  require(forged || opened.failed ||
              (!ledger.confirmed(sample(10).id()) && ledger.account(PublicKey{1}) == PolicyData{}),
          "nothing is left of a dropped block");
}

void use(Opened& opened, bool forged) {
  DurablePool& pool = opened.pool;
  const Page page = pool.page({.filter = {.settled = true}});
  for (const PageEntry& entry : page.entries) {
    require(forged || entry.raw.id() == sample(entry.seq - 1).id(), "a seq never changes its meaning");
    require(pool.find(entry.raw.id()).has_value(), "what a page shows is in the pool");
    require(forged || opened.ledger.height() == 0 || entry.seq != 2 || entry.fate == Fate::kConfirmed,
            "a height never outlives what it confirmed");
    opened.store.history(entry.raw.id());
  }
  for (const Transaction& saved : opened.store.recovered().outbox)
    require(forged || saved.id() == sample(8).id() || (opened.store.loss() && saved.id() == sample(9).id()),
            "the relay gets only what was saved, and what was retired only if damage is reported");
  if (opened.store.events().follows_any()) {
    for (const LoggedEvent& logged : opened.store.events().view_of(0).page({}, SIZE_MAX).events)
      require(forged || logged.cursor.seq <= kEventsLogged || logged.event.type == EventType::kGap,
              "a shop reads only what was logged, and of what was lost");
  }
  if (const Transaction next = sample(100); next.expiry() > pool.expired_through() && !pool.find(next.id()))
    pool.append(next, false);
  pool.expire(kToday + 3);
  reorganise(opened, forged);
}

}  // namespace

void run(Input input) {
  static const std::map<std::string, Bytes> kSound = sound_files();
  FragileFolder folder;
  for (const auto& [name, bytes] : kSound) folder.create(name)->write(0, bytes);
  try {
    bool forged = false;
    for (int changes = 0; changes < 32 && !input.empty(); ++changes) forged |= alter(input, folder);
    Opened opened(folder);
    use(opened, forged);
  } catch (const DiskError& error) {
    require(error.what()[0] != '\0', "a refusal says why");
  }
}

}  // namespace larkspur::fuzz
