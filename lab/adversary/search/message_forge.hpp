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
  // The salt that the peer's `Hello` must carry, for its checksums to be right.
  static constexpr std::uint64_t kSalt = 0;

  // Without a `supply`, the peer has no transactions of its own.
  MessageForge(std::uint8_t seed, OwnSupply supply);

  // What a rule may use of the message that fired it.
  struct Cue {
    MessageType type = kTypeOf<wire::KeepAlive>;
    std::vector<ShortId> named;
    bool news = false;  // some of them had never been named before
  };
  // It stops learning at about 65,536 ids, which bounds its memory.
  Cue overhear(const wire::Message& message);
  std::span<const ShortId> overheard() const { return heard_; }  // oldest first
  wire::Message make(Now now, MessageType type, const Contents& contents, const Cue& cue);

 private:
  // A transaction as far as it is known. The rest of an unknown id is zeros.
  struct Known {
    TxId id;
    std::optional<RawTx> body;
  };
  using Chosen = std::vector<Known>;

  Known recall(ShortId id) const;
  Known invent(std::uint32_t number) const;
  Chosen choose(Now now, MessageType type, const Contents& contents, const Cue& cue);

  Random random_;
  OwnSupply supply_;
  boost::unordered_flat_map<ShortId, Known, SaltedHasher> known_;
  std::vector<ShortId> heard_;
  std::vector<ShortId> own_;
  std::uint32_t invented_ = wire::kMaxShortIds;  // the numbers below this are for `kSameInvented`
  std::uint8_t tallies_ = 0;
};

// The type with which an honest peer answers this one, if it has an answer.
std::optional<MessageType> reply_to(MessageType type);

}  // namespace larkspur::lab
