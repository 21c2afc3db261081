#include "store/ledger/ledger_tables.hpp"

#include "store/disk/fresh_hasher.hpp"
#include "store/ledger/block_rows.hpp"

namespace larkspur::store {
namespace {

// An empty file, which outlasts the tables.
constexpr const char* kHadBlocks = "had-blocks";
constexpr std::size_t kSnapshotBytesAtOnce = std::size_t{8} << 20;

tl::unexpected<StepRefusal> refused_as(StepRefusal::Kind kind) { return tl::unexpected(StepRefusal{kind}); }

std::uint64_t drawn_number() { return FreshHasher().salt | 1U; }

}  // namespace

// The next state, and the batch that leads there.
class LedgerTables::Change {
 public:
  explicit Change(const LedgerState& before) : state{before.head, before.blocks} {}

  // The step's own blocks follow, by `add`.
  void keep_through(std::uint64_t height) {
    bool drops_unknown = false;
    for (; state.height() > height; state.blocks.pop_back()) {
      drops_unknown |= state.blocks.back().serial == 0;
      give_up_contents(state.blocks.back());
      batch.erase(Table::kBranch, bytes_of(NumberKey(state.height())));
    }
    if (drops_unknown) owe_gap(0);
    if (height == 0) state.head.era = static_cast<std::uint32_t>(drawn_number());
    state.head.heard_through = std::min(state.head.heard_through, height);
    state.head.inherited_through =
        state.head.needs_snapshot ? height : std::min(state.head.inherited_through, height);
    if (height == 0) state.head.forgotten_through = state.head.skipped_through = 0;
  }

  // One wrong date must not hide a gap, so that is dated by the later of two clocks.
  void add(KeptBlock block, Minute now) {
    block.taken_at = now;
    block.mark |= std::uint64_t{state.head.era} << 32;
    if (!state.blocks.empty())
      std::tie(block.final_height, block.final_minute) =
          std::tie(state.blocks.back().final_height, state.blocks.back().final_minute);
    if (block.height > state.height() + 1) {
      block.skipped_through = ExpiryRange::from_peer(std::max(block.minute(), now)).latest;
      owe_gap(block.height);
    }
    append(block);
  }
  void append(const KeptBlock& block) {
    state.blocks.push_back(block);
    put(block);
  }

  void set_accounts(std::span<const AccountUpdate> accounts) {
    for (const auto& [key, account] : accounts)
      account == PolicyData{} ? batch.erase(Table::kAccounts, key)
                              : batch.put(Table::kAccounts, key, bytes_of(account));
    // No plain step can drop a final block, so none will ask for its keys.
    if (accounts.empty() || state.height() <= state.head.final_height || state.blocks.back().serial == 0)
      return;
    put_changed_keys(batch, state.blocks.back(), accounts);
    put(state.blocks.back());
  }

  void owe_gap(std::uint64_t height) {
    state.head.gap = drawn_number();
    state.head.gap_height = height;
  }

  void forbid_dropping_newest() {
    state.blocks.back().can_be_dropped = false;
    put(state.blocks.back());
  }

  void set_head(const Step& step, std::uint64_t least_final) {
    state.head.final_height = std::max(least_final, std::min(step.final_height, state.height()));
    state.head.makers_epoch = step.makers ? std::optional(step.makers->epoch) : std::nullopt;
    state.head.makers = step.makers ? step.makers->keys : std::vector<MakerKey>();
    const auto final_time = state.chain_head().final_time;
    if (!final_time || state.height() == step.keep.height) return;
    state.blocks.back().final_height = state.head.final_height;
    state.blocks.back().final_minute =
        static_cast<Minute>(final_time->time_since_epoch() / std::chrono::minutes(1));
    put(state.blocks.back());
  }

  // Call it before `keep_through`, since the horizon speaks of the branch so far.
  void forget_old(const LedgerHorizon& horizon, std::uint64_t keep) {
    const std::uint64_t heard = state.head.heard_through =
        std::max(state.head.heard_through, horizon.heard_through);
    // One wrong date neither ages a block, nor keeps those after it.
    const auto is_old = [&](Minute minute) { return minute + kKeptMinutes < horizon.minute; };
    // A block that came late may have replaced a live entry, which needs its height.
    const bool may_hurry = horizon.replaced_through < horizon.minute;
    std::uint64_t old_through = 0;
    for (auto block = state.blocks.begin(); block != state.blocks.end() && block->height < keep; ++block) {
      if (is_old(block->minute()) &&
          (is_old(block->taken_at) || (may_hurry && is_old(std::next(block)->minute()))))
        old_through = block->height;
    }
    bool all_old = true;
    for (KeptBlock& block : state.blocks) {
      if (block.height > std::min(heard, keep)) break;
      // No pool has a payment that is dated so far ahead.
      const bool is_live =
          block.latest_expiry >= horizon.minute && block.latest_expiry <= horizon.minute + kKeptMinutes;
      all_old = all_old && block.height <= old_through && (block.serial == 0 || !is_live);
      if (block.serial == 0 || (!all_old && !block.has_bodies)) continue;
      if (all_old && block.spends > 0) {
        const Minute latest = std::max(block.latest_expiry, ExpiryRange::from_peer(block.minute()).latest);
        state.head.forgotten_through =
            std::max(state.head.forgotten_through, std::min(latest, horizon.minute));
      }
      all_old ? give_up_contents(block) : erase_bodies(batch, block);
      put(block);
    }
    auto first = state.blocks.begin();
    for (; first != state.blocks.end() && first->serial == 0 && first->height < keep; ++first) {
      const auto left = static_cast<std::size_t>(state.blocks.end() - first);
      if (left <= kLeastRows || (left <= kMostRows && std::next(first)->height > state.head.final_height))
        break;
      batch.erase(Table::kBranch, bytes_of(NumberKey(first->height)));
      state.head.skipped_through = std::max(state.head.skipped_through, first->skipped_through);
    }
    state.blocks.erase(state.blocks.begin(), first);
  }

  LedgerState state;
  Batch batch;
  std::vector<std::uint64_t> given_up;  // serials

 private:
  void put(const KeptBlock& block) {
    batch.put(Table::kBranch, bytes_of(NumberKey(block.height)), encode_fields(block));
  }
  void give_up_contents(KeptBlock& block) {
    if (block.spends > 0 || block.key_lists > 0) {
      given_up.push_back(block.serial);
      batch.put(Table::kHead, bytes_of(NumberKey(block.serial)), {});
    }
    block.serial = block.spends = block.key_lists = 0;
    block.has_bodies = block.can_be_dropped = false;
  }
};

LedgerTables::LedgerTables(Folder& folder) : folder_(folder), engine_(folder.open_tables(/*creates=*/false)) {
  auto state = std::make_shared<LedgerState>();
  state_ = state;
  had_blocks_ = state->head.needs_snapshot = folder.open(kHadBlocks) != nullptr;  // unless it has a head
  if (!engine_) return;
  state->view = engine_->view();
  state->view->scan(Table::kHead, {}, [&](ByteView key, ByteView value) {
    key.empty() ? void(state->head = decode_row<LedgerHead>(value))
                : void(unswept_.insert(decode_row<NumberKey>(key).value()));
    return true;
  });
  state->view->scan(Table::kBranch, {}, [&](ByteView, ByteView value) {
    state->blocks.push_back(decode_row<KeptBlock>(value));
    return true;
  });
  if (state->head.steps == 0) state->view.reset();  // a view keeps what is erased after it
  next_serial_ = std::max(state->head.next_serial, unswept_.empty() ? 0 : *unswept_.rbegin() + 1);
  // A crash may have come between the first block's commit and its note.
  if (state->height() > 0 && !had_blocks_.exchange(true)) note_blocks(folder);
}

Engine& LedgerTables::engine() {
  const std::lock_guard lock(mutex_);
  if (!engine_) engine_ = folder_.open_tables(/*creates=*/true);
  return *engine_;
}

std::shared_ptr<const TableView> LedgerTables::view() {
  std::unique_lock lock(mutex_);
  if (!engine_) return nullptr;
  lock.unlock();
  return engine_->view();
}

std::uint64_t LedgerTables::next_serial() {
  const std::lock_guard lock(mutex_);
  return next_serial_++;
}

StepOutcome LedgerTables::check_parent(const LedgerState& state, const Step& step, bool is_snapshot) {
  using enum StepRefusal::Kind;
  const KeptBlock* kept = state.at(step.keep.height);
  if (step.keep.height != 0 && (kept == nullptr || kept->hash != step.keep.hash))
    return refused_as(kUnknownParent);
  if (!is_snapshot && (state.head.needs_snapshot || step.keep.height < state.head.final_height ||
                       !std::ranges::all_of(state.above(step.keep.height), &KeptBlock::can_be_dropped)))
    return refused_as(kNeedsSnapshot);
  return {};
}

StepOutcome LedgerTables::check_accounts(const Step& step) const {
  std::set<Sender> missing;
  for (const KeptBlock& dropped : state_->above(step.keep.height)) {
    for (const Sender& key : read_changed_keys(*state_->view, dropped)) {
      if (!std::ranges::binary_search(step.accounts, key, {}, &AccountUpdate::key)) missing.insert(key);
    }
  }
  if (!missing.empty())
    return tl::unexpected(StepRefusal{StepRefusal::Kind::kMissingAccounts, {missing.begin(), missing.end()}});
  if (!step.lists_senders) return refused_as(StepRefusal::Kind::kUnlistedSender);
  return {};
}

StepOutcome LedgerTables::take(const Step& step, std::span<const std::vector<bool>> keeps_body,
                               const LedgerHorizon& horizon) {
  if (auto outcome = check_parent(*state_, step, /*is_snapshot=*/false); !outcome) return outcome;
  if (auto outcome = check_accounts(step); !outcome) return outcome;
  Change change(*state_);
  const std::size_t riders_bytes = rider_ != nullptr ? rider_->bytes_for(step) : 0;
  change.batch = batch_for(step, keeps_body, riders_bytes);
  change.forget_old(horizon, step.keep.height);
  const std::size_t forgetting = change.batch.size();  // which may use the reserve, as in `make_room`
  change.keep_through(step.keep.height);
  for (std::size_t index = 0; index < step.blocks.size(); ++index) {
    KeptBlock block = put_block(change.batch, step.blocks[index], next_serial(), keeps_body[index]);
    block.can_be_dropped = true;
    change.add(block, horizon.now);
  }
  change.set_head(step, state_->head.final_height);
  change.set_accounts(step.accounts);
  // A heartbeat.
  if (change.batch.empty() && change.state.chain_head() == state_->chain_head()) return {};
  const std::size_t bytes = change.batch.size() + riders_bytes;
  if (!has_room_for(bytes - forgetting) || folder_.space().available <= 2 * bytes + kDiskPage) {
    make_room(horizon);
    return refused_as(StepRefusal::Kind::kNoRoom);
  }
  commit_step(change, step);
  return {};
}

void LedgerTables::note_checks(const Step& step, std::span<const std::vector<bool>> keeps_body) {
  Batch batch;
  const auto kept = state_->above(step.keep.height);
  for (std::size_t index = 0; index < step.blocks.size(); ++index) {
    if (kept[index].has_bodies)
      put_later_flags(batch, step.blocks[index], kept[index].serial, keeps_body[index]);
  }
  if (has_room_for(batch.size())) engine().commit(batch);
}

StepOutcome LedgerTables::take(Snapshot& snapshot, const LedgerHorizon& horizon) {
  const Step& step = snapshot.head_;
  if (auto outcome = check_parent(*state_, step, /*is_snapshot=*/true); !outcome) return outcome;
  if (!has_room_for(snapshot.unwritten_.size())) return refused_as(StepRefusal::Kind::kNoRoom);
  Change change(*state_);
  change.batch = std::move(snapshot.unwritten_);
  change.forget_old(horizon, step.keep.height);
  change.keep_through(step.keep.height);
  for (const KeptBlock& block : snapshot.blocks_) {
    change.batch.erase(Table::kHead, bytes_of(NumberKey(block.serial)));
    change.add(block, horizon.now);
  }
  // If it begins with one of the imported blocks, those below that are its own, and it has skipped none.
  const KeptBlock* first = snapshot.blocks_.empty() ? nullptr : state_->at(snapshot.blocks_.front().height);
  if (state_->head.needs_snapshot && step.keep.height == 0 && first != nullptr &&
      first->hash == snapshot.blocks_.front().hash) {
    change.state.head.gap = 0;
    change.state.head.inherited_through = first->height - 1;
  }
  change.state.head.needs_snapshot = false;
  change.set_head(step, /*least_final=*/0);
  // Its accounts name no keys, so no plain step may go back beyond it.
  if (!change.state.blocks.empty()) change.forbid_dropping_newest();
  change.state.head.snapshot_accounts = snapshot.account_count_;
  commit_step(change, step, snapshot.accounts_ ? std::move(snapshot.accounts_) : engine().draft_accounts());
  snapshot.blocks_.clear();
  return {};
}

void LedgerTables::import(Snapshot& old) {
  Change change(*state_);
  change.batch = std::move(old.unwritten_);
  for (const KeptBlock& block : old.blocks_) {
    change.batch.erase(Table::kHead, bytes_of(NumberKey(block.serial)));
    change.append(block);
  }
  change.state.head = {.snapshot_accounts = old.account_count_, .needs_snapshot = true};
  had_blocks_ = true;  // the migration notes that
  commit(change, std::move(old.accounts_));
  old.blocks_.clear();
}

void LedgerTables::reset() {
  Change change(*state_);
  change.keep_through(0);
  change.owe_gap(0);
  change.set_head({}, /*least_final=*/0);
  change.state.head.needs_snapshot = true;
  change.state.head.snapshot_accounts = 0;
  commit_step(change, {}, engine().draft_accounts());
}

void LedgerTables::note_blocks(Folder& folder) {
  folder.create(kHadBlocks);
  folder.sync();
}

// The state that it leaves shows the same accounts and blocks.
void LedgerTables::make_room(const LedgerHorizon& horizon) {
  Change change(*state_);
  change.forget_old(horizon, state_->height());
  if (!change.batch.empty() && folder_.space().available > 2 * change.batch.size() + kDiskPage)
    commit(change);
  if (!std::exchange(has_swept_, false)) return;
  // The old view still has what was swept.
  state_ = std::make_shared<LedgerState>(LedgerState{state_->head, state_->blocks, engine().view()});
  must_reclaim_ = true;
}

void LedgerTables::commit_step(Change& change, const Step& step, std::unique_ptr<AccountsDraft> snapshot) {
  change.state.view = view();
  if (rider_ != nullptr) rider_->ride(*state_, change.state, step, snapshot != nullptr, change.batch);
  commit(change, std::move(snapshot));
  if (rider_ != nullptr) rider_->arrived();
}

void LedgerTables::commit(Change& change, std::unique_ptr<AccountsDraft> accounts) {
  LedgerHead& head = change.state.head;
  ++head.steps;
  head.next_serial = next_serial();
  change.batch.put(Table::kHead, {}, encode_fields(head));
  accounts ? engine().replace_accounts(std::move(accounts), change.batch) : engine().commit(change.batch);
  change.state.view = engine().view();
  state_ = std::make_shared<LedgerState>(std::move(change.state));
  if (state_->height() > 0 && !had_blocks_.exchange(true)) note_blocks(folder_);
  const std::lock_guard lock(mutex_);
  unswept_.insert(change.given_up.begin(), change.given_up.end());
}

bool LedgerTables::sweep() {
  if (std::exchange(must_reclaim_, false)) engine().reclaim();
  std::unique_lock lock(mutex_);
  if (unswept_.empty()) return false;
  const auto view = engine_->view();
  Batch batch;
  std::vector<std::uint64_t> swept;
  for (std::size_t rows = 0; rows < kRowsSweptAtOnce && !unswept_.empty(); lock.lock()) {
    swept.push_back(unswept_.extract(unswept_.begin()).value());
    lock.unlock();
    batch.erase(Table::kHead, bytes_of(NumberKey(swept.back())));
    rows += 1 + sweep_block(batch, *view, swept.back());
  }
  if (folder_.space().available < batch.size() + kDiskPage)
    return unswept_.insert(swept.begin(), swept.end()), false;
  const bool has_more = !unswept_.empty();
  lock.unlock();
  engine().commit(batch);
  has_swept_ = true;
  return has_more;
}

LedgerTables::Snapshot::~Snapshot() {
  const std::lock_guard lock(tables_.mutex_);
  if (!tables_.engine_) return;
  for (const KeptBlock& block : blocks_) tables_.unswept_.insert(block.serial);
  tables_.unswept_.insert(notes_.begin(), notes_.end());
}

std::uint64_t LedgerTables::Snapshot::next_serial() {
  const std::uint64_t serial = tables_.next_serial();
  unwritten_.put(Table::kHead, bytes_of(NumberKey(serial)), {});
  return serial;
}

StepOutcome LedgerTables::Snapshot::write_if_over(std::size_t bytes) {
  if (unwritten_.size() <= bytes) return {};
  if (!tables_.has_room_for(unwritten_.size())) return refused_as(StepRefusal::Kind::kNoRoom);
  tables_.engine().commit(std::exchange(unwritten_, {}));
  return {};
}

StepOutcome LedgerTables::Snapshot::add_block(const StepBlock& block) {
  blocks_.push_back(put_block(unwritten_, block, next_serial(), {}));
  return write_if_over(kSnapshotBytesAtOnce);
}

void LedgerTables::Snapshot::add_imported(KeptBlock block, const BlockIds& ids) {
  block.serial = next_serial();
  block.spends = static_cast<std::uint32_t>(ids.confirmed.size() + ids.replaced.size());
  if (block.spends > 0) put_ids(unwritten_, block.serial, ids);
  blocks_.push_back(block);
  if (!write_if_over(kSnapshotBytesAtOnce)) throw NoRoom("the disk has no room for the ledger");
}

StepOutcome LedgerTables::Snapshot::put_aside(ByteView note) {
  put_note(unwritten_, notes_.emplace_back(next_serial()), note);
  return write_if_over(kSnapshotBytesAtOnce);
}

tl::expected<Bytes, StepRefusal> LedgerTables::Snapshot::take_back(std::uint32_t number) {
  return write_if_over(0).map([&] { return read_note(*tables_.engine().view(), notes_.at(number)); });
}

StepOutcome LedgerTables::Snapshot::add_accounts(std::span<const AccountUpdate> accounts) {
  if (!tables_.has_room_for(accounts.size_bytes())) return refused_as(StepRefusal::Kind::kNoRoom);
  if (!accounts_) accounts_ = tables_.engine().draft_accounts();
  for (const auto& [key, account] : accounts) {
    if (account == PolicyData{}) continue;
    accounts_->add(key, bytes_of(account));
    ++account_count_;
  }
  return {};
}

}  // namespace larkspur::store
