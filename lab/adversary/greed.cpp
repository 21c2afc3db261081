#include "lab/adversary/greed.hpp"

namespace larkspur::lab {

void Greed::sending(PeerId peer, const wire::Message& message) {
  Invitation& invitation = invitations_[peer];
  if (const auto* subscription = std::get_if<wire::Subscribe>(&message)) {
    invitation.pushed = subscription->push;
    fed_by_slices_ |= subscription->push != 0;
  } else if (const auto* request = std::get_if<wire::Request>(&message)) {
    invitation.requested.insert(request->ids.begin(), request->ids.end());
  }
}

void Greed::sift(PeerId peer, wire::Bodies& bodies) {
  Invitation& invitation = invitations_[peer];
  std::erase_if(bodies.transactions, [&](const RawTx& raw) {
    const ShortId id = raw.id().short_id();
    const bool invited = invitation.requested.erase(id) > 0 || (wire::slice_of(id) & invitation.pushed) != 0;
    const bool welcome = !fed_by_slices_ && passed_.insert(id).second;
    return !invited && !welcome;
  });
}

}  // namespace larkspur::lab
