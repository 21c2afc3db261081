#include "relay/stem/embargo.hpp"

namespace larkspur {

Embargo::Embargo(Context context)
    : context_(context),
      arrivals_(0, SaltedHasher{context.random.bits()}),
      copies_(0, arrivals_.hash_function()),
      bytes_by_sender_(0, arrivals_.hash_function()) {}

std::size_t Embargo::bytes_of(const Sender& sender) const {
  const auto found = bytes_by_sender_.find(sender);
  return found == bytes_by_sender_.end() ? 0 : found->second;
}

void Embargo::count_in(const Transaction& transaction) {
  if (copies_[transaction.id().fingerprint()]++ == 0)
    bytes_by_sender_[transaction.sender()] += transaction.size();
}

void Embargo::count_out(const Transaction& transaction) {
  if (--copies_[transaction.id().fingerprint()] > 0) return;
  copies_.erase(transaction.id().fingerprint());
  if ((bytes_by_sender_[transaction.sender()] -= transaction.size()) == 0)
    bytes_by_sender_.erase(transaction.sender());
}

bool Embargo::admits(PeerId from, const TxId& id) const {
  return bytes_ < (bytes_by_peer_[from] < tuning::kAssuredStemBytes ? tuning::kMostStemBytes
                                                                    : tuning::kSharedStemBytes) &&
         !arrivals_.contains({id.fingerprint(), context_.links[from].our_salt});
}

void Embargo::hold(Time now, PeerId from, const Transaction& transaction) {
  const std::uint64_t link = context_.links[from].our_salt;
  arrivals_.insert({transaction.id().fingerprint(), link});
  bytes_ += transaction.size();
  bytes_by_peer_[from] += transaction.size();
  const Settings& settings = context_.settings;
  count_in(transaction);
  const Duration wait =
      context_.random.draw(settings.listens ? settings.relay_embargo : settings.home_embargo);
  timers_.set(now + wait, {transaction, from, link});
}

std::optional<Transaction> Embargo::poll_expired(Time now) {
  auto held = timers_.poll(now);
  if (!held) return std::nullopt;
  arrivals_.erase({held->transaction.id().fingerprint(), held->link});
  count_out(held->transaction);
  bytes_ -= held->transaction.size();
  if (context_.links[held->from].our_salt == held->link)
    bytes_by_peer_[held->from] -= held->transaction.size();
  return std::move(held->transaction);
}

}  // namespace larkspur
