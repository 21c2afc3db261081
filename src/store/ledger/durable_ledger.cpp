#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {
namespace {

// Up to `most` of `all`, from `taken` on.
template <typename T>
std::vector<T> take(const std::vector<T>& all, std::size_t& taken, std::size_t most) {
  const auto part = std::span(all).subspan(taken, std::min(most, all.size() - taken));
  taken += part.size();
  return {part.begin(), part.end()};
}

}  // namespace

DurableLedger::DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake,
                             StrayLimit limit)
    : pool_(pool),
      wake_(std::move(wake)),
      stray_limit_(std::move(limit)),
      files_(folder, accounts_),
      head_(files_.head()),
      height_(head_.height),
      writer_(pool.chain(), files_, accounts_, alarm, wake_) {
  files_.recover_blocks(std::bind_front(&DurableLedger::recover, this));
  // Or once they had expired, the next start would take them for delivered.
  for (const auto& [generation, ids] : lost_) files_.note_lost(generation, ids);
  while (generations_.size() < head_.end_generation - head_.first_generation) add_generation(0);
  for (const MissedPayment& missed : missed_) {
    if (unreported_.erase(missed.id.fingerprint()) > 0) pool_.note_missed(missed);
  }
  std::erase_if(missed_, [&](const MissedPayment& missed) { return came_late(missed.id.fingerprint()); });
  limit_strays();
  // A crash may have come between a payment and its count.
  for (const auto& [snapshot, id] : std::exchange(to_count_, {})) {
    const auto position = spare_.at(snapshot).counted.contains(id) ? std::nullopt : pool_.find(id);
    if (const auto raw = position ? pool_.body(*position) : std::nullopt)
      count_if_of_new_account(raw->header(), snapshot);
  }
  save_counted();
  pool_.on_settled(std::bind_front(&DurableLedger::record, this));
  pool_.on_reminded([this](const TxId& id, std::uint64_t height) {
    if (!generations_.empty()) generations_.back().strays.insert(id.fingerprint(), height);
  });
}

DurableLedger::~DurableLedger() {
  pool_.on_settled({});
  pool_.on_reminded({});
}

PolicyData DurableLedger::account(const Sender& key) const {
  const PolicyData* found = accounts_.find(key);
  return found != nullptr ? *found : PolicyData{};
}

bool DurableLedger::confirmed(const TxId& id) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return generation.strays.find(id.fingerprint()) != nullptr;
  });
}

std::uint64_t DurableLedger::height_of(const TxId& id) const {
  for (const Generation& generation : generations_) {
    if (const std::uint64_t* height = generation.strays.find(id.fingerprint())) return *height;
  }
  return 0;
}

bool DurableLedger::may_be_unlisted(const Header& header) const {
  const auto is_confirmed = [&](Position rival) { return entry_at(pool_, rival).fate == Fate::kConfirmed; };
  for (auto each = incomplete_.rbegin(); each != incomplete_.rend(); ++each) {
    const Incomplete& snapshot = each->second;
    if (snapshot.replaced.contains(header.id.fingerprint())) return false;
    const auto found = snapshot.spenders.find(header.sender);
    const bool spends_it = found != snapshot.spenders.end() &&
                           !pool_.chain().is_spent(header, found->second.before) &&
                           pool_.chain().is_spent(header, found->second.after);
    if (spends_it || snapshot.unlisted.contains(header.id.fingerprint()))
      return std::ranges::none_of(pool_.conflicts(header), is_confirmed) &&
             !was_replaced_below(each->first, header.id.fingerprint());
  }
  return false;
}

bool DurableLedger::was_replaced_below(std::uint64_t height, Fingerprint id) const {
  return std::any_of(replaced_at_snapshot_.begin(), replaced_at_snapshot_.lower_bound(height),
                     [&](const auto& each) { return each.second.contains(id); });
}

bool DurableLedger::was_unlisted(Fingerprint id) const {
  return std::ranges::any_of(incomplete_,
                             [&](const auto& each) { return each.second.unlisted.contains(id); });
}

void DurableLedger::forget_incomplete(IncompleteSnapshots::iterator first,
                                      IncompleteSnapshots::iterator last) {
  for (; first != last; first = incomplete_.erase(first)) {
    const std::set<Fingerprint>& unlisted = first->second.unlisted;
    pool_.forget_fates_of_absent(std::vector(unlisted.begin(), unlisted.end()));
  }
}

void DurableLedger::note_unexplained(std::uint64_t height, std::span<const SkippedSpends> spenders,
                                     bool may_be_whole) {
  if (spenders.empty()) return;
  if (!may_be_whole) recent_.note_incomplete(height);
  auto& by_key = incomplete_[height].spenders;
  by_key.reserve(spenders.size());
  for (const SkippedSpends& spender : spenders) by_key.emplace(spender.key, spender);
}

std::optional<BlockHash> DurableLedger::tip() const {
  return recent_.all().empty() ? std::nullopt : recent_.all().back().header.hash;
}

std::optional<BlockHash> DurableLedger::hash_at(std::uint64_t height) const {
  const BlockHeader* header = recent_.at(height);
  return header != nullptr ? header->hash : std::nullopt;
}

const RecentBlocks::Entry* DurableLedger::last_taken_before(std::uint64_t minute) const {
  const auto& blocks = recent_.all();
  const auto later = std::ranges::find_if(blocks, [&](const auto& each) { return each.taken_at >= minute; });
  return later == blocks.begin() ? nullptr : &*std::prev(later);
}

std::uint64_t DurableLedger::mark_at(std::uint64_t height) const {
  const BlockHeader* header = recent_.at(height);
  return header != nullptr ? header->mark() : 0;
}

std::optional<std::uint64_t> DurableLedger::oldest_kept() const {
  if (generations_.empty()) return std::nullopt;
  return recent_.all().empty() ? height_ + 1 : recent_.all().front().header.previous_height + 1;
}

std::size_t DurableLedger::strays() const {
  std::size_t count = 0;
  for (const Generation& generation : generations_) count += generation.strays.size();
  return count;
}

void DurableLedger::add_generation(Minute now) {
  if (!generations_.empty()) generations_.back().strays.shrink_to_fit();
  limit_strays();
  generations_.push_back(
      {.opened_at = now, .strays = decltype(Generation::strays)(SaltedHasher{AccountHasher().seed})});
}

void DurableLedger::count_in_last_generation(const BlockRecord& record) {
  Generation& last = generations_.back();
  last.last_height = record.height;
  last.size += record.confirmed.size() + record.earlier.size() + record.later.size();
  last.opened_at = std::min(last.opened_at, record.written_at);
  last.written_at = std::max(last.written_at, record.written_at);
  for (const Confirmation& one : record.confirmed)
    last.kept_through = std::max(last.kept_through, one.expiry);
  for (const FateRecord& one : record.later) last.kept_through = std::max(last.kept_through, one.expiry);
  if (record.header)
    recent_.add({*record.header, head_.first_generation + generations_.size() - 1, record.written_at});
  if (recent_.all().empty() || !recent_.all().back().header.is_snapshot()) return;
  for (const FateRecord& one : record.later) {
    if (one.fate == Fate::kReplaced) replaced_at_snapshot_[record.height].insert(one.id);
  }
}

void DurableLedger::recover_count(const BlockRecord& record) {
  if (record.spare_ids) {
    SpareIds& spare = spare_[record.height] = {.ids = *record.spare_ids};
    for (const AccountUpdate& update : record.earlier) {
      if (update.account == PolicyData{}) spare.opened.insert(update.key);
    }
    for (const Confirmation& one : record.confirmed)
      to_count_.push_back({record.height, one.id.fingerprint()});
  }
  for (const CountedPayment& payment : record.counted) use_spare_id(payment, record.height);
}

// Whole blocks, since that is how they are read back.
void DurableLedger::crowd_out_below(std::uint64_t height) {
  while (missed_.size() > stray_limit_.most && missed_.front().height < height) {
    for (const std::uint64_t oldest = missed_.front().height;
         !missed_.empty() && missed_.front().height == oldest; missed_.pop_front()) {
      if (!came_late(missed_.front().id.fingerprint())) stray_limit_.crowded_out(missed_.front());
    }
  }
}

void DurableLedger::recover(std::uint64_t generation, const BlockRecord& record) {
  while (head_.first_generation + generations_.size() <= generation) add_generation(record.written_at);
  count_in_last_generation(record);
  note_unexplained(record.height, record.unexplained, record.spare_ids.has_value());
  recover_count(record);
  for (const Confirmation& one : record.confirmed) {
    const Fingerprint id = one.id.fingerprint();
    pool_.note_height(id, record.height);
    if (pool_.is_unreported(id, one.expiry)) pool_.note_missed({record.height, one.id});
    if (pool_.restore({id, one.expiry, Fate::kConfirmed})) continue;
    if (one.expiry != FateRecord::kUnknownExpiry) lost_[generation].push_back(id);
    generations_.back().strays.insert(id, record.height);
    if (record.history) continue;
    // The clock may have been behind when the block came, so peers are asked however old it seems.
    const Minute sought_until = pool_.minute() + kMinutesSought;
    missed_.push_back(
        {record.height, one.id, std::max(ExpiryRange::from_peer(record.written_at).latest, sought_until)});
    // However old it is, the record stays until the relay has had the time to report a gap.
    generations_.back().sought_until = sought_until;
  }
  crowd_out_below(record.height);
  for (const FateRecord& one : record.later) {
    const bool restored = pool_.restore(one);
    if (one.fate == Fate::kReplaced) pool_.note_replaced(one.id, record.height);
    if (one.fate == Fate::kReplaced && !incomplete_.empty())
      incomplete_.rbegin()->second.replaced.insert(one.id);
    if (one.fate == Fate::kConfirmed && pool_.is_unreported(one.id, one.expiry)) unreported_.insert(one.id);
    if (one.fate == Fate::kConfirmed && restored) came_late_.insert(one.id, true);
    if (one.fate == Fate::kConfirmed)
      restored ? void(erase_stray(one.id)) : lost_[generation].push_back(one.id);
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
  return generations_.size() > kMostGenerations &&
         height <= generations_[generations_.size() - kMostGenerations - 1].last_height;
}

void DurableLedger::read_missed(std::vector<std::uint64_t> heights) {
  const std::uint64_t generation = head_.first_generation + generation_of(heights.front());
  Pending<MissedOnDisk>& reading = reading_.emplace(Pending<MissedOnDisk>{{generation, std::move(heights)}});
  if (const auto lost = lost_.find(generation); lost != lost_.end()) reading.change.lost = lost->second;
  writer_.enqueue({.head = head_, .missed = &reading.change});
  reading.write = writes_begun();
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
  std::swap(came_late_before_, came_late_);
  came_late_ = Latecomers(SaltedHasher{AccountHasher().seed});
}

void DurableLedger::use_spare_id(const CountedPayment& payment, std::uint64_t recorded_at) {
  const auto found = spare_.find(payment.snapshot);
  if (found == spare_.end()) return;
  SpareIds& spare = found->second;
  spare.counted[payment.id] = recorded_at;
  if (spare.counted.size() > spare.ids) recent_.note_incomplete(payment.snapshot);
}

void DurableLedger::count_if_of_new_account(const Header& header, std::uint64_t snapshot) {
  if (account(header.sender) != PolicyData{} && !spare_.at(snapshot).opened.contains(header.sender)) return;
  use_spare_id(unsaved_counted_.emplace_back(snapshot, header.id.fingerprint()), head_.height);
}

void DurableLedger::save_counted() {
  if (!unsaved_counted_.empty() && !undoing_)
    write({.counted = std::exchange(unsaved_counted_, {})}, nullptr);
}

// The records above this height have gone with their blocks.
void DurableLedger::count_again_above(std::uint64_t height) {
  spare_.erase(spare_.upper_bound(height), spare_.end());
  for (auto& [snapshot, spare] : spare_) {
    for (const auto& [id, recorded_at] : spare.counted) {
      if (recorded_at > height) use_spare_id(unsaved_counted_.emplace_back(snapshot, id), height);
    }
  }
}

// The block at `height` lists this entry, which may clear up what a snapshot has left in doubt since.
void DurableLedger::look_into_listed(Position position, std::uint64_t height) {
  const bool is_counted = spare_.contains(height);
  const bool may_have_rival =
      incomplete_.lower_bound(height) != incomplete_.end() && pool_.contested(position);
  const auto raw = is_counted || may_have_rival ? pool_.body(position) : std::nullopt;
  if (!raw) return;
  if (is_counted) count_if_of_new_account(raw->header(), height);
  save_counted();
  if (!may_have_rival) return;
  for (const Position rival : pool_.conflicts(raw->header())) {
    const PoolEntry entry = entry_at(pool_, rival);
    std::size_t doubts = 0;
    for (auto& [snapshot_height, snapshot] : incomplete_) doubts += snapshot.unlisted.erase(entry.id);
    if (doubts > 0 && entry.fate == Fate::kReplaced) record({entry.id, entry.expiry, entry.fate});
  }
}

void DurableLedger::record(const FateRecord& settled) {
  if (settled.fate == Fate::kReplaced && last_skip() != 0 &&
      settled.expiry <= std::min(recent_.last_skip_at(), pool_.minute()))
    incomplete_[last_skip()].unlisted.insert(settled.id);
  if (settled.fate == Fate::kReplaced && !incomplete_.empty()) {
    const auto position = pool_.find(settled.id);
    const auto raw = position ? pool_.body(*position) : std::nullopt;
    Incomplete& newest = incomplete_.rbegin()->second;
    if (raw && may_be_unlisted(raw->header())) return void(newest.unlisted.insert(settled.id));
    newest.unlisted.erase(settled.id);
    newest.replaced.insert(settled.id);
  }
  const std::uint64_t height = settled.fate == Fate::kConfirmed ? erase_stray(settled.id) : 0;
  if (height != 0) pool_.note_height(settled.id, height);
  if (height != 0) look_into_listed(pool_.find(settled.id).value(), height);
  // A confirmation is on disk already, with its block. But if the payment came later, that record does not
  // show that the pool had it. Once it has expired, a restart would take it for missed.
  const bool latecomer = settled.fate == Fate::kConfirmed && pool_.find(settled.id) >= end_at_last_block_;
  if (latecomer) came_late_.insert(settled.id, true);
  // During a rollback, a dropped block may still be the cause. If not, a restart finds the fate again.
  if (settled.fate == Fate::kReplaced) pool_.note_replaced(settled.id, undoing_ ? 0 : head_.height);
  if ((latecomer || settled.fate == Fate::kReplaced) && !undoing_) write({.later = {settled}}, nullptr);
}

std::uint64_t DurableLedger::erase_stray(Fingerprint id) {
  std::uint64_t height = 0;
  for (Generation& generation : generations_) {
    const std::uint64_t* found = generation.strays.find(id);
    if (found == nullptr) continue;
    if (height == 0) height = *found;
    generation.strays.erase(id);
  }
  return height;
}

// Only a block opens a new generation, so all that belongs to one height is in one file.
void DurableLedger::write(BlockRecord record, const Block* block) {
  const Minute now = pool_.minute();
  if (generations_.empty() ||
      (block != nullptr && (now >= generations_.back().opened_at + kGenerationMinutes ||
                            generations_.back().size >= kGenerationSize))) {
    add_generation(now);
    ++head_.end_generation;
  }
  record.height = head_.height;
  record.written_at = now;
  count_in_last_generation(record);
  if (block != nullptr) generations_.back().size += block->accounts.size();
  const bool snapshot = record.header && record.header->is_snapshot();
  writer_.enqueue({.head = head_,
                   .record = std::move(record),
                   .block = block,
                   .count = snapshot ? &incoming_count_ : nullptr});
}

bool DurableLedger::is_old(std::size_t index, Minute minute) const {
  const Generation& generation = generations_[index];
  if (generation.kept_through >= minute) return false;
  // If that is further ahead, the clock has been put back since the start.
  if (generation.sought_until + 1 >= minute && generation.sought_until <= pool_.minute() + kMinutesSought)
    return false;
  if (generation.written_at <= pool_.minute()) return generation.written_at + kKeptMinutes < minute;
  Minute age = 0;
  for (std::size_t later = index + 2; later < generations_.size(); ++later) {
    if (generations_[later].opened_at >= generations_[later - 1].opened_at + kGenerationMinutes)
      age += kGenerationMinutes;
  }
  return age > kKeptMinutes;
}

bool DurableLedger::can_drop_generation(std::size_t index) const {
  const auto& blocks = recent_.all();
  return blocks.size() >= kLeastDepth &&
         head_.first_generation + index < blocks[blocks.size() - kLeastDepth].generation &&
         is_old(index, pool_.synced_final_minute());
}

void DurableLedger::drop_old_generations() {
  // A fork inside a snapshot goes back to the block that it builds on, however old that is.
  const auto is_base_of_snapshot = [&] {
    const auto next =
        std::ranges::upper_bound(recent_.all(), head_.first_generation, {}, &RecentBlocks::Entry::generation);
    return next->header.height > next->header.previous_height + 1 && !can_drop_generation(1);
  };
  Spared spared;
  while (generations_.size() >= kMostGenerations || (can_drop_generation(0) && !is_base_of_snapshot())) {
    if (stray_limit_.lowest_unread() <= generations_.front().last_height) break;
    if (generations_.size() < kMostGenerationsForOwn && !own_strays(generations_.front(), spared).empty())
      break;
    forget_strays(generations_.front());
    generations_.pop_front();
    lost_.erase(head_.first_generation);
    recent_.forget_generation(head_.first_generation++);
  }
  forget_incomplete(incomplete_.begin(), incomplete_.lower_bound(oldest_kept().value_or(0)));
  spare_.erase(spare_.begin(), spare_.lower_bound(oldest_kept().value_or(0)));
  replaced_at_snapshot_.erase(replaced_at_snapshot_.begin(),
                              replaced_at_snapshot_.lower_bound(oldest_kept().value_or(0)));
  unrecorded_.erase(unrecorded_.begin(), unrecorded_.lower_bound(oldest_kept().value_or(0)));
  for (std::size_t index = 0; index < generations_.size() && is_old(index, pool_.final_minute()); ++index)
    forget_strays_of_others(generations_[index], spared);
}

// With their heights.
std::vector<std::pair<Fingerprint, std::uint64_t>> DurableLedger::own_strays(const Generation& generation,
                                                                             Spared& spared) const {
  std::vector<std::pair<Fingerprint, std::uint64_t>> own;
  if (generation.strays.empty()) return own;
  if (!spared) spared = stray_limit_.spared();
  for (const TxId& id : *spared) {
    if (const std::uint64_t* height = generation.strays.find(id.fingerprint()))
      own.emplace_back(id.fingerprint(), *height);
  }
  return own;
}

void DurableLedger::forget_strays(Generation& generation) {
  if (generation.strays.empty()) return;
  std::vector<Fingerprint> ids;
  ids.reserve(generation.strays.size());
  for (const auto& shard : generation.strays.shards()) {
    for (const auto& [id, height] : shard) ids.push_back(id);
  }
  pool_.keep_confirmations(ids);
  generation.strays.clear();
}

void DurableLedger::forget_strays_of_others(Generation& generation, Spared& spared) {
  const auto own = own_strays(generation, spared);
  if (own.size() == generation.strays.size()) return;
  forget_strays(generation);
  for (const auto& [id, height] : own) generation.strays.insert(id, height);
}

void DurableLedger::limit_strays() {
  Spared spared;
  for (Generation& generation : generations_) {
    if (strays() <= stray_limit_.most) return;
    forget_strays_of_others(generation, spared);
  }
}

void DurableLedger::save(Block block, bool snapshot) {
  block.history = height_ == 0 && block.height > 1 && pool_.minute() < new_until_;
  end_at_last_block_ = pool_.end();
  record_ = {.header = BlockHeader::of(block, height_, snapshot), .history = block.history};
  record_->confirmed.reserve(block.confirmed.size());
  ids_looked_up_ = 0;
  incoming_.emplace(Pending<Block>{std::move(block)});
  prepare_record();
}

void DurableLedger::prepare_record() {
  const Block& block = incoming_->change;
  for (const TxId& id : take(block.confirmed, ids_looked_up_, kLookupsAtOnce)) {
    // A snapshot may list an id again, and dropping the snapshot must leave that one confirmed.
    const auto position = pool_.find(id.fingerprint());
    const PoolEntry entry = position ? entry_at(pool_, *position) : PoolEntry{};
    if (position ? entry.fate == Fate::kConfirmed : confirmed(id)) continue;
    record_->confirmed.push_back({id, position ? entry.expiry : FateRecord::kUnknownExpiry});
  }
  if (ids_looked_up_ < block.confirmed.size()) return wake_();
  drop_old_generations();
  forget_latecomers();
  head_.height = block.height;
  write(*std::exchange(record_, std::nullopt), &block);
  incoming_->write = writes_begun();
}

std::optional<Block> DurableLedger::take_piece() {
  if (record_) prepare_record();
  if (!incoming_ || writes_done() < incoming_->write) return std::nullopt;
  const Block& block = incoming_->change;
  const SpendCount count = std::exchange(incoming_count_, {});
  note_unexplained(block.height, count.unexplained, count.spare_ids.has_value());
  if (count.spare_ids) spare_[block.height] = {.ids = *count.spare_ids};
  Block piece{.height = block.height,
              .confirmed = take(block.confirmed, incoming_->ids_taken, kPieceSize),
              .history = block.history};
  piece.accounts = take(block.accounts, incoming_->accounts_taken, kPieceSize - piece.confirmed.size());
  for (const TxId& id : piece.confirmed) {
    if (pool_.has_confirmed(id.fingerprint())) continue;
    generations_.back().strays.insert(id.fingerprint(), block.height);
    if (!pool_.find(id.fingerprint())) pool_.note_height(id.fingerprint(), block.height);
  }
  for (const AccountUpdate& update : piece.accounts) {
    if (spare_.contains(block.height) && account(update.key) == PolicyData{})
      spare_[block.height].opened.insert(update.key);
    set_account(update, accounts_);
  }

  piece.partial =
      incoming_->ids_taken < block.confirmed.size() || incoming_->accounts_taken < block.accounts.size();
  if (piece.partial) {
    wake_();
  } else {
    height_ = block.height;
    incoming_.reset();
  }
  return piece;
}

void DurableLedger::reorganise(std::uint64_t height, Block block, bool snapshot) {
  after_rollback_ = std::move(block);
  snapshot_after_rollback_ = snapshot;
  const std::uint64_t oldest_generation = recent_.all().front().generation;
  recent_.drop_above(height);
  count_again_above(height);
  replaced_at_snapshot_.erase(replaced_at_snapshot_.upper_bound(height), replaced_at_snapshot_.end());
  head_.height = height;
  head_.end_generation = 1 + (recent_.all().empty() ? oldest_generation : recent_.all().back().generation);
  Pending<DroppedBlocks>& undoing = undoing_.emplace(Pending<DroppedBlocks>{});
  writer_.enqueue({.head = head_, .dropped = &undoing.change});
  undoing.write = writes_begun();
}

// During a rollback, a dropped block may still be the cause.
void DurableLedger::note_unrecorded(Fingerprint id) {
  unrecorded_[after_rollback_ ? UINT64_MAX : head_.height].push_back(id);
}

void DurableLedger::forget_unrecorded_above(std::uint64_t height) {
  std::vector<Fingerprint> ids;
  for (auto each = unrecorded_.upper_bound(height); each != unrecorded_.end(); each = unrecorded_.erase(each))
    ids.insert(ids.end(), each->second.begin(), each->second.end());
  if (!ids.empty()) pool_.forget_fates_of_absent(ids);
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
  forget_unrecorded_above(height_);
  save(*std::exchange(after_rollback_, std::nullopt), snapshot_after_rollback_);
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
  for (const AccountUpdate& update : piece.accounts) set_account(update, accounts_);
  for (const TxId& id : piece.unconfirmed) erase_stray(id.fingerprint());

  wake_();
  piece.partial = !only_replaced_left || undoing_->replaced_taken < whole.replaced.size();
  if (!piece.partial) {
    undone_fates_ = std::move(undoing_->change.settled);
    generations_.resize(head_.end_generation - head_.first_generation);
    height_ = generations_.back().last_height = whole.height;
    forget_incomplete(incomplete_.upper_bound(height_), incomplete_.end());
    undoing_.reset();
    save_counted();
  }
  return piece;
}

}  // namespace larkspur::store
