#include "node/gateway/bulletin.hpp"

#include <boost/endian/conversion.hpp>

namespace larkspur {
namespace {

// New bodies are in memory, and old ones on disk.
constexpr Position kPublishedAtOnce = 8192;
constexpr Position kRereadAtOnce = 1024;

}  // namespace

Bulletin::Bulletin(const Pool& pool, const Chain& chain, std::uint64_t secret, std::size_t most_entries)
    : pool_(pool), chain_(chain), most_entries_(most_entries), first_((secret / 2) + most_entries) {}

std::uint32_t Bulletin::key_of(ByteView bytes) { return boost::endian::load_big_u32(bytes.data()); }

Bulletin::Batch Bulletin::read(Position begin, Position end) const {
  Batch batch{.begin = begin, .end = end};
  std::vector<std::optional<std::uint32_t>> payees(end - begin);
  batch.ids.reserve(end - begin);
  for (std::uint32_t offset = 0; offset < end - begin; ++offset) {
    const auto raw = pool_.body(begin + offset);
    if (!raw) continue;
    batch.ids.push_back({key_of(raw->id().bytes), offset});
    if (const auto payee = chain_.recipient(*raw)) payees[offset] = key_of(*payee);
  }
  std::ranges::sort(batch.ids, {}, &Row::key);
  batch.payees.reserve(batch.ids.size());
  for (const Row& row : batch.ids) {
    if (const auto key = payees[row.offset]) batch.payees.push_back({*key, row.offset});
  }
  std::ranges::stable_sort(batch.payees, {}, &Row::key);
  return batch;
}

void Bulletin::note_end() { due_end_ = std::exchange(noted_end_, pool_.end()); }

bool Bulletin::work(Time now) {
  if (published_end_ < due_end_) {
    batches_.push_back(read(published_end_, std::min(due_end_, published_end_ + kPublishedAtOnce)));
    batches_.back().published_at = now;
    published_end_ = batches_.back().end;
  }
  const Position wanted = std::max(pool_.begin(), published_end_ - std::min(published_end_, most_entries_));
  if (rereading_ && oldest_ > wanted) {
    batches_.push_front(read(oldest_ - std::min(oldest_ - wanted, kRereadAtOnce), oldest_));
    oldest_ = batches_.front().begin;
    --first_;
  }
  rereading_ &= oldest_ > wanted;
  for (; !batches_.empty() && batches_.front().end <= wanted; batches_.pop_front()) {
    oldest_ = batches_.front().end;
    ++first_;
  }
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
