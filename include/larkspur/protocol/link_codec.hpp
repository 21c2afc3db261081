// One link's messages to and from bytes. It is codec.hpp, but for `Bodies`, which it makes smaller if the
// chain has a `Layout` and the peer understands the compact encoding. docs/protocol.md gives the bytes.
//
// It states that feature in the `Hello` that it sends, and looks for it in the one that it receives. So an
// `Endpoint` knows nothing of it, and a shell may do without it.
//
// Each direction remembers only the `Bodies` that it has carried. So a size tells the peer nothing that it
// has not been sent already. In particular a `Stem` is never compacted, and leaves no trace here.
//
// A link is an ordered stream, so both ends always remember the same, and no reference can be lost. A peer
// can make a direction hold 2,048 keys for each key field, which for Larkspur is 136 KiB. A message decodes
// to at most `kMaxBodies` times the layout's size more than its own, with work in proportion.
#pragma once

#include "larkspur/protocol/codec.hpp"

namespace larkspur::wire {

inline constexpr Type kCompactBodiesType = 15;

// A transaction's *head* is the part that the layout describes. A set of its fields is a bit mask.
using FieldSet = std::uint16_t;

// Each key has one slot in its field's table, and takes the place of whatever was there.
inline constexpr std::size_t kKeySlots = 2048;
std::uint16_t key_slot(ByteView key);

// Appends the compact form of the head of `transaction`. `previous` is the link's last head, or zeros before
// the first. `known` are the key fields that the link remembers.
void pack_head(const Layout& layout, ByteView transaction, ByteView previous, FieldSet known, Bytes& out);

// What one direction of a link remembers. Each end has a copy.
class History {
 public:
  explicit History(const Chain& chain) : chain_(chain) {}

  // A hundred links' tables fit no cache. This overlaps the misses of the `pack`s that follow.
  void prefetch(std::span<const RawTx> transactions) const;
  // Appends the compact form of a readable transaction.
  void pack(ByteView transaction, Bytes& out);
  // Nothing, unless `bytes` are exactly what `pack` makes of at most `kMaxBodies`. After that it is of no
  // use.
  std::optional<std::vector<RawTx>> unpack(ByteView bytes);

 private:
  // It grows with use, so a link that carries few bodies holds few keys.
  struct KeyTable {
    std::vector<std::uint16_t> places;  // by slot: where in `keys`, counted from 1, or 0 if it is empty
    Bytes keys;

    // Its slot, if it was there already.
    std::optional<std::uint16_t> put(ByteView key);
    void prefetch(ByteView key) const;
    // Empty if there is none.
    ByteView at(std::size_t slot, std::size_t size) const;
  };

  void start();
  // Appends the head's compact form, and remembers the head.
  void advance(ByteView transaction, Bytes& out);
  // Takes one compact head from the front of `bytes`.
  bool unpack_head(ByteView& bytes, Bytes& head) const;

  const Chain& chain_;
  Bytes previous_;
  std::vector<KeyTable> tables_;  // by field
};

class LinkCodec {
 public:
  explicit LinkCodec(const Chain& chain) : chain_(chain), sent_(chain), received_(chain) {}

  // Every message that is encoded must be sent, and in that order. Another thread may decode meanwhile.
  void encode(const Message& message, Bytes& out);
  // Once this has given nothing, the link must end.
  std::optional<Message> decode(ByteView bytes);

 private:
  bool has_layout() const { return !chain_.traits().layout.fields.empty(); }

  const Chain& chain_;
  bool peer_understands_ = false;
  History sent_;
  History received_;
};

}  // namespace larkspur::wire
