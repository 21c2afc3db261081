#include "store/events/shop_tables.hpp"

#include "store/ledger/block_rows.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kSalesOfSnapshotAtOnce = 16'384;
constexpr std::size_t kBytesOfSaleBesideBody = 512;
constexpr std::size_t kRoomForTidying = std::size_t{512} << 10;

std::uint64_t oldest_with_spends(const LedgerState& ledger) {
  const auto kept = ledger.with_contents();
  return kept.empty() ? ledger.height() + 1 : kept.front().height;
}

bool is_of_block(const SaleList& list, const KeptBlock* block) {
  return block != nullptr && static_cast<std::uint32_t>(block->mark) == list.mark;
}

}  // namespace

ShopTables::ShopTables(const Chain& chain, Folder& folder, LedgerTables& tables, Options options)
    : chain_(chain), folder_(folder), tables_(tables), options_(std::move(options)) {
  tables.set_rider(*this);
  if (log_.stream_count() == 0) view_.reset();  // a view keeps what is erased after it
}

void ShopTables::start(std::uint64_t pool_end) {
  now_ms_ = options_.wall_ms();
  for (StreamNumber stream = 0; stream < log_.stream_count(); ++stream) {
    if (log_.head(stream).kind == StreamHead::Kind::kEnded) unswept_.push_back(stream);
  }
  if (const auto copied = copy_.correction()) take_back_keys(*copied);
  // A pool that has been removed starts again from position 0.
  const bool has_lost_entries = notes().pool.looked_through > pool_end;
  if (has_lost_entries) log_.notes().pool.looked_through = pool_end;
  commit(has_lost_entries);
  copy_.after_commit();
  play_snapshot();
  news_.heads.clear();
  for (StreamNumber stream = 0; stream < log_.stream_count(); ++stream)
    news_.heads.emplace_back(stream, log_.head(stream));
  news_.new_keys.clear();
  news_.wants_turn = log_.stream_count() > 0;
  publish();
}

void ShopTables::take_back_keys(const KeyCopy::Followers& copied) {
  const bool had_none = log_.stream_count() == 0;
  std::map<KeyCopy::Follower, StreamNumber> streams;
  for (StreamNumber stream = 0; stream < log_.stream_count(); ++stream) {
    if (log_.head(stream).has_ended()) continue;
    const auto follower = KeyCopy::Follower::of(log_.head(stream));
    copied.contains(follower) ? void(streams[follower] = stream) : end_stream(stream);
  }
  std::map<StreamNumber, std::vector<Recipient>> removed;
  keys_.visit_all([&](StreamNumber stream, const Recipient& key) {
    const StreamHead& head = log_.head(stream);
    if (head.kind == StreamHead::Kind::kWatch && !copied.at({head.name, true}).contains(key))
      removed[stream].push_back(key);
  });
  for (const auto& [follower, keys] : copied) {
    const StreamNumber stream = streams.contains(follower) ? streams[follower] : begin_stream(follower);
    if (follower.is_watch) change_keys(stream, {keys.begin(), keys.end()}, removed[stream], /*fresh=*/false);
  }
  if (!had_none || copied.empty() || !tables_.has_had_blocks()) return;
  const std::uint64_t height = tables_.state()->height();
  add({.type = EventType::kGap, .stream = kEveryStream});
  log_.notes().reset_through = height != 0 ? height : UINT64_MAX;
}

std::uint64_t ShopTables::add(Event event) {
  return log_.add({{.run = log_.run()}, now_ms_, std::move(event), notes().reached});
}

SaleJudge ShopTables::judge_for(const LedgerState& ledger, BranchChange change) {
  sales_.set_lacks_ledger(ledger.height() == 0 && (options_.needs_ledger || tables_.has_had_blocks()));
  return {chain_, ledger, options_.needs_ledger && chain_.accounts_show_spends(), notes().steps, change};
}

void ShopTables::take(const Turn& turn) {
  now_ms_ = options_.wall_ms();
  ShopNotes& notes = log_.notes();
  const auto ledger = tables_.state();
  const SaleJudge judge = judge_for(*ledger);
  const PoolProgress before = std::exchange(notes.pool, turn.pool.value_or(notes.pool));
  const Minute lapsed = turn.lapsed_through.value_or(notes.lapsed_through);
  if (std::exchange(notes.lapsed_through, lapsed) != lapsed) sales_.follow_time();
  for (const auto& order : turn.orders) {
    const auto* word = std::get_if<PoolWord>(&order);
    word != nullptr ? sales_.meet(*word, judge) : std::get<Turn::Order>(order)(*this);
  }
  for (const auto& order : turn.orders) {
    const auto* word = std::get_if<PoolWord>(&order);
    if (word != nullptr && !sales_.hear(*word, judge)) news_.sales.push_back({word->id});
  }
  commit(/*writes_notes=*/before.logged_before != notes.pool.logged_before ||
         before.unscanned_through != notes.pool.unscanned_through);
  if (folder_.space().has_room_for(kRoomForTidying)) news_.wants_turn = tidy(turn.final_minute);
  commit();
  copy_.after_commit();
  publish();
}

void ShopTables::want_search(std::span<const Recipient> keys) {
  news_.new_keys.insert(news_.new_keys.end(), keys.begin(), keys.end());
  if (!keys.empty()) log_.notes().pool.unscanned_through = UINT32_MAX;
}

StreamNumber ShopTables::begin_stream(const KeyCopy::Follower& follower) {
  const LedgerState& ledger = *tables_.state();
  ShopNotes& notes = log_.notes();
  if (log_.stream_count() == 0) {
    notes.reached = ledger.height();
    notes.skipped_below = ledger.head.gap_height;
    if (options_.needs_ledger && ledger.height() > 0) notes.lapsed_through = ledger.blocks.back().minute();
  }
  using enum StreamHead::Kind;
  const StreamNumber stream = log_.add_stream(
      {.name = follower.name, .began_at = notes.reached, .kind = follower.is_watch ? kWatch : kOfKey});
  add({.type = EventType::kStart, .stream = stream});
  copy_.note(follower);
  if (follower.is_watch) return stream;
  keys_.set(stream, follower.name, /*follows=*/true);
  want_search({&follower.name, 1});
  return stream;
}

void ShopTables::change_keys(StreamNumber watch, std::vector<Recipient> added, std::vector<Recipient> removed,
                             bool fresh) {
  removed = keys_.change(watch, std::move(removed), /*follows=*/false);
  added = keys_.change(watch, std::move(added), /*follows=*/true);
  if (added.empty() && removed.empty()) return;
  want_search(added);
  StreamHead& head = log_.change(watch);
  const bool searches = !added.empty() && !fresh;
  copy_.note(KeyCopy::Follower::of(head), std::move(added), std::move(removed));
  if (searches) head.searching = notes().key_changes;
  if (head.bytes == 0 && head.dropped == 0) return;  // these reach the disk together with `start`
  head.key_change = {static_cast<std::uint32_t>(log_.run() + watch), head.key_change.number + 1,
                     log_.last_seq(watch)};
  keys_.put(watch, head.key_change);
}

void ShopTables::searched(StreamNumber watch, std::uint64_t searching, std::uint64_t blind_through) {
  if (log_.head(watch).searching != searching) return;
  StreamHead& head = log_.change(watch);
  head.searching = 0;
  head.keys_began_at = std::max(head.keys_began_at, blind_through);
  if (blind_through > head.began_at)
    add({.type = EventType::kLateKey, .stream = watch, .height = blind_through});
}

void ShopTables::end_stream(StreamNumber stream) {
  StreamHead& head = log_.change(stream);
  copy_.note_end(KeyCopy::Follower::of(head));
  if (head.kind == StreamHead::Kind::kOfKey) keys_.set(stream, head.name, /*follows=*/false);
  head.kind = StreamHead::Kind::kEnded;
  head.searching = 0;
  unswept_.push_back(stream);
}

std::size_t ShopTables::bytes_for(const Step& step) const {
  std::size_t bytes = 0;
  for (const StepBlock& block : log_.stream_count() > 0 ? step.blocks : std::span<const StepBlock>()) {
    for (const RawTx& raw : block.transactions) bytes += raw.size() + kBytesOfSaleBesideBody;
  }
  return bytes;
}

// Tells of its gap, if it has one.
BranchChange ShopTables::note_step(const LedgerState& before, const LedgerState& after, std::uint64_t keep) {
  ShopNotes& notes = log_.notes();
  ++notes.steps;
  notes.reached = std::max(notes.reached, after.height());
  notes.skipped_below = std::min(notes.skipped_below, keep);
  if (after.is_reset()) notes.lapsed_through = 0;  // until the start's first turn brings the node's own time
  if (after.height() > 0) notes.lapsed_through = after.blocks.back().minute();
  if (after.head.gap != 0 && after.head.gap != before.head.gap) {
    const std::uint64_t height = after.head.gap_height;
    add({.type = EventType::kGap, .stream = kEveryStream, .height = height});
    height == 0 ? notes.reset_through = UINT64_MAX : notes.skipped_below = height;
  }
  if (after.height() > 0 && notes.reset_through == UINT64_MAX) notes.reset_through = after.height();
  news_.is_of_step = true;
  news_.drops_blocks = keep < before.height();

  BranchChange change{keep, oldest_with_spends(before), keep};
  const auto brought = after.above(keep);
  const std::uint64_t unseen_through =
      brought.empty() ? 0 : std::min(change.oldest_kept, brought.front().height) - 1;
  if (unseen_through <= std::max(keep, after.head.inherited_through)) return change;
  notes.unvouched = {std::min(notes.unvouched.above, keep), std::max(notes.unvouched.through, unseen_through),
                     notes.steps};
  const KeptBlock* first = before.at(brought.front().height);
  if (first != nullptr && first->hash == brought.front().hash) change.ancestors = unseen_through;
  return change;
}

void ShopTables::ride(const LedgerState& before, const LedgerState& after, const Step& step, bool is_snapshot,
                      Batch& batch) {
  if (log_.stream_count() == 0) return;
  now_ms_ = options_.wall_ms();
  std::swap(batch_, batch);
  const BranchChange change = note_step(before, after, step.keep.height);
  if (is_snapshot) {
    log_.notes().unplayed = change;
  } else {
    SaleJudge judge = judge_for(after, change);
    judge.add(step);
    if (news_.drops_blocks) review_dropped(judge);
    for (const StepBlock& block : step.blocks)
      sales_.bring(block.height, block.transactions, block.failed, judge);
    const bool is_all_in_doubt =
        after.head.gap != before.head.gap || before.height() == 0 || after.height() == 0;
    for (const Fingerprint id : table_.select([&](const Sale& sale) {
           const bool may_be_unspent = news_.drops_blocks && sale.verdict.kind == SaleVerdict::Kind::kUnknown;
           return !sale.is_confirmed() && (is_all_in_doubt || may_be_unspent || judge.concerns(sale));
         }))
      sales_.review(id, judge);
    sales_.follow_time();
  }
  seal(after, /*writes_notes=*/true);
  std::swap(batch_, batch);
}

void ShopTables::arrived() {
  if (log_.stream_count() == 0) return;
  view_ = tables_.view();
  play_snapshot();
  publish();
}

void ShopTables::review_dropped(const SaleJudge& judge) {
  const auto review = [&](std::span<const Fingerprint> ids) {
    for (const Fingerprint id : ids) sales_.review(id, judge), commit_if_large();
  };
  review(table_.select([&](const Sale& sale) { return judge.is_dropped(sale.verdict); }));
  table_.visit_lists(judge.change().ancestors + 1, [&](ListKey key, const SaleList& list) {
    if (!is_of_block(list, judge.ledger().at(key.height.value()))) review(list.ids);
    return true;
  });
}

// Each verdict that it finds is the last, so it can begin again after a crash.
void ShopTables::play_snapshot() {
  if (!notes().unplayed) return;
  const auto ledger = tables_.state();
  const SaleJudge judge = judge_for(*ledger, *notes().unplayed);
  for (const KeptBlock& block : ledger->above(judge.change().keep)) {
    const BlockBodies bodies = read_bodies(*ledger->view, chain_, block);
    sales_.bring(block.height, bodies.transactions, bodies.failed, judge);
    commit_if_large();
  }
  commit();
  if (judge.change().keep != UINT64_MAX) review_dropped(judge);
  const auto is_in_doubt = [&](const Sale& sale) {
    return sale.list.serial.value() == 0 &&
           (!ledger->is_reset() || sale.verdict.kind >= SaleVerdict::Kind::kReplaced);
  };
  for (const Fingerprint id : table_.select(is_in_doubt)) sales_.review(id, judge), commit_if_large();
  log_.notes().unplayed.reset();
  commit(/*writes_notes=*/true);
}

bool ShopTables::tidy(Minute final_minute) {
  for (; !unswept_.empty(); unswept_.pop_front()) {
    if (log_.trim(*view_, unswept_.front(), 0) || keys_.sweep(*view_, unswept_.front())) return true;
    log_.change(unswept_.front()).kind = StreamHead::Kind::kSwept;
  }
  if (log_.trim(*view_, options_.kept_bytes + (kBytesPerSettledSale * notes().settled_sales))) return true;
  if (tidied_through_ == final_minute) return false;
  const std::size_t most = options_.kept_bytes / kBytesPerSettledSale / 4;
  if (table_.forget(final_minute, oldest_with_spends(*tables_.state()), most) || table_.rest(final_minute))
    return true;
  tidied_through_ = final_minute;
  return false;
}

void ShopTables::seal(const LedgerState& ledger, bool writes_notes) {
  // No pool has a payment that is dated further ahead.
  const Minute latest = ExpiryRange::from_peer(static_cast<Minute>(now_ms_ / 60'000)).latest;
  table_.seal(ledger, latest, [&](const SaleTable::Held& sale) {
    ShopNews::OfSale told{sale.id};
    for (const Telling& telling : sale.tellings) {
      told.pledged |= telling.pledged;
      if (telling.is_open()) told.last_events.emplace_back(telling.stream, telling.last);
    }
    told.is_open = !told.last_events.empty();
    // A snapshot may bring more than memory could hold.
    if (told.is_open || sale.is_tracked) news_.sales.push_back(std::move(told));
  });
  std::ranges::move(log_.seal(writes_notes), std::back_inserter(news_.heads));
}

void ShopTables::commit(bool writes_notes) {
  seal(*tables_.state(), writes_notes);
  if (batch_.empty()) return;
  copy_.before_commit();
  tables_.commit_rows(std::exchange(batch_, {}));
  view_ = tables_.view();
}

void ShopTables::commit_if_large() {
  if (notes().unplayed && table_.unsealed() >= kSalesOfSnapshotAtOnce) commit();
}

void ShopTables::publish() {
  news_.view = view_;
  news_.notes = notes();
  options_.publish(std::exchange(news_, {}));
}

}  // namespace larkspur::store
