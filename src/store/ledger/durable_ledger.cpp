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

DurableLedger::DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake)
    : pool_(pool),
      wake_(std::move(wake)),
      files_(folder, accounts_, std::bind_front(&DurableLedger::recover, this)),
      head_(files_.head()),
      height_(head_.height),
      writer_(files_, accounts_, alarm, wake_) {
  while (generations_.size() < head_.end_generation - head_.first_generation) add_generation(0);
  limit_strays();
  pool_.on_settled(std::bind_front(&DurableLedger::record, this));
}

DurableLedger::~DurableLedger() { pool_.on_settled({}); }

Account DurableLedger::account(const PublicKey& key) const {
  const auto found = accounts_.find(key);
  return found == accounts_.end() ? Account{} : found->second;
}

bool DurableLedger::confirmed(const TxId& id) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return !generation.strays.empty() && generation.strays.contains(id.fingerprint());
  });
}

std::size_t DurableLedger::strays() const {
  std::size_t count = 0;
  for (const Generation& generation : generations_) count += generation.strays.size();
  return count;
}

void DurableLedger::add_generation(Minute now) {
  if (!generations_.empty()) generations_.back().strays.rehash(0);
  limit_strays();
  generations_.push_back(
      {.opened_at = now, .strays = decltype(Generation::strays)(0, SaltedHasher{AccountHasher().seed})});
}

void DurableLedger::recover(std::size_t generation, Minute written_at, const FateRecord& settled) {
  while (generations_.size() <= generation) add_generation(written_at);
  Generation& last = generations_.back();
  ++last.fates;
  last.kept_through = std::max({last.kept_through, written_at + kKeptMinutes, settled.expiry});
  if (!pool_.restore(settled) && settled.fate == Fate::kConfirmed) last.strays.insert(settled.id);
}

// A confirmation is on disk already, with its block.
void DurableLedger::record(const FateRecord& settled) {
  if (settled.fate == Fate::kReplaced) return write({settled}, nullptr);
  for (Generation& generation : generations_) {
    if (!generation.strays.empty()) generation.strays.erase(settled.id);
  }
}

void DurableLedger::write(std::vector<FateRecord> fates, const Block* block) {
  const Minute now = pool_.minute();
  if (!fates.empty()) {
    if (generations_.empty() || now >= generations_.back().opened_at + kGenerationMinutes ||
        generations_.back().fates >= kGenerationSize) {
      add_generation(now);
      ++head_.end_generation;
    }
    Generation& last = generations_.back();
    last.fates += fates.size();
    last.kept_through = std::max(last.kept_through, now + kKeptMinutes);
    for (const FateRecord& one : fates) last.kept_through = std::max(last.kept_through, one.expiry);
  }
  writer_.enqueue({.head = head_, .now = now, .fates = std::move(fates), .block = block});
}

void DurableLedger::drop_old_generations() {
  while (!generations_.empty() && (generations_.front().kept_through < pool_.final_minute() ||
                                   generations_.size() >= kMostGenerations)) {
    generations_.pop_front();
    ++head_.first_generation;
  }
}

void DurableLedger::limit_strays() {
  for (Generation& generation : generations_) {
    if (strays() <= kMostStrays) return;
    generation.strays.clear();
    generation.strays.rehash(0);
  }
}

void DurableLedger::save(Block block) {
  Incoming& incoming = incoming_.emplace(Incoming{std::move(block)});
  std::vector<FateRecord> fates;
  fates.reserve(incoming.block.confirmed.size());
  for (const TxId& id : incoming.block.confirmed) {
    const auto position = pool_.find(id.fingerprint());
    fates.push_back({.id = id.fingerprint(),
                     .expiry = position ? entry_at(pool_, *position).expiry : FateRecord::kUnknownExpiry});
  }
  drop_old_generations();
  head_.height = incoming.block.height;
  write(std::move(fates), &incoming.block);
  incoming.write = writes_begun();
}

std::optional<Block> DurableLedger::take_piece() {
  if (!incoming_ || writes_done() < incoming_->write) return std::nullopt;
  const Block& block = incoming_->block;
  Block piece{.height = block.height, .confirmed = take(block.confirmed, incoming_->ids_taken, kPieceSize)};
  piece.accounts = take(block.accounts, incoming_->accounts_taken, kPieceSize - piece.confirmed.size());
  for (const TxId& id : piece.confirmed) {
    if (!pool_.has_confirmed(id.fingerprint())) generations_.back().strays.insert(id.fingerprint());
  }
  for (const AccountUpdate& update : piece.accounts) accounts_[update.key] = update.account;

  if (incoming_->ids_taken < block.confirmed.size() || incoming_->accounts_taken < block.accounts.size()) {
    wake_();
  } else {
    height_ = block.height;
    incoming_.reset();
  }
  return piece;
}

}  // namespace larkspur::store
