// One link's messages, from the socket until their signatures have been checked and the endpoint takes them.
//
// Only those transactions are checked that the endpoint says it would check. So a body that the pool holds
// costs no check, and nor does spam that the policy turns away.
//
// A public node is pushed each body twice, and both copies are often here at once. They then share one check,
// which is made in the turn of whichever link comes first. So a stranger's copy can't delay an honest peer's.
//
// A stem shares nothing, and no verdict outlasts its message. So a body takes just as long whether or not the
// node holds it as a stem, and timing tells a spy nothing about that.
//
// A peer can make it hold `kMostInboundBytes` or `kMostOutboundBytes`, and one message more.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/protocol/endpoint.hpp"
#include "link/check_queue.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class Inbox {
 public:
  // A link brings no more than this for each pass of the event loop. So one outbound link can bring 100,000
  // payments a second, though a pass takes 10 ms.
  static constexpr std::size_t kMostOutboundBytes = 1 << 20;
  static constexpr std::size_t kMostInboundBytes = 128 << 10;

  // Whether the endpoint would check this transaction's signature, if it came now.
  using WouldCheck = std::function<bool(Now, PeerId, const RawTx&, bool as_stem)>;
  // A hint that it is about to be asked that for each of these.
  using Prefetch = std::function<void(std::span<const RawTx>)>;

  // What all of a node's inboxes have in common. It must outlive them.
  struct Shared {
    Shared(WorkerPool& given_workers, WouldCheck given_would_check, Prefetch given_prefetch);

    WorkerPool& workers;
    WouldCheck would_check;
    Prefetch prefetch;
    // Of the fluff that is waiting. Each is in the message of its letter.
    boost::unordered_flat_map<TxId, const RawTx*, SaltedHasher> first_copies;
  };

  // `progress` is called from the event loop when it may have become `ready`.
  Inbox(Shared& shared, PeerId peer, Direction direction, std::function<void()> progress);

  bool empty() const { return queue_.empty(); }
  std::size_t bytes() const { return queue_.bytes(); }
  bool has_room() const { return queue_.has_room(); }
  bool ready() const { return queue_.ready(); }

  void push(Now now, wire::Message message);
  // The oldest message, if it is `ready`.
  std::optional<wire::Message> pop();

 private:
  // Takes them out of `Shared` however a letter ends, as by an exception before it is queued.
  struct FirstCopies {
    explicit FirstCopies(Shared& all) : shared(&all) {}
    FirstCopies(FirstCopies&&) noexcept = default;
    FirstCopies& operator=(FirstCopies&& other) noexcept { return ids.swap(other.ids), *this; }
    ~FirstCopies() {
      for (const TxId& id : ids) shared->first_copies.erase(id);
    }

    Shared* shared;
    std::vector<TxId> ids;
  };
  struct Letter {
    wire::Message message;
    FirstCopies first_copies;  // those of `Shared` that came in it
  };
  static_assert(std::is_nothrow_move_constructible_v<Letter>,
                "or a queue that grows would copy the transactions");

  std::vector<RawTx> choose(Now now, Letter& letter);
  void share_check(RawTx& raw, Letter& letter);

  Shared& shared_;
  PeerId peer_;
  CheckQueue<Letter> queue_;
};

}  // namespace larkspur
