#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {
namespace {

// An empty file, which outlasts a reset. Only a node that could do without a ledger makes it.
constexpr const char* kHadBlocks = "had-blocks";

// Up to `most` of `all`, from `taken` on.
template <typename T>
std::vector<T> take(const std::vector<T>& all, std::size_t& taken, std::size_t most) {
  const auto part = std::span(all).subspan(taken, std::min(most, all.size() - taken));
  taken += part.size();
  return {part.begin(), part.end()};
}

void prefetch_after(const TxId& id, const std::vector<TxId>& ids, const DurablePool& pool) {
  const TxId& next = some_way_after(id, ids);
  pool.prefetch(some_way_after(next, ids));
  pool.prefetch_entry(next);
}

}  // namespace

DurableLedger::DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake,
                             LedgerOptions options)
    : folder_(folder),
      pool_(pool),
      wake_(std::move(wake)),
      options_(std::move(options)),
      parts_(folder),
      files_(folder, accounts_),
      head_(files_.head()),
      height_(head_.height),
      writer_(files_, accounts_, alarm, wake_) {
  options_.is_needed = options_.is_needed || folder.open(kHadBlocks) != nullptr;
  files_.recover_blocks(std::bind_front(&DurableLedger::recover, this));
  // Or once they had expired, the next start would take them for delivered.
  for (const auto& [generation, ids] : lost_) files_.note_lost(generation, ids);
  while (generations_.size() < head_.end_generation - head_.first_generation) add_generation(0);
  options_.recovered([this](const ListedVisitor& visit) {
    files_.read_blocks([&](std::uint64_t, const BlockRecord& record) {
      for (const Confirmation& one : record.confirmed) visit(record.height, one.id.fingerprint());
    });
  });
  for (const MissedPayment& missed : missed_) {
    if (unreported_.erase(missed.id.fingerprint()) > 0) pool_.note_missed(missed);
  }
  std::erase_if(missed_, [&](const MissedPayment& missed) { return came_late(missed.id.fingerprint()); });
  strays_.forget_beyond(options_.most_strays);
  while (sweep_strays()) continue;
  pool_.restored_all(*this);
  if (incomplete_.newest() != 0) pool_.doubt_set_aside(pool_.latest_expiry());
  std::erase_if(unnoted_, [&](const FateRecord& latecomer) { return came_late(latecomer.id); });
  if (auto notes = std::exchange(unnoted_, {}); !notes.empty() && pool_.takes_confirmed())
    write({.later = std::move(notes)}, nullptr);
  if (height_ > 0) note_first_block();  // an earlier release took it
  pool_.on_settled(std::bind_front(&DurableLedger::record, this));
  pool_.on_reminded([this](const TxId& id, std::uint64_t height) { strays_.add(id.fingerprint(), height); });
}

DurableLedger::~DurableLedger() {
  pool_.on_settled({});
  pool_.on_reminded({});
}

Placement DurableLedger::place(const Block& block) const {
  // A header's checksum leaves out earlier parts with no number, so another split must be made to add up to
  // it.
  const BlockHeader* known = recent_.at(block.height);
  const std::uint64_t earlier_parts = known != nullptr && parts_.is_split_anew(block, known->contents)
                                          ? known->contents - checksum_of(block)
                                          : parts_.contents_before(block);
  // And a snapshot that is just the last of such parts must not.
  const std::uint64_t left_out = parts_.leaves_out_ended_parts(block) ? 1 : 0;
  const Placement placement = recent_.place(block, height_, earlier_parts + left_out);
  const bool corrects = known != nullptr && known->hash == block.hash && known->parent == block.parent &&
                        known->since == block.since;
  if (placement.kind == Placement::Kind::kNew &&
      (parts_.lacks_some_of(block) ||
       (corrects ? parts_.joins_ended_parts(block) : parts_.differs_from_ended_parts(block))))
    return {Placement::Kind::kMissingPart};
  const bool is_kept = placement.kind == Placement::Kind::kNew ||
                       (placement.kind == Placement::Kind::kRepeat && block.partial);
  const bool too_large = is_kept && !parts_.fits(block);
  return too_large ? Placement{Placement::Kind::kTooLarge} : placement;
}

std::optional<BlockHash> DurableLedger::hash_at(std::uint64_t height) const {
  const BlockHeader* header = recent_.at(height);
  return header != nullptr ? header->hash : std::nullopt;
}

bool DurableLedger::lists_several_blocks(std::uint64_t height) const {
  const BlockHeader* header = recent_.at(height);
  return header != nullptr && header->since.value_or(height - 1) != height - 1;
}

std::uint64_t DurableLedger::mark_at(std::uint64_t height) const {
  const BlockHeader* header = recent_.at(height);
  return header != nullptr ? header->mark() : 0;
}

std::optional<std::uint64_t> DurableLedger::oldest_kept() const {
  if (generations_.empty()) return std::nullopt;
  return recent_.all().empty() ? height_ + 1 : recent_.all().front().header.previous_height + 1;
}

void DurableLedger::add_generation(Minute now) {
  strays_.forget_beyond(options_.most_strays);
  generations_.push_back({.opened_at = now});
}

void DurableLedger::count_in_last_generation(const BlockRecord& record, std::size_t accounts) {
  Generation& last = generations_.back();
  last.last_height = record.height;
  last.size += record.confirmed.size() + accounts + record.later.size();
  last.opened_at = std::min(last.opened_at, record.written_at);
  last.written_at = std::max(last.written_at, record.written_at);
  if (strays_.size() + record.confirmed.size() > options_.most_strays)
    crowded_at_ = std::max(crowded_at_, record.written_at);
  for (const Confirmation& one : record.confirmed)
    last.kept_through = std::max(last.kept_through, one.expiry);
  for (const FateRecord& one : record.later) last.kept_through = std::max(last.kept_through, one.expiry);
  if (record.header)
    recent_.add({*record.header, head_.first_generation + generations_.size() - 1, accounts});
}

// Whole blocks, since that is how they are read back.
void DurableLedger::crowd_out_below(std::uint64_t height) {
  while (missed_.size() > options_.most_strays && missed_.front().height < height) {
    for (const std::uint64_t oldest = missed_.front().height;
         !missed_.empty() && missed_.front().height == oldest; missed_.pop_front()) {
      if (!came_late(missed_.front().id.fingerprint())) options_.crowded_out(missed_.front());
    }
  }
}

void DurableLedger::recover(std::uint64_t generation, const BlockRecord& record) {
  while (head_.first_generation + generations_.size() <= generation) add_generation(record.written_at);
  while (sweep_strays()) continue;
  count_in_last_generation(record, record.earlier.size());
  if (record.is_incomplete()) add_incomplete(record.height);
  for (std::size_t index = 0; index < record.reached.size(); ++index)
    incomplete_.add_account(record.earlier[index], record.reached[index]);
  Minute soonest = ~Minute{0};
  for (const Confirmation& one : record.confirmed) {
    pool_.prefetch(some_way_after(one, record.confirmed).id);
    const Fingerprint id = one.id.fingerprint();
    const bool is_gone = one.expiry != FateRecord::kUnknownExpiry && one.expiry <= pool_.gone_through();
    if (const Minute expiry = is_gone ? 0 : pool_.restore_cold(id, record.height)) {
      if (expiry != one.expiry) keep_block_for(record.height, expiry);
      soonest = std::min(soonest, expiry);
      continue;
    }
    // A snapshot may list it again.
    if (is_gone || !pool_.has_confirmed(id)) pool_.note_height(id, record.height, is_gone);
    if (pool_.is_unreported(id, one.expiry)) pool_.note_missed({record.height, one.id});
    const auto position = one.expiry == FateRecord::kUnknownExpiry ? pool_.find(id) : std::nullopt;
    const Minute expiry = position ? entry_at(pool_, *position).expiry : one.expiry;
    if (position) keep_block_for(record.height, expiry);
    if (position) unnoted_.push_back({id, expiry, Fate::kConfirmed});
    if (expiry != FateRecord::kUnknownExpiry) soonest = std::min(soonest, expiry);
    if (pool_.restore({id, one.expiry, Fate::kConfirmed})) continue;
    if (one.expiry != FateRecord::kUnknownExpiry) lost_[generation].push_back(id);
    strays_.add(id, record.height);
    if (record.history) continue;
    // The clock may have been behind when the block came, so peers are asked however old it seems.
    const Minute sought_until = pool_.minute() + kMinutesSought;
    missed_.push_back(
        {record.height, one.id, std::max(ExpiryRange::from_peer(record.written_at).latest, sought_until)});
    // However old it is, the record stays until the relay has had the time to report a gap.
    generations_.back().sought_until = sought_until;
  }
  for (const FateRecord& one : record.later) {
    if (one.fate == Fate::kConfirmed) soonest = std::min(soonest, one.expiry);
  }
  recovered_expiries_[soonest] = record.height;
  crowd_out_below(record.height);
  for (const FateRecord& one : record.later) {
    const bool restored = pool_.restore(one);
    if (one.fate == Fate::kReplaced) pool_.note_replaced(one.id, record.height);
    if (one.fate == Fate::kConfirmed && pool_.is_unreported(one.id, one.expiry)) unreported_.insert(one.id);
    if (one.fate == Fate::kConfirmed && restored) came_late_.insert(one.id, true);
    if (one.fate == Fate::kConfirmed)
      restored ? void(strays_.erase(one.id)) : lost_[generation].push_back(one.id);
  }
}

std::vector<MissedPayment> DurableLedger::take_missed() {
  const std::deque<MissedPayment> all = std::exchange(missed_, {});
  return {all.begin(), all.end()};
}

// An index into `generations_`.
std::size_t DurableLedger::generation_of(std::uint64_t height) const {
  const auto reaches = [&](const Generation& generation) { return generation.last_height >= height; };
  const auto found = std::find_if(generations_.begin(), std::prev(generations_.end()), reaches);
  return static_cast<std::size_t>(found - generations_.begin());
}

std::optional<std::uint64_t> DurableLedger::generation_ends_at(std::uint64_t height) const {
  if (undoing_ || generations_.empty()) return std::nullopt;
  return std::max(height, generations_[generation_of(height)].last_height);
}

bool DurableLedger::is_overdue(std::uint64_t height) const {
  return generations_.size() > options_.most_generations &&
         height <= generations_[generations_.size() - options_.most_generations - 1].last_height;
}

void DurableLedger::read_missed(std::vector<std::uint64_t> heights) {
  const std::uint64_t generation = head_.first_generation + generation_of(heights.front());
  Pending<MissedOnDisk>& reading = reading_.emplace(Pending<MissedOnDisk>{{generation, std::move(heights)}});
  if (const auto lost = lost_.find(generation); lost != lost_.end()) reading.change.lost = lost->second;
  reading.write = enqueue([this, &reading] { files_.read_missed(reading.change); });
}

std::optional<std::deque<MissedPayment>> DurableLedger::take_read() {
  if (!reading_ || writes_done() < reading_->write) return std::nullopt;
  return std::exchange(reading_, std::nullopt).value().change.payments;
}

bool DurableLedger::came_late(Fingerprint id) const {
  return came_late_.find(id) != nullptr || came_late_before_.find(id) != nullptr;
}

void DurableLedger::forget_latecomers() {
  if (pool_.minute() < came_late_since_ + kKeptMinutes) return;
  came_late_since_ = pool_.minute();
  came_late_before_ = std::exchange(came_late_, Latecomers());
}

// Its record is the last generation's newest.
void DurableLedger::add_incomplete(std::uint64_t height) {
  incomplete_.add(height);
  if (pool_.chain().accounts_show_spends()) return;
  const Minute expiry = ExpiryRange::from_peer(generations_.back().written_at).latest;
  incomplete_.hide_through(expiry);
  keep_block_for(height, expiry);
  pool_.doubt_all_through(expiry);
}

// Without the incomplete snapshot that spent its nonce, the entry would look replaced. The snapshot's age
// does not show that it has expired, since the clock may have been behind.
void DurableLedger::keep_snapshot_for(const FateRecord& set_aside) {
  const auto raw = incomplete_.newest() != 0 ? pool_.body(pool_.find(set_aside.id).value()) : std::nullopt;
  const std::uint64_t height = raw ? incomplete_.spender_of(raw->header()) : 0;
  if (height == 0) return;
  keep_block_for(height, set_aside.expiry);
  pool_.doubt_set_aside(set_aside.expiry);  // it may have come after the snapshot
}

void DurableLedger::keep_block_for(std::uint64_t height, Minute expiry) {
  Minute& kept_through = generations_[generation_of(height)].kept_through;
  kept_through = std::max(kept_through, expiry);
}

void DurableLedger::record(const FateRecord& settled) {
  if (settled.fate == Fate::kDeferred) return keep_snapshot_for(settled);
  const std::uint64_t height = settled.fate == Fate::kConfirmed ? strays_.erase(settled.id) : 0;
  if (height != 0) pool_.note_height(settled.id, height);
  if (height != 0) keep_block_for(height, settled.expiry);
  // A confirmation is on disk already, with its block. But if the payment came later, that record does not
  // show that the pool had it. Once it has expired, a restart would take it for missed.
  const bool latecomer = settled.fate == Fate::kConfirmed && pool_.find(settled.id) >= end_at_last_block_;
  if (latecomer) came_late_.insert(settled.id, true);
  // During a rollback, a dropped block may still be the cause. If not, a restart finds the fate again.
  if (settled.fate == Fate::kReplaced) pool_.note_replaced(settled.id, undoing_ ? 0 : head_.height);
  const bool its_block_stays = !undoing_ || (height != 0 && height <= head_.height);
  if ((latecomer || settled.fate == Fate::kReplaced) && its_block_stays) write({.later = {settled}}, nullptr);
}

// Only a block opens a new generation, so all that belongs to one height is in one file.
void DurableLedger::write(BlockRecord record, const Block* block) {
  const Minute now = pool_.minute();
  if (generations_.empty() ||
      (block != nullptr && (now >= generations_.back().opened_at + kGenerationMinutes ||
                            generations_.back().size >= options_.generation_size))) {
    add_generation(now);
    ++head_.end_generation;
  }
  record.height = head_.height;
  record.written_at = now;
  if (block != nullptr && block->time) {
    const auto dated = std::chrono::floor<std::chrono::minutes>(block->time->time_since_epoch());
    record.written_at = std::max(now, static_cast<Minute>(dated.count()));
  }
  count_in_last_generation(record, block != nullptr ? block->accounts.size() : 0);
  writer_.enqueue({.head = head_, .record = std::move(record), .block = block});
}

std::uint64_t DurableLedger::enqueue(std::function<void()> work) {
  if (!work) return 0;
  writer_.enqueue({.head = head_, .work = std::move(work)});
  return writes_begun();
}

bool DurableLedger::names_live_entries(std::size_t index, Minute minute) const {
  return generations_[index].kept_through != FateRecord::kUnknownExpiry &&
         generations_[index].kept_through >= minute;
}

bool DurableLedger::is_old(std::size_t index, Minute minute) const {
  const Generation& generation = generations_[index];
  if (names_live_entries(index, minute)) return false;
  // If that is further ahead, the clock has been put back since the start.
  if (generation.sought_until + 1 >= minute && generation.sought_until <= pool_.minute() + kMinutesSought)
    return false;
  if (generation.written_at <= pool_.minute()) return generation.written_at + kKeptMinutes < minute;
  Minute age = 0;
  for (std::size_t later = index + 2; later < generations_.size(); ++later) {
    const Minute before = generations_[later - 1].opened_at;
    age += std::clamp(generations_[later].opened_at, before, before + kGenerationMinutes) - before;
  }
  return age > kKeptMinutes;
}

bool DurableLedger::can_drop_generation(std::size_t index) const {
  const auto& blocks = recent_.all();
  if (blocks.size() < kLeastDepth ||
      head_.first_generation + index >= blocks[blocks.size() - kLeastDepth].generation)
    return false;
  const Minute minute = pool_.synced_final_minute();
  return generations_.size() - index >= options_.most_generations ? !names_live_entries(index, minute)
                                                                  : is_old(index, minute);
}

void DurableLedger::drop_old_generations() {
  // A fork inside a snapshot goes back to the block that it builds on, however old that is.
  const auto is_base_of_snapshot = [&] {
    const auto next =
        std::ranges::upper_bound(recent_.all(), head_.first_generation, {}, &RecentBlocks::Entry::generation);
    return next->header.height > next->header.previous_height + 1 && !can_drop_generation(1) &&
           generations_.size() < options_.most_generations;
  };
  while (can_drop_generation(0) && !is_base_of_snapshot()) {
    const std::uint64_t last_height = generations_.front().last_height;
    if (options_.lowest_unread() <= last_height) break;
    strays_.forget_through(last_height);
    incomplete_.forget_through(last_height);
    generations_.pop_front();
    lost_.erase(head_.first_generation);
    recent_.forget_generation(head_.first_generation++);
  }
}

// A slow chain keeps its generations for their depth, long after their payments have expired.
void DurableLedger::forget_old_strays() {
  std::uint64_t height = 0;
  for (std::size_t index = 0; index < generations_.size() && is_old(index, pool_.final_minute()); ++index)
    height = generations_[index].last_height;
  if (std::exchange(strays_forgotten_through_, height) < height) strays_.forget_through(height);
}

bool DurableLedger::sweep_strays() {
  pool_.keep_confirmations(strays_.sweep());
  return strays_.sweeping();
}

std::size_t DurableLedger::bytes_to_save(const Block& block, std::uint64_t after) const {
  constexpr std::size_t kAccount = sizeof(AccountUpdate);
  if (block.partial) return block.confirmed.size() * sizeof(TxId) + block.accounts.size() * kAccount;
  const auto [ids, accounts] = parts_.size_with(block);
  const bool is_complete = block.since.value_or(block.height - 1) <= after;
  const std::size_t bytes =
      ids * sizeof(Confirmation) + accounts * (2 * kAccount + (is_complete ? 0 : sizeof(PolicyData)));
  // A rollback writes the dropped blocks' accounts, and then frees as much.
  std::size_t undone = 0;
  for (const RecentBlocks::Entry& each : recent_.all() | std::views::reverse) {
    if (each.header.height <= after) break;
    undone += each.accounts * kAccount;
  }
  return std::max(bytes, undone);
}

void DurableLedger::make_room(const Block& block, std::size_t bytes) {
  const LedgerHead before = head_;
  drop_old_generations();
  if (head_ != before) {
    enqueue([this, head = head_] { files_.commit(head, {}, nullptr); });
  } else if (writes_done() == writes_begun()) {
    enqueue(parts_.make_room(block, bytes));
  }
}

void DurableLedger::save_part(Block part) {
  enqueue(part.partial ? parts_.keep(std::move(part)) : parts_.end(part));
  wake_();
}

void DurableLedger::note_first_block() {
  if (options_.is_needed || !folder_.space().has_room_for(kDiskPage)) return;
  options_.is_needed = true;
  enqueue([&folder = folder_] {
    folder.create(kHadBlocks);
    folder.sync();
  });
}

void DurableLedger::save(Block block) {
  note_first_block();
  enqueue(parts_.end(block));
  BlockHeader header = BlockHeader::of(block, height_);
  header.contents += parts_.contents_before(block);
  record_ = {.header = block.height == height_ ? std::nullopt : std::optional(header)};
  block.history = record_->history = height_ == 0 && block.height > 1 && pool_.minute() < new_until_;
  block.complete = !record_->is_incomplete();
  end_at_last_block_ = pool_.end();
  ids_looked_up_ = 0;
  joined_at_ = enqueue(parts_.join(incoming_.emplace(Pending<Block>{std::move(block)}).change));
  prepare_record();
}

void DurableLedger::prepare_record() {
  if (writes_done() < joined_at_) return;
  const Block& block = incoming_->change;
  record_->confirmed.reserve(block.confirmed.size());
  const std::vector<TxId> ids = take(block.confirmed, ids_looked_up_, kLookupsAtOnce);
  std::vector<Confirmation> absent;
  for (const TxId& id : ids) {
    prefetch_after(id, ids, pool_);
    // A snapshot may list an id again, and dropping the snapshot must leave that one confirmed.
    const auto position = pool_.find(id.fingerprint());
    const PoolEntry entry = position ? entry_at(pool_, *position) : PoolEntry{};
    if (position ? entry.fate == Fate::kConfirmed : confirmed(id) || pool_.has_confirmed(id.fingerprint()))
      continue;
    record_->confirmed.push_back({id, position ? entry.expiry : FateRecord::kUnknownExpiry});
    if (!position && record_->header->is_snapshot()) absent.push_back({id});
  }
  // The block that shows that the pool had such a payment will be forgotten before this one.
  if (!absent.empty()) {
    const auto expiry_of = pool_.left_as_confirmed(absent);
    for (const Confirmation& one : absent) {
      if (const auto expiry = expiry_of(one.id.fingerprint()))
        record_->later.push_back({one.id.fingerprint(), *expiry});
    }
  }
  if (ids_looked_up_ < block.confirmed.size()) return wake_();
  drop_old_generations();
  forget_old_strays();
  forget_latecomers();
  head_.height = block.height;
  write(*std::exchange(record_, std::nullopt), &block);
  incoming_->write = writes_begun();
  enqueue(parts_.remove_below(oldest_kept().value_or(0)));
}

std::optional<Block> DurableLedger::take_piece() {
  if (record_) prepare_record();
  if (sweep_strays()) wake_();
  if (!incoming_ || writes_done() < incoming_->write) return std::nullopt;
  const Block& block = incoming_->change;
  if (!block.complete && incomplete_.newest() != block.height) add_incomplete(block.height);
  Block piece{.height = block.height,
              .confirmed = take(block.confirmed, incoming_->ids_taken, kPieceSize),
              .history = block.history,
              .complete = block.complete};
  piece.accounts = take(block.accounts, incoming_->accounts_taken, kPieceSize - piece.confirmed.size());
  if (std::size_t first = incoming_->ids_taken - piece.confirmed.size(); !block.transactions.empty())
    piece.transactions = take(block.transactions, first, piece.confirmed.size());
  for (const AccountUpdate& update : piece.accounts) prefetch(update.key);
  for (const TxId& id : piece.confirmed) {
    prefetch_after(id, piece.confirmed, pool_);
    if (pool_.has_confirmed(id.fingerprint())) continue;
    strays_.add(id.fingerprint(), block.height);
    if (!pool_.find(id.fingerprint())) pool_.note_height(id.fingerprint(), block.height);
  }
  for (const AccountUpdate& update : piece.accounts) {
    if (!block.complete) incomplete_.add_account({update.key, account(update.key)}, update.account);
    accounts_.set(update.key, update.account);
  }

  piece.partial =
      incoming_->ids_taken < block.confirmed.size() || incoming_->accounts_taken < block.accounts.size();
  if (piece.partial) {
    wake_();
  } else {
    if (!block.complete) {
      // What the pool had set aside already gets no new fate, so `keep_snapshot_for` does not hear of it.
      keep_block_for(block.height, pool_.latest_expiry());
      pool_.doubt_all_through(pool_.expired_through());
      pool_.doubt_set_aside(pool_.latest_expiry());
    }
    height_ = block.height;
    piece.failed = block.failed;
    incoming_.reset();
  }
  return piece;
}

void DurableLedger::reorganise(std::uint64_t height, Block block) {
  after_rollback_ = std::move(block);
  const std::uint64_t oldest_generation =
      height == 0 ? head_.first_generation : recent_.all().front().generation;
  recent_.drop_above(height);
  head_.height = height;
  head_.end_generation = 1 + (recent_.all().empty() ? oldest_generation : recent_.all().back().generation);
  Pending<DroppedBlocks>& undoing = undoing_.emplace(Pending<DroppedBlocks>{});
  undoing.write =
      enqueue([this, &undoing, head = head_] { undoing.change = files_.roll_back(head, accounts_); });
}

void DurableLedger::forget_undone_fates() {
  const std::size_t left = undone_fates_.size() - std::min(undone_fates_.size(), kLookupsAtOnce);
  pool_.forget_fates_of_absent(std::span(undone_fates_).subspan(left));
  // What an older block replaces too has lost its record with the dropped ones.
  for (const Fingerprint id : std::span(undone_fates_).subspan(left)) {
    const auto position = pool_.find(id);
    const PoolEntry entry = position ? entry_at(pool_, *position) : PoolEntry{};
    if (entry.fate == Fate::kReplaced) record({id, entry.expiry, entry.fate});
  }
  undone_fates_.resize(left);
  if (left > 0) return wake_();
  undone_fates_.shrink_to_fit();
  if (height_ == 0) pool_.forget_fates_of_expired();
  save(*std::exchange(after_rollback_, std::nullopt));
}

std::optional<Rollback> DurableLedger::take_undone(bool fates_are_right) {
  if (!undoing_ && after_rollback_ && fates_are_right) forget_undone_fates();
  if (!undoing_ || writes_done() < undoing_->write) return std::nullopt;
  const Rollback& whole = undoing_->change.rollback;
  Rollback piece{.height = whole.height,
                 .accounts = take(whole.accounts, undoing_->accounts_taken, kPieceSize)};
  if (undoing_->accounts_taken == whole.accounts.size())
    piece.unconfirmed = take(whole.unconfirmed, undoing_->ids_taken, kPieceSize);
  const bool only_replaced_left =
      undoing_->ids_taken == whole.unconfirmed.size() && undoing_->accounts_taken == whole.accounts.size();
  if (only_replaced_left) piece.replaced = take(whole.replaced, undoing_->replaced_taken, kPieceSize);
  for (const AccountUpdate& update : piece.accounts) accounts_.set(update.key, update.account);
  for (const TxId& id : piece.unconfirmed) strays_.erase(id.fingerprint());

  wake_();
  piece.partial = !only_replaced_left || undoing_->replaced_taken < whole.replaced.size();
  if (!piece.partial) {
    undone_fates_ = std::move(undoing_->change.settled);
    // What is left of the dropped blocks' ids had only been listed again.
    for (const Fingerprint id : strays_.forget_above(whole.height)) {
      const auto first = undoing_->change.repeats.find(id);
      if (first != undoing_->change.repeats.end()) strays_.add(id, first->second);
    }
    generations_.resize(head_.end_generation - head_.first_generation);
    height_ = generations_.back().last_height = whole.height;
    incomplete_.forget_above(height_);
    undoing_.reset();
  }
  return piece;
}

}  // namespace larkspur::store
