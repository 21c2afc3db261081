// Makes a hostile peer's messages out of what it has overheard, what it invents, and what it signs.
//
// Every message is within the wire's limits. Whether it is true, wanted or in order is up to the program.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "lab/adversary/search/attack_program.hpp"
#include "larkspur/protocol/random.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::lab {

// Signs a new transaction for the hostile peer, of a kind that `variant` chooses. Nothing if there are no
// more.
using OwnSupply = std::function<std::optional<RawTx>(Now, std::uint8_t variant)>;

class MessageForge {
 public:
  // Without a `supply`, the peer has no transactions of its own.
  MessageForge(std::uint8_t seed, OwnSupply supply);

  // What a rule may use of the message that fired it.
  struct Cue {
    MessageType type = kTypeOf<wire::KeepAlive>;
    std::vector<ShortId> named;
    bool news = false;        // some of them had never been named before
    bool wide = false;        // it asks for a backlog, or for a whole tally
    std::size_t buckets = 0;  // of a tally
  };
  // A transaction as far as it is known.
  struct Known {
    ShortId id{};
    std::optional<RawTx> body;
  };
  using Chosen = std::vector<Known>;

  // It stops learning at about 65,536 ids, which bounds its memory.
  Cue overhear(const wire::Message& message);
  std::span<const ShortId> overheard() const { return heard_; }  // oldest first
  // A transaction that it has signed.
  std::optional<RawTx> own(ShortId id) const;

  Chosen choose(Now now, MessageType type, const AttackContents& contents, const Cue& cue);
  // `salt` is the receiver's.
  wire::Message make(Now now, MessageType type, const AttackContents& contents, const Cue& cue,
                     const Chosen& chosen, std::uint64_t salt);

 private:
  Known recall(ShortId id) const;

  Random random_;
  OwnSupply supply_;
  boost::unordered_flat_map<ShortId, std::optional<RawTx>, SaltedHasher> known_;
  std::vector<ShortId> heard_;
  std::vector<ShortId> own_;
  boost::unordered_flat_map<ShortId, RawTx, SaltedHasher> signed_;
  std::uint32_t invented_ = wire::kMaxIds;  // the numbers below this are for `kSameInvented`
};

// The type with which an honest peer answers this one, if it has an answer.
std::optional<MessageType> reply_to(MessageType type);

}  // namespace larkspur::lab
