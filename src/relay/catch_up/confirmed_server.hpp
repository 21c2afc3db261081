// Answers a peer's `GetConfirmed` from the pool, in the last lane, behind stems and fresh transactions.
//
// The answer's end tells the peer that we hold nothing else that it named, so no request is ever cut short.
// An honest peer asks for an entry once. One that has had twice as many bodies as the pool could give it is
// dropped. A peer can make us keep one request, of 8 KiB.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

class ConfirmedServer {
 public:
  explicit ConfirmedServer(Context context) : context_(context) {}

  void connected(PeerId peer) { clients_.reset(peer).first = context_.pool.begin(); }
  void request(PeerId peer, wire::GetConfirmed&& request);
  std::optional<wire::Message> poll_answer(PeerId peer);
  // The pool has taken a confirmed payment that is not fed on to peers. Those that lack it too must hear.
  void gained() { gained_ = true; }
  // Call several times a second.
  void review(Time now);

 private:
  struct Client {
    std::optional<wire::GetConfirmed> request;  // what is left of it
    Position first = 0;                         // the pool's oldest entry when the link opened
    std::uint64_t served = 0;
  };

  Context context_;
  PerPeer<Client> clients_;
  bool gained_ = false;
  Time told_at_ = kLongAgo;
};

}  // namespace larkspur
