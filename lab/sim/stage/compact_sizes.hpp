// The size that a `wire::LinkCodec` would give each `Bodies`, without its memory or its time.
//
// A real link remembers whole keys. Here the run's keys are known beforehand. So each key that occurs in more
// than one transaction has a one-byte name within its slot, and a link remembers only those names.
//
// It counts too much in three rare cases. A message with a transaction that no wallet made is counted as
// plain. A key of one transaction is counted in full even if that transaction crosses the link twice. And
// only 255 keys in a slot get a name. It counts too little for bodies that leave before the peer's `Hello`
// has come.
#pragma once

#include "lab/sim/stage/catalogue.hpp"
#include "larkspur/protocol/link_codec.hpp"

namespace larkspur::lab {

class CompactSizes {
 public:
  static constexpr std::size_t kKeys = 2;  // in a transaction

  // What one direction of a link remembers.
  class Link {
    friend CompactSizes;
    using Names = std::array<std::uint8_t, wire::kKeySlots>;

    TxIndex previous_ = kUnknownTx;
    Minute expiry_ = 0;                                // of that one
    std::array<std::unique_ptr<Names>, kKeys> names_;  // none until a named key has crossed
  };

  explicit CompactSizes(const Catalogue& catalogue);

  // Of the message, if it is the next to be sent on this link.
  std::size_t encoded_size(const wire::Message& message, Link& link) const;

 private:
  struct Entry {
    Minute expiry = 0;
    // With no key known, after a transaction with the same expiry. 0 if it is too broken for that to hold.
    std::uint16_t size = 0;
    std::array<std::uint16_t, kKeys> slots{};
    std::array<std::uint8_t, kKeys> names{};  // 0 for none
  };

  std::size_t size_after(TxIndex previous, TxIndex tx) const;
  void name_keys(std::size_t key);
  std::size_t send(TxIndex tx, Link& link) const;

  const Catalogue& catalogue_;
  std::vector<Entry> entries_;
};

}  // namespace larkspur::lab
