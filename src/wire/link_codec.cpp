#include "larkspur/protocol/link_codec.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace larkspur::wire {
namespace {

constexpr std::size_t kSlotSize = sizeof(std::uint16_t);
constexpr std::size_t kBytesInLine = 64;  // of the processor's cache

std::size_t mask_size(const Layout& layout) { return (layout.fields.size() + 7) / 8; }

std::uint64_t integer_in(ByteView field, bool big_endian) {
  if (field.size() == sizeof(std::uint64_t) && !big_endian) return load<std::uint64_t>(field, 0);
  std::uint64_t value = 0;
  for (std::size_t at = 0; at < field.size(); ++at)
    value = value << 8 | field[big_endian ? at : field.size() - 1 - at];
  return value;
}

std::uint8_t* put_integer(std::uint64_t value, std::size_t size, bool big_endian, std::uint8_t* out) {
  for (std::size_t at = 0; at < size; ++at)
    *out++ = static_cast<std::uint8_t>(value >> 8 * (big_endian ? size - 1 - at : at));
  return out;
}

// Differences of 0, -1, 1, -2 and so on become 0, 1, 2, 3.
std::uint64_t zigzag(std::uint64_t difference) { return difference << 1 ^ (0 - (difference >> 63)); }
std::uint64_t unzigzag(std::uint64_t value) { return value >> 1 ^ (0 - (value & 1)); }

// Empty if there are fewer.
ByteView take_bytes(ByteView& bytes, std::size_t count) {
  if (count > bytes.size()) return {};
  return std::exchange(bytes, bytes.subspan(count)).first(count);
}

std::optional<std::uint64_t> take_varint(ByteView& bytes) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const std::uint8_t byte = take_bytes(bytes, 1).front();
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

void append_bytes(ByteView bytes, Bytes& out) { out.insert(out.end(), bytes.begin(), bytes.end()); }

// `std::ranges::copy` goes byte by byte with g++ 12.
std::uint8_t* put_bytes(ByteView bytes, std::uint8_t* out) {
  return std::copy_n(bytes.data(), bytes.size(), out);
}

void bring_near(ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kBytesInLine) __builtin_prefetch(&bytes[at]);
  __builtin_prefetch(&bytes.back());
  asm volatile("");  // or g++ finds that the callers have no effect, and drops them
}

// A head's compact form, as it is put together. A vector would take longer to grow than this takes to fill.
class PackedHead {
 public:
  // `known_slot(index, key)` gives the slot of a key that the link remembers in that field, or nothing.
  PackedHead(const Layout& layout, ByteView transaction, ByteView previous, const auto& known_slot) {
    std::uint8_t* end = &bytes_[mask_size(layout)];
    unsigned mask = 0;
    for (std::size_t index = 0, at = 0; const auto [kind, size] : layout.fields) {
      const ByteView field = transaction.subspan(at, size);
      const ByteView before = previous.subspan(at, size);
      bool shortened = false;
      if (kind == Field::Kind::kSteady) {
        shortened = std::ranges::equal(field, before);
      } else if (kind == Field::Kind::kKey) {
        const std::optional<std::uint16_t> slot = known_slot(index, field);
        if (slot) end = put_integer(*slot, kSlotSize, false, end);
        shortened = slot.has_value();
      } else {
        std::uint64_t value = integer_in(field, layout.big_endian);
        if (kind == Field::Kind::kClose) value = zigzag(value - integer_in(before, layout.big_endian));
        shortened = size > 1 && value >> 7 * (size - 1) == 0;
        if (shortened) end = put_varint(value, end);
      }
      if (!shortened) end = put_bytes(field, end);
      mask |= (shortened ? 1U : 0U) << index++;
      at += size;
    }
    put_integer(mask, mask_size(layout), false, bytes_.data());
    size_ = static_cast<std::size_t>(end - bytes_.data());
  }

  ByteView bytes() const { return {bytes_.data(), size_}; }

 private:
  // Seven bits a byte, the lowest first.
  static std::uint8_t* put_varint(std::uint64_t value, std::uint8_t* out) {
    for (; value >= 0x80; value >>= 7) *out++ = static_cast<std::uint8_t>(value | 0x80);
    *out++ = static_cast<std::uint8_t>(value);
    return out;
  }

  std::array<std::uint8_t, sizeof(FieldSet) + Layout::kMostBytes> bytes_;
  std::size_t size_;
};

}  // namespace

std::uint16_t key_slot(ByteView key) {
  return static_cast<std::uint16_t>(XXH3_64bits(key.data(), key.size()) % kKeySlots);
}

void pack_head(const Layout& layout, ByteView transaction, ByteView previous, FieldSet known, Bytes& out) {
  const auto known_slot = [&](std::size_t index, ByteView key) {
    return (known >> index & 1U) != 0 ? std::optional(key_slot(key)) : std::nullopt;
  };
  append_bytes(PackedHead(layout, transaction, previous, known_slot).bytes(), out);
}

void History::KeyTable::prefetch(ByteView key) const {
  if (places.empty()) return;
  const std::size_t place = std::max<std::size_t>(places[key_slot(key)], 1);
  bring_near(ByteView(keys).subspan((place - 1) * key.size(), key.size()));
}

std::optional<std::uint16_t> History::KeyTable::put(ByteView key) {
  const std::uint16_t slot = key_slot(key);
  if (std::ranges::equal(key, at(slot, key.size()))) return slot;
  places.resize(kKeySlots);
  if (places[slot] == 0) {
    append_bytes(key, keys);
    places[slot] = static_cast<std::uint16_t>(keys.size() / key.size());
  } else {
    put_bytes(key, &keys[(places[slot] - 1) * key.size()]);
  }
  return std::nullopt;
}

ByteView History::KeyTable::at(std::size_t slot, std::size_t size) const {
  if (slot >= places.size() || places[slot] == 0) return {};
  return ByteView(keys).subspan((places[slot] - 1) * size, size);
}

void History::start() {
  if (!previous_.empty()) return;
  previous_.resize(chain_.traits().layout.size());
  tables_.resize(chain_.traits().layout.fields.size());
}

auto History::advance(ByteView transaction, Keys keys) {
  const auto known_slot = [&](std::size_t index, ByteView key) {
    const auto slot = keys == Keys::kRemembered ? tables_[index].put(key) : std::nullopt;
    if (slot) saved_ += key.size() - kSlotSize;
    return slot;
  };
  PackedHead packed(chain_.traits().layout, transaction, previous_, known_slot);
  put_bytes(transaction.first(previous_.size()), previous_.data());
  return packed;
}

void History::prefetch(std::span<const RawTx> transactions, Keys keys) const {
  for (const RawTx& raw : transactions) bring_near(raw.bytes());
  for (std::size_t index = 0, at = 0; index < tables_.size(); ++index) {
    const auto [kind, size] = chain_.traits().layout.fields[index];
    if (kind == Field::Kind::kKey && keys == Keys::kRemembered) {
      for (const RawTx& raw : transactions) tables_[index].prefetch(raw.bytes().subspan(at, size));
    }
    at += size;
  }
}

void History::pack(ByteView transaction, Keys keys, Bytes& out) {
  start();
  append_bytes(advance(transaction, keys).bytes(), out);
  append_bytes(transaction.subspan(previous_.size()), out);
}

bool History::unpack_head(ByteView& bytes, std::uint8_t* head) const {
  const Layout& layout = chain_.traits().layout;
  const std::uint64_t shortened = integer_in(take_bytes(bytes, mask_size(layout)), false);
  ByteView previous = previous_;
  std::uint8_t* end = head;
  for (std::size_t index = 0; index < layout.fields.size(); ++index) {
    const auto [kind, size] = layout.fields[index];
    const ByteView before = take_bytes(previous, size);
    if ((shortened >> index & 1) == 0) {
      end = put_bytes(take_bytes(bytes, size), end);
    } else if (kind == Field::Kind::kSteady) {
      end = put_bytes(before, end);
    } else if (kind == Field::Kind::kKey) {
      end = put_bytes(tables_[index].at(integer_in(take_bytes(bytes, kSlotSize), false), size), end);
    } else if (auto value = take_varint(bytes)) {
      if (kind == Field::Kind::kClose) value = integer_in(before, layout.big_endian) + unzigzag(*value);
      end = put_integer(*value, size, layout.big_endian, end);
    }
  }
  return end == head + previous_.size();
}

// The chain finds a transaction's end, and needs it in one piece for that. So each head is written over the
// bytes just before its tail, which have been dealt with. The first has room made for it.
std::optional<std::vector<RawTx>> History::unpack(ByteView bytes, Keys keys) {
  start();
  Bytes buffer(previous_.size());
  append_bytes(bytes, buffer);
  std::array<std::uint8_t, Layout::kMostBytes> room{};
  const ByteView head(room.data(), previous_.size());
  std::vector<RawTx> transactions;
  for (ByteView rest = ByteView(buffer).last(bytes.size()); !rest.empty();) {
    const ByteView packed = rest;
    if (transactions.size() == kMaxBodies || !unpack_head(rest, room.data())) return std::nullopt;
    // This one comparison turns away padded numbers, stray bits, and whatever else `pack` would not make.
    if (!std::ranges::equal(advance(head, keys).bytes(), packed.first(packed.size() - rest.size())))
      return std::nullopt;

    const std::span<std::uint8_t> whole = std::span(buffer).last(head.size() + rest.size());
    put_bytes(head, whole.data());
    const auto header = chain_.read_within_limits(whole);
    if (!header) return std::nullopt;
    transactions.emplace_back(*header, whole.first(header->size));
    rest = whole.subspan(header->size);
  }
  return transactions;
}

void LinkCodec::encode(const Message& message, Bytes& out) {
  const auto* hello = std::get_if<Hello>(&message);
  if (hello != nullptr && has_layout())
    return wire::encode(Hello{hello->listens, hello->salt, hello->features | kCompactBodies | kKeysInFull},
                        out);

  const auto* bodies = std::get_if<Bodies>(&message);
  if (bodies == nullptr || (std::atomic_ref(peers_features_) & kCompactBodies) == 0 ||
      !std::ranges::all_of(bodies->transactions, &RawTx::readable))
    return wire::encode(message, out);
  bodies->lent ? pack(*bodies, bodies->lent->borrow(), out) : pack(*bodies, bodies->transactions, out);
}

void LinkCodec::pack(const Bodies& bodies, std::span<const RawTx> transactions, Bytes& out) {
  const Keys keys = rests_for_ > 0 && transactions.size() >= kManyBodies ? Keys::kInFull : Keys::kRemembered;
  // It begins as the plain form does.
  const std::size_t start = out.size();
  wire::encode(Bodies{{}, bodies.ends, bodies.watermark}, out);
  out[start] = keys == Keys::kInFull ? kKeysInFullType : kCompactBodiesType;
  sent_.prefetch(transactions, keys);
  for (const RawTx& raw : transactions) sent_.pack(raw.bytes(), keys, out);

  const std::size_t size = out.size() - start;
  if (rests_for_ > 0) {
    rests_for_ -= std::min(rests_for_, size);
    sent_.take_saved();
  } else if ((tried_ += size) >= kTrialBytes) {
    const bool in_vain = 50 * sent_.take_saved() < std::exchange(tried_, 0);
    if (in_vain && (std::atomic_ref(peers_features_) & kKeysInFull) != 0) rests_for_ = kRestBytes;
  }
}

std::optional<Message> LinkCodec::decode(ByteView bytes) {
  if (bytes.empty() || (bytes[0] != kCompactBodiesType && bytes[0] != kKeysInFullType) || !has_layout()) {
    auto message = wire::decode(chain_, bytes);
    if (const auto* hello = message ? std::get_if<Hello>(&*message) : nullptr)
      std::atomic_ref(peers_features_).store(has_layout() ? hello->features : 0);
    return message;
  }
  if (bytes.size() < 2 || bytes.size() > kMaxMessageSize) return std::nullopt;
  const std::size_t start = std::min<std::size_t>(bytes.size(), bytes[1] >= kWatermarkFollows ? 4 : 2);
  std::array<std::uint8_t, 4> plain{Bodies::kType};
  put_bytes(bytes.subspan(1, start - 1), &plain[1]);
  auto message = wire::decode(chain_, ByteView(plain).first(start));
  auto transactions =
      received_.unpack(bytes.subspan(start), bytes[0] == kKeysInFullType ? Keys::kInFull : Keys::kRemembered);
  if (!message || !transactions) return std::nullopt;
  std::get<Bodies>(*message).transactions = std::move(*transactions);
  return message;
}

}  // namespace larkspur::wire
