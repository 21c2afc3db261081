#include "relay/stem/own_news.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur {

// A search takes longer if it finds an own payment. So a peer must not get one made again and again, and time
// it. No message gets two for one id, and a stranger's gets none that the pool's growth does not hide.
void OwnNews::look_for_own(Time now, PeerId peer, const wire::Message& message, bool pool_grew) {
  const auto* offer = std::get_if<wire::Offer>(&message);
  const auto* bodies = std::get_if<wire::Bodies>(&message);
  if (offer == nullptr && bodies == nullptr) return;
  boost::container::small_vector<TxId, 16> brought;
  if (bodies != nullptr) {
    for (const RawTx& raw : bodies->transactions) brought.push_back(raw.id());
    // In the order of the ids, but nearly always without a call to compare their bytes.
    std::ranges::sort(brought, [](const TxId& one, const TxId& other) {
      const auto head = [](const TxId& id) { return __builtin_bswap64(id.fingerprint().low); };
      return head(one) != head(other) ? head(one) < head(other) : one < other;
    });
    brought.erase(std::ranges::unique(brought).begin(), brought.end());
  }
  if (pool_grew) {
    for (const TxId& id : brought) own_.appended(id);
  }
  if (!context_.links.is_source(peer)) return;
  const wire::Subscribe invited = fluff_.subscriptions().invited(now, peer);
  const auto shown = [&](ShortId id) {
    if (context_.settings.listens || (wire::slice_of(id) & (invited.push | invited.offer)) != 0)
      own_.shown(peer, id);
  };
  if (bodies != nullptr) {
    for (const TxId& id : brought) shown(id.short_id());
  } else if (std::ranges::is_sorted(offer->ids)) {
    std::optional<ShortId> last;
    for (const ShortId id : offer->ids) {
      if (std::exchange(last, id) != id) shown(id);
    }
  }
}

// As in `look_for_own`, no message gets two searches for one id.
bool OwnNews::take_hops_word(PeerId peer, const wire::Message& message) {
  if (!context_.links[peer].outbound() || (context_.links[peer].features & wire::kDeclines) == 0)
    return false;
  const auto* ledger_is_at = std::get_if<wire::Height>(&message);
  const auto* declined = std::get_if<wire::Declined>(&message);
  if (ledger_is_at != nullptr) context_.links[peer].height = ledger_is_at->height;
  if (declined == nullptr) return ledger_is_at != nullptr;
  for (const ShortId id : std::set(declined->ids.begin(), declined->ids.end()))
    own_.declined(peer, id, declined->why);
  return true;
}

}  // namespace larkspur
