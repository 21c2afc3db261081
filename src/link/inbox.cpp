#include "link/inbox.hpp"

#include "larkspur/protocol/codec.hpp"
#include "link/entropy.hpp"

namespace larkspur {
Inbox::Shared::Shared(WorkerPool& given_workers, WouldCheck given_would_check, Prefetch given_prefetch)
    : workers(given_workers),
      would_check(std::move(given_would_check)),
      prefetch(std::move(given_prefetch)),
      first_copies(0, SaltedHasher{Random(fresh_seed()).bits()}) {}

Inbox::Inbox(Shared& shared, PeerId peer, Direction direction, std::function<void()> progress)
    : shared_(shared),
      peer_(peer),
      queue_(shared.workers,
             direction == Direction::kOutbound ? WorkerPool::Party::kOutbound : WorkerPool::Party::kInbound,
             direction == Direction::kOutbound ? kMostOutboundBytes : kMostInboundBytes,
             std::move(progress)) {}

void Inbox::push(Now now, wire::Message message) {
  Letter letter{std::move(message), FirstCopies(shared_)};
  const std::span<RawTx> transactions = transactions_in(letter.message);
  std::size_t bytes = transactions.empty() ? wire::encoded_size(letter.message) : 0;
  std::vector<Sender> accounts;
  shared_.prefetch(transactions);
  for (const RawTx& raw : transactions) {
    bytes += raw.size() + kMemoryPerTransaction;
    queue_.note_sender(raw, accounts);
  }
  queue_.push(std::move(letter), bytes, std::move(accounts),
              [this, now](Letter& waiting) { return choose(now, waiting); });
}

std::vector<RawTx> Inbox::choose(Now now, Letter& letter) {
  const bool stem = std::holds_alternative<wire::Stem>(letter.message);
  std::vector<RawTx> to_check;
  const std::span<RawTx> transactions = transactions_in(letter.message);
  for (RawTx& raw : transactions) {
    if (!shared_.would_check(now, peer_, raw, stem)) continue;
    to_check.reserve(transactions.size());
    letter.first_copies.ids.reserve(stem ? 0 : transactions.size());
    if (!stem) share_check(raw, letter);
    to_check.push_back(raw);
  }
  return to_check;
}

// On some chains a forgery can have a real transaction's id, so the bytes are compared.
void Inbox::share_check(RawTx& raw, Letter& letter) {
  const auto [first, is_new] = shared_.first_copies.try_emplace(raw.id(), &raw);
  if (is_new) return letter.first_copies.ids.push_back(raw.id());
  if (std::ranges::equal(first->second->bytes(), raw.bytes())) raw = *first->second;
}

std::optional<wire::Message> Inbox::pop() {
  auto letter = queue_.pop();
  if (!letter) return std::nullopt;
  return std::move(letter->message);
}

}  // namespace larkspur
