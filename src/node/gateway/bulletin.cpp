#include "node/gateway/bulletin.hpp"

#include <boost/endian/conversion.hpp>

namespace larkspur {
namespace {

// New bodies are in memory, and old ones on disk.
constexpr Position kPublishedAtOnce = 8192;
constexpr Position kRereadAtOnce = 1024;

}  // namespace

Bulletin::Bulletin(const Pool& pool, const Ledger& ledger, const Chain& chain, std::uint64_t secret,
                   std::size_t most_entries)
    : pool_(pool),
      ledger_(ledger),
      chain_(chain),
      most_entries_(most_entries),
      first_((secret / 2) + most_entries) {}

std::uint32_t Bulletin::key_of(ByteView bytes) { return boost::endian::load_big_u32(bytes.data()); }

Bulletin::Batch Bulletin::read(Position begin, Position end, std::vector<Position> positions) const {
  Batch batch{.begin = begin, .end = end};
  for (Position position = begin; position < end; ++position) {
    positions.push_back(position);
    const bool is_confirmed = entry_at(pool_, position).fate == Fate::kConfirmed;
    batch.confirmed_by.push_back(is_confirmed ? std::max(ledger_.height(), settled_height_) : UINT64_MAX);
  }
  struct Read {
    Row row;
    TxId id;
    std::optional<std::uint32_t> payee;
  };
  std::vector<Read> rows;
  rows.reserve(positions.size());
  for (const Position position : positions) {
    const auto raw = pool_.body(position);
    if (!raw) continue;
    const auto payee = chain_.recipient(*raw);
    rows.push_back({{key_of(raw->id().bytes), static_cast<std::int32_t>(position - begin)},
                    raw->id(),
                    payee ? std::optional(key_of(*payee)) : std::nullopt});
  }
  std::ranges::sort(rows, {}, [](const Read& each) { return each.row.key; });
  batch.ids.reserve(rows.size());
  batch.whole_ids.reserve(rows.size());
  batch.payees.reserve(rows.size());
  for (const auto& [row, id, payee] : rows) {
    batch.ids.push_back(row);
    batch.whole_ids.push_back(id);
    if (payee) batch.payees.push_back({*payee, row.offset});
  }
  std::ranges::stable_sort(batch.payees, {}, &Row::key);
  return batch;
}

bool Bulletin::leaves_out(Position position, Fate fate) const {
  if (fate != Fate::kDeferred) return false;
  const auto raw = pool_.body(position);
  return !raw || !chain_.is_spent(raw->header(), ledger_.account(raw->header().sender));
}

std::size_t Bulletin::index_of(Position position) const {
  const auto batch = std::ranges::upper_bound(batches_, position, {}, &Batch::end);
  if (batch == batches_.end() || position < batch->begin) return batches_.size();
  return static_cast<std::size_t>(batch - batches_.begin());
}

void Bulletin::take(const Block& block) {
  settled_height_ = block.height;
  if (!block.partial) settled_hash_ = block.hash;
  for (const TxId& id : block.confirmed) {
    const Position position = pool_.find(id).value_or(published_end_);
    if (const std::size_t index = index_of(position); index < batches_.size())
      batches_[index].confirmed_by[position - batches_[index].begin] = block.height;
  }
}

bool Bulletin::is_final(Position position, BatchNumber listed_in) const {
  const bool is_there = listed_in >= begin() && listed_in < end() && position >= at(listed_in).begin;
  const std::size_t index = is_there ? listed_in - first_ : index_of(position);
  return index < batches_.size() &&
         batches_[index].confirmed_by[position - batches_[index].begin] <= final_height_;
}

std::vector<Position> Bulletin::take_returned() {
  std::vector<Position> returned;
  auto each = passed_over_.lower_bound(looked_through_);
  for (Position steps = 0; each != passed_over_.end() && steps < kRereadAtOnce; ++steps) {
    const PoolEntry entry = entry_at(pool_, *each);
    const bool waits = entry.present && leaves_out(*each, entry.fate);
    if (entry.present && !waits) returned.push_back(*each);
    each = waits ? std::next(each) : passed_over_.erase(each);
  }
  looked_through_ = each == passed_over_.end() ? 0 : *each;
  return returned;
}

void Bulletin::note_end() {
  // Meanwhile the pool may still show a branch that the ledger has dropped.
  if (const ChainHead head = ledger_.chain_head(); head.hash == settled_hash_)
    final_height_ = head.final_height;
  due_end_ = std::exchange(noted_end_, pool_.end());
  std::ranges::copy(std::exchange(noted_again_, take_returned()), std::back_inserter(due_again_));
}

void Bulletin::publish_gaps(Time now, bool is_ready) {
  unready_since_ = is_ready ? kNever : std::min(unready_since_, now);
  if (std::exchange(has_new_gap_, false) || unready_since_ <= now - publishing::kShortestLife) {
    ++gaps_;
    gap_at_ = now;
    unready_since_ = kNever;
  }
  has_recent_gap_ = gap_at_ > now - 2 * publishing::kShortestLife;
}

void Bulletin::start_again() {
  first_ = end() + most_entries_ + 1;
  batches_.clear();
  oldest_ = published_end_;
  rereading_ = true;
}

void Bulletin::forget_whole_ids(Time now) {
  for (whole_from_ = std::max(whole_from_, first_); whole_from_ < end(); ++whole_from_) {
    Batch& batch = batches_[whole_from_ - first_];
    if (batch.published_at > now - kWholeIdsFor && published_end_ - batch.begin <= kMostWholeIds) return;
    batch.whole_ids = std::vector<TxId>();
  }
}

bool Bulletin::work(Time now) {
  if (pool_.expired_through() < std::exchange(expired_through_, pool_.expired_through())) start_again();
  if (published_end_ < due_end_ || !due_again_.empty()) {
    batches_.push_back(read(published_end_, std::min(due_end_, published_end_ + kPublishedAtOnce),
                            std::exchange(due_again_, {})));
    batches_.back().published_at = now;
    published_end_ = batches_.back().end;
  }
  const Position wanted = std::max(pool_.begin(), published_end_ - std::min(published_end_, most_entries_));
  if (rereading_ && oldest_ > wanted) {
    batches_.push_front(read(oldest_ - std::min(oldest_ - wanted, kRereadAtOnce), oldest_));
    batches_.front().whole_ids = std::vector<TxId>();
    oldest_ = batches_.front().begin;
    --first_;
  }
  rereading_ &= oldest_ > wanted;
  for (; !batches_.empty() && batches_.front().end <= wanted; batches_.pop_front()) {
    oldest_ = batches_.front().end;
    ++first_;
  }
  forget_whole_ids(now);
  return rereading_ || published_end_ < due_end_;
}

unsigned Bulletin::prefix_bits(Time now) const {
  std::size_t recent = 0;
  for (auto batch = batches_.rbegin();
       batch != batches_.rend() && batch->published_at > now - publishing::kRecent; ++batch)
    recent += batch->ids.size();
  return publishing::prefix_bits_among(recent);
}

}  // namespace larkspur
