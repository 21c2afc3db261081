#include "store/ledger/old_steps.hpp"

#include <sodium.h>

namespace larkspur::store {
namespace {

constexpr const char* kChainHeadFile = "chain-head";

std::uint64_t draw_version() {
  std::uint64_t version = 0;
  randombytes_buf(&version, sizeof version);
  return version | 1;
}

struct WholeSnapshot final : SnapshotSink {
  StepOutcome add_block(StepBlock block) override {
    return step.blocks.push_back(std::move(block)), StepOutcome();
  }
  StepOutcome add_accounts(std::span<const AccountUpdate> accounts) override {
    step.accounts.insert(step.accounts.end(), accounts.begin(), accounts.end());
    return {};
  }

  Step step;
};

bool lists(const Step& step, const Sender& key) {
  return std::ranges::binary_search(step.accounts, key, {}, &AccountUpdate::key);
}

}  // namespace

OldSteps::OldSteps(Folder& folder, DurableLedger& ledger, Hooks hooks)
    : folder_(folder),
      ledger_(ledger),
      hooks_(std::move(hooks)),
      version_(draw_version()),
      floor_(ledger.height()) {
  try {
    RecordFile::recover(folder, kChainHeadFile,
                        [this](std::size_t, ByteView bytes) { decode_fields(bytes, saved_); });
  } catch (const Damage&) {
    saved_ = {.had_ledger = true};
  }
  if (!needs_snapshot()) publish();
}

bool OldSteps::needs_snapshot() const {
  if (saved_.blocks.empty()) return saved_.had_ledger || ledger_.height() != 0;
  return saved_.blocks.back().height != ledger_.height() || saved_.blocks.back().hash != ledger_.tip();
}

ChainState OldSteps::chain_state() const {
  ChainState state{.version = version_,
                   .newest = {ledger_.height(), ledger_.tip().value_or(BlockHash{})},
                   .needs_snapshot = needs_snapshot()};
  if (state.needs_snapshot) return state;
  state.final_height = saved_.final_height;
  for (const Known& block : saved_.blocks) state.recent.push_back({block.height, block.hash});
  return state;
}

void OldSteps::publish() {
  ChainHead head{.final_height = saved_.final_height};
  for (const Known& block : saved_.blocks) {
    head.time = std::chrono::sys_seconds(std::chrono::seconds(block.time));
    if (block.height <= head.final_height) head.final_time = head.time;
  }
  if (!saved_.makers.empty()) head.makers = Roster{saved_.epoch, saved_.makers};
  ledger_.set_chain_head(std::move(head));
}

StepOutcome OldSteps::judge(const Step& step, bool is_snapshot) const {
  using enum StepRefusal::Kind;
  const auto refuse = [](StepRefusal::Kind kind) { return tl::unexpected(StepRefusal{kind}); };
  const std::uint64_t kept = step.keep.height;
  if (step.version != version_) return refuse(kStaleVersion);
  if (kept != 0 && ledger_.hash_at(kept) != step.keep.hash) return refuse(kUnknownParent);
  if (is_snapshot) return {};
  if (needs_snapshot() || kept < std::max(floor_, saved_.final_height)) return refuse(kNeedsSnapshot);
  std::set<Sender> missing;
  for (const Known& block : saved_.blocks) {
    if (block.height <= kept) continue;
    for (const Sender& key : block.keys) {
      if (!lists(step, key)) missing.insert(key);
    }
  }
  if (!missing.empty())
    return tl::unexpected(StepRefusal{kMissingAccounts, {missing.begin(), missing.end()}});
  if (!step.lists_senders) return refuse(kUnlistedSender);
  return {};
}

tl::expected<std::unique_ptr<SnapshotSink>, StepRefusal> OldSteps::begin_snapshot(Step head) {
  if (auto outcome = judge(head, true); !outcome) return tl::unexpected(outcome.error());
  auto sink = std::make_unique<WholeSnapshot>();
  sink->step = std::move(head);
  return sink;
}

void OldSteps::take(std::unique_ptr<SnapshotSink> snapshot, Done done) {
  begin(std::move(static_cast<WholeSnapshot&>(*snapshot).step), true, std::move(done));
}

void OldSteps::note(const Step& step, bool is_snapshot) {
  coming_ = std::exchange(saved_, {});
  std::vector<Known>& blocks = coming_.blocks;
  std::erase_if(blocks, [&](const Known& block) { return block.height > step.keep.height; });
  if (step.keep.height != 0 && (blocks.empty() || blocks.back().height != step.keep.height))
    blocks.push_back({step.keep.height, step.keep.hash});
  for (const StepBlock& block : step.blocks)
    blocks.push_back({block.height, block.hash, block.time.time_since_epoch().count()});
  const std::uint64_t height = blocks.empty() ? 0 : blocks.back().height;
  if (is_snapshot) floor_ = height;
  if (!is_snapshot && !blocks.empty()) {
    for (const AccountUpdate& update : step.accounts) blocks.back().keys.push_back(update.key);
  }
  coming_.final_height =
      std::max(std::min(step.final_height, height), is_snapshot ? 0 : coming_.final_height);
  coming_.epoch = step.makers ? step.makers->epoch : 0;
  coming_.makers = step.makers ? step.makers->keys : std::vector<MakerKey>();
  coming_.had_ledger = height != 0;
  const auto above =
      std::ranges::upper_bound(blocks, coming_.final_height, {}, &Known::height) - blocks.begin();
  const auto too_many = std::ssize(blocks) - static_cast<std::ptrdiff_t>(ChainState::kMostRecent);
  blocks.erase(blocks.begin(), blocks.begin() + std::max({above - 1, too_many, std::ptrdiff_t{0}}));
  if (too_many > 0) floor_ = std::max(floor_, blocks.front().height);
}

void OldSteps::begin(Step step, bool is_snapshot, Done done) {
  if (const StepOutcome outcome = judge(step, is_snapshot); !outcome) return done(outcome);
  std::size_t items = 3 * step.accounts.size();
  for (const StepBlock& block : step.blocks) items += block.transactions.size();
  if (!folder_.space().has_room_for(items * sizeof(AccountUpdate) + kDiskPage))
    return done(tl::unexpected(StepRefusal{StepRefusal::Kind::kNoRoom}));
  note(step, is_snapshot);
  after_ = step.keep.height;
  if (is_snapshot && (after_ != 0 || ledger_.height() == 0)) {
    std::vector<AccountUpdate> gone;
    ledger_.accounts().for_each([&](const Sender& key, const PolicyData&) {
      if (!lists(step, key)) gone.push_back({key});
    });
    step.accounts.insert(step.accounts.end(), gone.begin(), gone.end());
  }
  for (StepBlock& given : step.blocks) {
    Block block{.height = given.height, .hash = given.hash, .time = given.time};
    for (const RawTx& raw : given.transactions) block.confirmed.push_back(raw.id());
    block.transactions = std::move(given.transactions);
    block.failed = std::move(given.failed);
    const bool skips = queue_.empty() && given.height > after_ + 1;
    if (skips) block.since = given.height - 1;
    if (skips || &given == &step.blocks.back()) block.accounts = step.accounts;
    queue_.push_back(std::move(block));
  }
  if (queue_.empty() && (after_ != ledger_.height() || !step.accounts.empty()))
    queue_.push_back({.height = after_, .accounts = std::move(step.accounts)});
  if (after_ == 0 && ledger_.oldest_kept() > 1U && !queue_.empty())
    hooks_.announce_reset(queue_.front().height);
  done_ = std::move(done);
  hooks_.wake();
}

void OldSteps::advance() {
  if (!done_ || ledger_.busy()) return;
  if (!queue_.empty()) {
    const std::uint64_t after = std::exchange(after_, queue_.front().height);
    hooks_.save(after, std::move(queue_.front()));
    return queue_.pop_front();
  }
  if (!head_written_at_) {
    saved_ = std::exchange(coming_, {});
    publish();
    head_written_at_ = ledger_.enqueue([&folder = folder_, bytes = encode_fields(saved_)] {
      RecordFile file = RecordFile::draft(folder, kChainHeadFile);
      file.add(bytes, {});
      file.sync();
    });
  }
  if (ledger_.writes_done() < *head_written_at_) return;
  head_written_at_.reset();
  version_ = draw_version();
  std::exchange(done_, nullptr)({});
}

}  // namespace larkspur::store
