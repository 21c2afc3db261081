// One link's messages to and from bytes. It is codec.hpp, but for `Bodies`, which it makes smaller if the
// chain has a `Layout` and the peer understands the compact encoding. docs/protocol.md gives the bytes.
//
// It states that feature in the `Hello` that it sends, and looks for it in the one that it receives. So an
// `Endpoint` knows nothing of it, and a shell may do without it.
//
// Each direction remembers only the `Bodies` that it has carried. So a size tells the peer nothing that it
// has not been sent already. In particular a `Stem` is never compacted, and leaves no trace here.
//
// The tables of keys are most of the work. So where a trial shows that they save under 2%, a busy link rests
// them for a while.
//
// A link is an ordered stream, so both ends always remember the same, and no reference can be lost. A peer
// can make a direction hold 2,048 keys for each key field, which for Larkspur is 136 KiB. A message decodes
// to at most `kMaxBodies` times the layout's size more than its own, with work in proportion.
#pragma once

#include "larkspur/protocol/codec.hpp"

namespace larkspur::wire {

inline constexpr Type kCompactBodiesType = 15;
inline constexpr Type kKeysInFullType = 66;  // the same, but it neither reads nor changes the tables of keys
enum class Keys : bool { kInFull, kRemembered };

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
  void prefetch(std::span<const RawTx> transactions, Keys keys) const;
  // Appends the compact form of a readable transaction.
  void pack(ByteView transaction, Keys keys, Bytes& out);
  // Nothing, unless `bytes` are exactly what `pack` makes of at most `kMaxBodies`. After that it is of no
  // use.
  std::optional<std::vector<RawTx>> unpack(ByteView bytes, Keys keys);
  // The bytes that the tables have saved since the last call.
  std::size_t take_saved() { return std::exchange(saved_, 0); }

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
  // Gives the head's compact form, and remembers the head.
  auto advance(ByteView transaction, Keys keys);
  // Takes one compact head from the front of `bytes`. `head` has room for any.
  bool unpack_head(ByteView& bytes, std::uint8_t* head) const;

  const Chain& chain_;
  Bytes previous_;
  std::vector<KeyTable> tables_;  // by field
  std::size_t saved_ = 0;
};

class LinkCodec {
 public:
  // A trial is long enough to fill the tables. A rest spares only messages with many bodies, so a quiet link
  // has none.
  static constexpr std::size_t kTrialBytes = 1 << 20;
  static constexpr std::size_t kRestBytes = 31 * kTrialBytes;
  static constexpr std::size_t kManyBodies = 24;

  explicit LinkCodec(const Chain& chain) : chain_(chain), sent_(chain), received_(chain) {}

  // Every message that is encoded must be sent, and in that order. Another thread may decode meanwhile.
  void encode(const Message& message, Bytes& out);
  // Once this has given nothing, the link must end.
  std::optional<Message> decode(ByteView bytes);

 private:
  bool has_layout() const { return !chain_.traits().layout.fields.empty(); }
  void pack(const Bodies& bodies, std::span<const RawTx> transactions, Bytes& out);

  const Chain& chain_;
  Features peers_features_ = 0;
  std::size_t tried_ = 0;  // bytes, in this trial
  std::size_t rests_for_ = 0;
  History sent_;
  History received_;
};

}  // namespace larkspur::wire
