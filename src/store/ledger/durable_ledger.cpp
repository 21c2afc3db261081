#include "store/ledger/durable_ledger.hpp"

#include "program/in_parallel.hpp"
#include "store/ledger/block_rows.hpp"
#include "tx/check_group.hpp"
#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kSpendsRestoredAtOnce = std::size_t{1} << 19;
constexpr std::size_t kSpendsWorthAThread = 4096;

std::uint64_t drawn_version() { return FreshHasher().salt | 1U; }

void prefetch_after(const TxId& id, const std::vector<TxId>& ids, const DurablePool& pool) {
  const TxId& next = some_way_after(id, ids);
  pool.prefetch(some_way_after(next, ids));
  pool.prefetch_entry(next);
}

// Gives `visit` the entries from `from` on that no block has confirmed, up to `most` of them. Returns where
// to go on.
Position visit_unconfirmed(const DurablePool& pool, Position from, std::size_t most, const auto& visit) {
  for (from = pool.skip_confirmed(std::max(from, pool.begin())); from < pool.end() && most > 0;
       from = pool.skip_confirmed(from + 1), --most) {
    if (entry_at(pool, from).fate == Fate::kConfirmed) continue;
    if (const auto raw = pool.body(from)) visit(from, raw->header());
  }
  return from;
}

// Leaves a verdict in each. If there are many, every core helps.
void check_signatures(const Chain& chain, std::span<const RawTx> transactions) {
  constexpr std::size_t kShare = 1024;
  const auto work = [&](std::size_t first, std::size_t end) {
    CheckGroup checks(chain);
    bool any_invalid = false;
    for (const RawTx& raw : transactions.subspan(first, end - first)) checks.add(raw, any_invalid);
    checks.finish();
  };
  in_parallel(transactions.size(), kShare, work, /*is_long=*/true);
}

std::vector<AccountUpdate> differences(const AccountTable& before, const AccountTable& after) {
  std::vector<AccountUpdate> changes;
  after.for_each([&](const Sender& key, const HeldAccount& held) {
    if (before.get(key) != held) changes.push_back({key, held.account});
  });
  before.for_each([&](const Sender& key, const HeldAccount&) {
    if (after.find(key) == nullptr) changes.push_back({key});
  });
  return changes;
}

}  // namespace

class DurableLedger::Sink final : public SnapshotSink {
 public:
  Sink(DurableLedger& ledger, Step head) : snapshot(ledger.tables_, std::move(head)), ledger_(ledger) {}

  StepOutcome add_block(StepBlock block) override {
    return attempt([&] { return snapshot.add_block(block); });
  }
  StepOutcome add_accounts(std::span<const AccountUpdate> accounts) override {
    return attempt([&] { return snapshot.add_accounts(accounts); });
  }
  StepOutcome put_aside(ByteView note) override {
    return attempt([&] { return snapshot.put_aside(note); });
  }
  tl::expected<Bytes, StepRefusal> take_back(std::uint32_t number) override {
    return attempt([&] { return snapshot.take_back(number); });
  }

  LedgerTables::Snapshot snapshot;

 private:
  template <typename Write>
  std::invoke_result_t<Write> attempt(const Write& write) const {
    try {
      return write();
    } catch (const DiskError&) {
      ledger_.fail();
      return tl::unexpected(StepRefusal{StepRefusal::Kind::kDiskFailed});
    }
  }

  DurableLedger& ledger_;
};

// A step on its way. The writer has it from `commit` until `awaited`.
struct DurableLedger::Taking {
  Step step;
  Done done;
  std::unique_ptr<Sink> sink{};
  std::vector<std::vector<bool>> keeps_body{};  // by block
  std::vector<RawTx> lacking{};                 // in the pool, which will want their signatures checked
  // The pool's senders so far, for a snapshot whose changes can't be listed by comparing two tables in
  // memory.
  Position listed_through = 0;
  std::vector<Sender> senders{};
  std::optional<std::uint64_t> awaited{};
  StepOutcome outcome{};
  std::shared_ptr<const LedgerState> after{};
  std::optional<AccountTable> all{};
  bool has_differences = false;
  bool is_shown = false;
  bool awaits_review = false;  // of its rollback
  bool is_played = false;
  std::vector<Fingerprint> undone{};  // fates that the pool's absent entries may still have
};

DurableLedger::DurableLedger(LedgerTables& tables, DurablePool& pool, Alarm& alarm,
                             std::function<void()> wake, LedgerOptions options)
    : chain_(pool.chain()),
      pool_(pool),
      alarm_(alarm),
      wake_(std::move(wake)),
      options_(std::move(options)),
      damage_(wake_),
      tables_(tables),
      accounts_(tables_.state(), options_.most_accounts, options_.most_held, [this] { fail(); }),
      version_(drawn_version()),
      writer_(alarm, {std::bind_front(&DurableLedger::perform, this), [](auto) { return Duration(); }}) {
  show(tables_.state());
  head_ = state_->chain_head();
  piece_height_ = height();
  heard_through_ = state_->head.heard_through;
}

DurableLedger::~DurableLedger() {
  pool_.on_settled({});
  pool_.follow_branch({}, {});
}

void DurableLedger::restore_pool() {
  pool_.follow_branch(
      [this](const DurablePool::Branch& filed) {
        const KeptBlock* block = state_->at(filed.height);
        return block != nullptr && block->mark == filed.mark && block->serial == filed.serial;
      },
      std::bind_front(&DurableLedger::shown_branch, this));
  // The cores share the reading, which leaves few ids, while nothing changes the pool.
  for (std::span blocks = state_->with_contents(); !blocks.empty();) {
    std::size_t count = 0;
    std::size_t spends = 0;
    while (count < blocks.size() && spends < kSpendsRestoredAtOnce) spends += blocks[count++].spends;
    std::vector<BlockIds> ids(count);
    in_parallel(count, 1 + (count * kSpendsWorthAThread / (spends + 1)),
                [&](std::size_t each, std::size_t end) {
                  for (; each < end; ++each) ids[each] = ids_to_restore(blocks[each]);
                });
    for (std::size_t each = 0; each < count; ++each) restore(blocks[each], ids[each]);
    blocks = blocks.subspan(count);
  }
  pool_.on_settled(std::bind_front(&DurableLedger::note_fate, this));
  restore_bodies();
  restore_replaced();
}

// While a step's ids come in, the pool's confirmations up to the last block still hold. In a fork they may
// not.
DurablePool::Branch DurableLedger::shown_branch() const {
  const KeptBlock* block = state_->at(height());
  const bool is_forking = playback_ && playback_->keep() < playback_->before().height();
  return block == nullptr || is_forking ? DurablePool::Branch{}
                                        : DurablePool::Branch{block->height, block->mark, block->serial};
}

BlockIds DurableLedger::ids_to_restore(const KeptBlock& block) const {
  const auto is_gone = [&](Minute expiry) {
    return expiry != FateRecord::kUnknownExpiry && expiry <= pool_.gone_through();
  };
  // An imported block's row may have no expiries.
  if (!state_->head.needs_snapshot && block.height > state_->head.inherited_through &&
      is_gone(block.latest_expiry))
    return {};
  BlockIds all = read_ids(*state_->view, block);
  BlockIds left{.replaced = std::move(all.replaced)};
  for (const Confirmation& one : all.confirmed) {
    pool_.prefetch(some_way_after(some_way_after(one, all.confirmed), all.confirmed).id);
    if (!is_gone(one.expiry) && !pool_.is_cold_at(one.id.fingerprint(), block.height))
      left.confirmed.push_back(one);
  }
  return left;
}

void DurableLedger::restore(const KeptBlock& block, const BlockIds& ids) {
  for (const Confirmation& one : ids.confirmed) {
    pool_.prefetch(some_way_after(one, ids.confirmed).id);
    const Fingerprint id = one.id.fingerprint();
    if (pool_.restore_cold(id, block.height)) continue;
    if (!pool_.has_confirmed(id)) pool_.note_height(id, block.height);
    if (!pool_.restore({id, one.expiry, Fate::kConfirmed})) strays_.add(id, block.height);
  }
  for (const FateRecord& one : ids.replaced) {
    if (pool_.restore(one)) note_replaced(one, block.height);
  }
  limit_strays();
  while (sweep_strays()) continue;
}

void DurableLedger::restore_bodies() {
  const std::span blocks = state_->with_contents();
  auto first = blocks.end();
  for (std::size_t bodies = 0; first != blocks.begin() && bodies < kBodiesReadAtStart;) {
    if ((--first)->has_bodies) bodies += first->spends;
  }
  const ExpiryRange range{pool_.expired_through() + 1, ExpiryRange::from_peer(pool_.minute()).latest};
  std::size_t checks = 0;
  for (const KeptBlock& block : std::span(first, blocks.end())) {
    visit_bodies(*state_->view, chain_, block, [&](const RawTx& raw, BodyFlags flags) {
      const Header& header = raw.header();
      if (header.expiry < range.earliest || header.expiry > range.latest || !pool_.takes_confirmed() ||
          pool_.find(header.id.fingerprint()) || pool_.may_have_dropped(header))
        return;
      if (!flags.is_checked && !block.can_be_dropped && ++checks > kChecksAtStart) return;
      if (flags.is_checked ? !flags.is_genuine : !validate(chain_, raw, range)) return;
      if (!flags.failed) strays_.add(header.id.fingerprint(), block.height);
      pool_.append(Transaction::checked_earlier(raw), /*backlog=*/true);
      pool_.settle(pool_.end() - 1, flags.failed ? Fate::kReplaced : Fate::kConfirmed);
    });
  }
}

// It also brings the accounts of the pool's senders into memory, many at a time.
void DurableLedger::restore_replaced() {
  std::vector<Header> headers;
  pool_.restored_confirmations();
  if (height() > 0)
    visit_unconfirmed(pool_, 0, SIZE_MAX, [&](Position, const Header& header) { headers.push_back(header); });
  std::vector<Sender> senders(headers.size());
  std::ranges::transform(headers, senders.begin(), &Header::sender);
  accounts_.fetch_now(std::move(senders));
  for (const Header& header : headers) {
    const Fingerprint id = header.id.fingerprint();
    if (const auto spend = spend_of(header);
        spend && !spend->confirms(header.id) && pool_.restore({id, header.expiry, Fate::kReplaced}))
      note_replaced({id, header.expiry, Fate::kReplaced}, spend->height);
  }
}

LedgerVerdict DurableLedger::verdict(const Header& header, std::optional<LedgerVerdict> read) const {
  try {
    const LedgerState& state = committed();
    if (state.height() == 0 && (options_.is_needed || tables_.has_had_blocks())) return {};
    const auto by_rows = [&] {
      const PolicyData sender = committed_account(header.sender);
      // Between steps the pool has the confirmations of the branch that stands, which spares reading a spend.
      const bool asks_pool =
          !busy() && trusts_accounts() && !state.head.needs_snapshot && chain_.is_spent(header, sender);
      const LedgerVerdict pooled = asks_pool ? verdict(header.id) : LedgerVerdict{};
      return pooled.kind == LedgerVerdict::Kind::kConfirmed && pooled.height > state.head.inherited_through
                 ? pooled
                 : verdict_of(state, chain_, header, sender, trusts_accounts());
    };
    const LedgerVerdict found = read ? *read : by_rows();
    if (found.is_settled() ? !found.is_by_account
                           : found.kind == LedgerVerdict::Kind::kUnspent && trusts_accounts())
      return found;
    const LedgerVerdict pooled = verdict(header.id);
    if (found.is_settled()) return pooled.kind == found.kind ? pooled : found;
    return pooled.is_settled() ? pooled : found;
  } catch (const DiskError&) {
    fail();
    throw;
  }
}

LedgerVerdict DurableLedger::verdict(const TxId& id) const {
  using enum LedgerVerdict::Kind;
  if (const std::uint64_t height = height_of(id.fingerprint())) return {kConfirmed, height};
  const auto position = pool_.find(id);
  const Fate fate = position ? entry_at(pool_, *position).fate : Fate::kOpen;
  if (!is_settled(fate) || is_dropping(pool_.height_at(*position))) return {};
  return {fate == Fate::kConfirmed ? kConfirmed : kReplaced, pool_.height_at(*position)};
}

PolicyData DurableLedger::committed_account(const Sender& key) const {
  if (!busy() || taking_->is_shown) return account(key);
  if (taking_->sink) return committed().account(key);
  const std::span changes = playback_->accounts();
  const auto change = std::ranges::lower_bound(changes, key, {}, &AccountUpdate::key);
  return change != changes.end() && change->key == key ? change->account : account(key);
}

std::optional<SpendRow> DurableLedger::spend_of(const Header& header) const {
  if (trusts_accounts() && !chain_.is_spent(header, account(header.sender))) return std::nullopt;
  try {
    return state_->spend_of(header);
  } catch (const DiskError&) {
    fail();
    throw;
  }
}

bool DurableLedger::spent_unlisted(const Header& header) const {
  if (!may_have_skipped(header.expiry) && !busy()) return false;
  if (const auto spend = spend_of(header)) return spend->confirms(header.id);
  return may_have_skipped(header.expiry) &&
         (!chain_.accounts_show_spends() || chain_.is_spent(header, account(header.sender)));
}

bool DurableLedger::lists_several_blocks(std::uint64_t height) const {
  const KeptBlock* block = committed().at(height);
  return block != nullptr && block->lists_several;
}

std::uint64_t DurableLedger::mark_at(std::uint64_t height) const {
  const KeptBlock* block = committed().at(height);
  return block != nullptr ? block->mark : 0;
}

std::optional<std::uint64_t> DurableLedger::oldest_kept() const {
  const LedgerState& state = committed();
  if (state.blocks.empty()) return std::nullopt;
  return state.with_contents().empty() ? state.height() + 1 : state.with_contents().front().height;
}

bool DurableLedger::has_fork() const {
  return taking_ && !taking_->is_shown && taking_->step.keep.height < height();
}

void DurableLedger::heard(BlockMark block) {
  if (mark_at(block.height) == block.mark) heard_through_ = std::max(heard_through_, block.height);
}

ChainState DurableLedger::chain_state() const {
  ChainState state = state_->chain_state();
  state.version = version_;
  return state;
}

StepOutcome DurableLedger::check(const Step& step, bool is_snapshot) const {
  if (alarm_.raised() || damage_.raised()) return tl::unexpected(StepRefusal{StepRefusal::Kind::kDiskFailed});
  if (step.version != version_) return tl::unexpected(StepRefusal{StepRefusal::Kind::kStaleVersion});
  return LedgerTables::check_parent(*state_, step, is_snapshot);
}

void DurableLedger::take(Step step, Done done) {
  begin(std::make_unique<Taking>(Taking{std::move(step), std::move(done)}));
}

tl::expected<std::unique_ptr<SnapshotSink>, StepRefusal> DurableLedger::begin_snapshot(Step head) {
  if (auto outcome = check(head, /*is_snapshot=*/true); !outcome) return tl::unexpected(outcome.error());
  return std::make_unique<Sink>(*this, std::move(head));
}

void DurableLedger::take(std::unique_ptr<SnapshotSink> snapshot, Done done) {
  std::unique_ptr<Sink> sink(&dynamic_cast<Sink&>(*snapshot.release()));
  Step head = sink->snapshot.head();
  begin(std::make_unique<Taking>(Taking{std::move(head), std::move(done), std::move(sink)}));
}

void DurableLedger::begin(std::unique_ptr<Taking> taking) {
  taking_ = std::move(taking);
  if (auto outcome = check(taking_->step, taking_->sink != nullptr); !outcome)
    return finish(std::move(outcome));
  wake_();
}

bool DurableLedger::choose_bodies(Taking& taking) const {
  const std::vector<StepBlock>& blocks = taking.step.blocks;
  const Position synced = pool_.synced();
  for (std::size_t looked_up = 0; looked_up < kLookupsAtOnce; ++looked_up) {
    const std::size_t begun = taking.keeps_body.size();
    const StepBlock* block = begun > 0 ? &blocks[begun - 1] : nullptr;
    const std::size_t index = begun > 0 ? taking.keeps_body.back().size() : 0;
    if (block == nullptr || index == block->transactions.size() + block->failed.size()) {
      if (begun == blocks.size()) return true;
      taking.keeps_body.emplace_back();
    } else {
      const bool has_failed = index >= block->transactions.size();
      const std::vector<RawTx>& list = has_failed ? block->failed : block->transactions;
      const RawTx& raw = list[has_failed ? index - block->transactions.size() : index];
      const RawTx& next = some_way_after(raw, list);
      const RawTx& later = some_way_after(next, list);
      prefetch_one(some_way_after(later, list).header());
      pool_.prefetch(later.id());
      pool_.prefetch_entry(next.id());
      const auto position = pool_.find(raw.id().fingerprint());
      taking.keeps_body.back().push_back(position.value_or(synced) >= synced);
      if (!position && raw.header().expiry > pool_.expired_through()) taking.lacking.push_back(raw);
    }
  }
  return false;
}

bool DurableLedger::list_senders(Taking& taking) const {
  taking.listed_through =
      visit_unconfirmed(pool_, taking.listed_through, Playback::kPieceSize,
                        [&](Position, const Header& header) { taking.senders.push_back(header.sender); });
  return taking.listed_through >= pool_.end();
}

// On the writer's thread.
void DurableLedger::commit(Taking& taking, const LedgerHorizon& horizon) {
  const auto check = [&] { check_signatures(chain_, std::exchange(taking.lacking, {})); };
  // The write takes only one core, so many checks are worth a second sync.
  const bool checks_meanwhile = taking.lacking.size() >= kSpendsWorthAThread;
  std::future<void> checking = checks_meanwhile ? std::async(check) : (check(), std::future<void>());
  taking.outcome = taking.sink ? tables_.take(taking.sink->snapshot, horizon)
                               : tables_.take(taking.step, taking.keeps_body, horizon);
  if (checks_meanwhile) checking.get();
  if (checks_meanwhile && taking.outcome) tables_.note_checks(taking.step, taking.keeps_body);
  taking.after = tables_.state();
  if (!taking.outcome || !taking.sink) return;
  taking.all = accounts_.read_beside(*taking.after);
  taking.has_differences = taking.all && accounts_.all() != nullptr &&
                           std::max(taking.all->size(), accounts_.size()) <= options_.most_accounts;
  if (taking.has_differences) taking.step.accounts = differences(*accounts_.all(), *taking.all);
}

DurableLedger::News DurableLedger::poll(bool fates_are_right) {
  damage_.throw_if_raised();
  if (sweep_strays()) wake_();
  if (!taking_ && has_more_to_sweep_.exchange(false)) sweep_soon();
  if (!taking_) return {};
  Taking& taking = *taking_;
  if (!taking.awaited && !choose_bodies(taking)) return wake_(), News{};
  if (!taking.awaited) {
    if (!options_.may_commit()) return {};
    const LedgerHorizon horizon{heard_through_, pool_.synced_final_minute(), pool_.minute(),
                                replaced_through_};
    taking.awaited = enqueue([this, &taking, horizon] { commit(taking, horizon); });
  }
  if (done_ < *taking.awaited) return {};
  if (!taking.outcome || taking.is_played) {
    if (!taking.outcome) show(taking);  // it may have forgotten old blocks, to make room
    return finish(taking.outcome), News{};
  }
  if (!playback_) begin_playback(taking);
  if (!playback_) return {};
  if (playback_->must_read()) {
    taking.awaited = enqueue([this] { playback_->read(); });
    return {};
  }
  if (playback_->is_rolling_back()) {
    Rollback piece = playback_->next_undone();
    for (const TxId& id : piece.unconfirmed) taking.undone.push_back(id.fingerprint());
    if (!piece.partial) end_rollback(piece);
    return wake_(), News{.undone = std::move(piece)};
  }
  taking.awaits_review &= !fates_are_right;
  if (taking.awaits_review) return {};
  if (!taking.undone.empty()) {
    const std::size_t left = taking.undone.size() - std::min(taking.undone.size(), kLookupsAtOnce);
    pool_.reopen_hidden(std::span(taking.undone).subspan(left));
    taking.undone.resize(left);
    return wake_(), News{};
  }
  if (playback_->is_at_accounts()) show(taking);
  Block piece = playback_->next_taken();
  // Freeing a large block takes as long as confirming it.
  if (auto played = playback_->take_played(); !played.empty())
    enqueue([played = std::move(played)]() mutable { played.clear(); });
  note_ids(piece);
  piece.complete = piece.partial || state_->head.gap == playback_->before().head.gap;
  if (!piece.partial) end_playback();
  return wake_(), News{.taken = std::move(piece)};
}

void DurableLedger::begin_playback(Taking& taking) {
  const Step& step = taking.step;
  const bool drops = step.keep.height < height();
  // A snapshot that brings skipped blocks may settle an entry whose sender's account stays as it was.
  const bool lists_all = !taking.has_differences || skipped_through_ != 0;
  if (taking.sink && lists_all && !list_changes(taking)) return;
  version_ = drawn_version();
  if (!taking.sink && !drops && step.blocks.empty() && step.accounts.empty()) {
    show(taking);
    head_ = state_->chain_head();
    taking.is_played = true;
    return wake_();
  }
  heard_through_ = std::min(heard_through_, step.keep.height);
  // A snapshot may take back spends that no block of its own had made. And a list of the pool's senders
  // holds only if their accounts show before the pool takes more.
  taking.awaits_review = drops || (taking.sink && (height() > 0 || !taking.has_differences));
  playback_.emplace(chain_, state_, taking.after, std::move(taking.step), taking.awaits_review);
  if (!taking.awaits_review) return;
  show(taking);
  piece_height_ = state_->height();  // a review may find a spend in these accounts from now on
  for (const Fingerprint id : strays_.forget_above(playback_->keep())) taking.undone.push_back(id);
}

// Only the pool's senders need to be told of. Their accounts are read in turns with the listing, since more
// keep coming.
bool DurableLedger::list_changes(Taking& taking) {
  if (!list_senders(taking)) return wake_(), false;
  constexpr std::size_t kFew = 16;
  const auto read = [&taking] {
    std::ranges::sort(taking.senders);
    taking.senders.erase(std::ranges::unique(taking.senders).begin(), taking.senders.end());
    for (const Sender& key : std::exchange(taking.senders, {}))
      taking.step.accounts.push_back(
          {key, taking.all ? taking.all->get(key).account : taking.after->account(key)});
  };
  if (taking.senders.size() <= kFew) return read(), true;
  taking.awaited = enqueue(read);
  return false;
}

void DurableLedger::show(Taking& taking) {
  if (std::exchange(taking.is_shown, true)) return;
  if (taking.sink && taking.outcome) accounts_.show_all(taking.after, std::move(taking.all));
  accounts_.show(taking.after, playback_ ? playback_->accounts() : std::span<const AccountUpdate>());
  show(taking.after);
}

void DurableLedger::show(std::shared_ptr<const LedgerState> state) {
  state_ = std::move(state);
  skipped_through_ = state_->skipped_through();
}

void DurableLedger::end_rollback(Rollback& last) {
  const auto first = replaced_.upper_bound(last.height);
  const std::vector<std::pair<std::uint64_t, Fingerprint>> suspects(first, replaced_.end());
  replaced_.erase(first, replaced_.end());
  for (const auto& [height, id] : suspects) {
    const auto position = pool_.find(id);
    const auto raw = position ? pool_.body(*position) : std::nullopt;
    const auto spend = raw ? spend_of(raw->header()) : std::nullopt;
    const bool is_confirmed = spend && spend->confirms(raw->id());
    // With no spend it may stay replaced by its account, and any of the new blocks may have done that.
    if (raw && !is_confirmed)
      note_replaced({id, raw->header().expiry, Fate::kReplaced}, spend ? spend->height : state_->height());
    if (spend && !is_confirmed) continue;
    last.replaced.push_back(id);
    taking_->undone.push_back(id);
  }
  const KeptBlock* kept = state_->at(last.height);
  head_.height = last.height;
  head_.hash = kept != nullptr ? kept->hash : BlockHash{};
  piece_height_ = state_->height();
}

void DurableLedger::note_ids(const Block& piece) {
  piece_height_ = taking_->is_shown ? state_->height() : piece.height;
  for (const TxId& id : piece.confirmed) {
    prefetch_after(id, piece.confirmed, pool_);
    pool_.has_confirmed(id.fingerprint()) ? pool_.note_height(id.fingerprint(), piece.height)
                                          : strays_.add(id.fingerprint(), piece.height);
  }
}

void DurableLedger::end_playback() {
  const bool skips =
      state_->head.gap != playback_->before().head.gap || playback_->before().head.needs_snapshot;
  if (skips || taking_->sink) ++snapshots_;
  playback_.reset();
  head_ = state_->chain_head();
  taking_->is_played = true;
  const std::uint64_t forgotten = oldest_kept().value_or(1) - 1;
  strays_.forget_through(forgotten);
  limit_strays();
  replaced_.erase(replaced_.begin(), replaced_.upper_bound(forgotten));
}

void DurableLedger::finish(StepOutcome outcome) {
  const Done done = std::move(taking_->done);
  taking_.reset();
  sweep_soon();
  done(std::move(outcome));
}

void DurableLedger::sweep_soon() {
  enqueue([this] { has_more_to_sweep_ = tables_.sweep(); });
}

void DurableLedger::note_fate(const FateRecord& settled) {
  if (settled.fate == Fate::kReplaced) note_replaced(settled, piece_height_);
  const std::uint64_t height = settled.fate == Fate::kConfirmed ? strays_.erase(settled.id) : 0;
  if (height != 0) pool_.note_height(settled.id, height);
}

void DurableLedger::note_replaced(const FateRecord& entry, std::uint64_t height) {
  replaced_.emplace(height, entry.id);
  replaced_through_ = std::max(replaced_through_, entry.expiry);
  pool_.note_replaced(entry.id, height);
}

void DurableLedger::limit_strays() {
  if (strays_.size() > options_.most_strays + (options_.most_strays / 8))
    strays_.forget_beyond(options_.most_strays);
}

bool DurableLedger::sweep_strays() {
  strays_.sweep();
  return strays_.sweeping();
}

std::uint64_t DurableLedger::enqueue(Job job) {
  writer_.add(std::move(job), /*urgent=*/true);
  return ++enqueued_;
}

void DurableLedger::perform(std::vector<Job> jobs) {
  try {
    for (const Job& job : jobs) {
      if (alarm_.raised() || damage_.raised()) return;
      job();
      ++done_;
      wake_();
    }
  } catch (const DiskError&) {
    fail();
  }
}

void DurableLedger::fail() const {
  try {
    throw;
  } catch (const DamagedTables& damage) {
    damage_.raise(damage.what());
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
}

}  // namespace larkspur::store
