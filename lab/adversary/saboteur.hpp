// Serves one peer as a `Sabotage` says. It edits what the adversary's relay sends, and answers some questions
// in the relay's place. It never breaks the order of the protocol, so the peer can't prove it false.
//
// It also shows the peer *echoes*: transactions that the adversary's pool does not hold. An echo is pushed,
// offered, named unasked, counted into the next tally, listed, and handed over on request.
#pragma once

#include <functional>

#include "lab/adversary/search/sabotage.hpp"
#include "larkspur/pool.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur::lab {

class Saboteur {
 public:
  struct Output {
    wire::Message message;
    Duration delay{};
  };
  // Adds the bodies with this short id that the adversary has.
  using Stock = std::function<void(ShortId, std::vector<RawTx>&)>;

  Saboteur() = default;
  explicit Saboteur(const Sabotage& sabotage) : sabotage_(sabotage) {}

  const Sabotage& sabotage() const { return sabotage_; }

  // The answer to a message from the peer. If there is any, the relay must not see that message.
  std::vector<Output> hear(Now now, const wire::Message& message, const Stock& stock, Random& random);
  // What the peer gets of a message from the relay.
  std::optional<Output> edit(Now now, wire::Message&& message, Random& random);
  // Call with each message as it leaves.
  void date(Time now, wire::Message& message);
  // Without `pushed`, the body is handed over only as far as the sabotage of answers allows.
  std::vector<wire::Message> echo(const RawTx& raw, bool pushed);

 private:
  std::vector<Output> answer(const wire::Request& request, const Stock& stock) const;
  std::optional<Output> edit_push(Time now, wire::Bodies&& bodies);
  std::optional<Output> edit_offer(wire::Offer&& offer);
  Output edit_tally(Minute now, wire::Tally&& tally, Random& random);
  Output edit_page(wire::Inventory&& page, Random& random);

  Sabotage sabotage_;
  std::uint64_t their_salt_ = 0;
  bool takes_dates_ = false;
  Time greeted_at_{};
  bool pushing_ = false;
  Duration push_delay_{};  // so far
  Time pushed_at_ = kLongAgo;
  Fifo<ShortId> unoffered_;
  bool whole_ = false;      // the peer's last question
  bool own_tally_ = false;  // the relay knows nothing of the last tally's buckets
  Fifo<RawTx> echoed_;
  std::size_t untallied_ = 0;  // the newest of those
  std::vector<wire::LongId> tallied_;
};

}  // namespace larkspur::lab
