#include "store/ledger/block_record.hpp"

namespace larkspur::store {
namespace {

// A list or an optional value is written as its count, and then its items.
using Count = std::uint32_t;

// The one description of the format, for both directions. `Self` is const when writing.
template <typename Archive, typename Self>
void transfer(Archive& archive, Self& self) {
  using Type = std::remove_const_t<Self>;
  const auto fields = [&](auto&... field) { (transfer(archive, field), ...); };
  if constexpr (std::is_same_v<Type, BlockRecord>) {
    fields(self.height, self.written_at, self.header, self.confirmed, self.earlier, self.later, self.history);
  } else if constexpr (std::is_same_v<Type, BlockHeader>) {
    fields(self.height, self.previous_height, self.contents, self.hash, self.parent);
  } else if constexpr (std::is_same_v<Type, FateRecord>) {
    fields(self.id, self.expiry, self.fate);
  } else if constexpr (std::is_same_v<Type, CountedPayment>) {
    fields(self.snapshot, self.id);
  } else if constexpr (std::is_same_v<Type, bool>) {
    std::uint8_t byte = self;
    archive.copy(byte);
    if constexpr (!std::is_const_v<Self>) self = byte != 0;
  } else if constexpr (requires { self.has_value(); }) {
    archive.count(self);
    if (self) fields(*self);
  } else if constexpr (requires { self.capacity(); }) {
    archive.count(self);
    for (auto& item : self) fields(item);
  } else {
    static_assert(std::has_unique_object_representations_v<Type>, "it is copied as it is");
    archive.copy(self);
  }
}

struct Writer {
  template <typename T>
  void copy(const T& value) {
    const auto* first = reinterpret_cast<const std::uint8_t*>(&value);
    bytes.insert(bytes.end(), first, first + sizeof value);
  }
  template <typename T>
  void count(const std::optional<T>& value) {
    copy(Count{value.has_value()});
  }
  template <typename T>
  void count(const std::vector<T>& items) {
    copy(static_cast<Count>(items.size()));
  }

  Bytes bytes;
};

struct Reader {
  template <typename T>
  void copy(T& value) {
    sound &= rest.size() >= sizeof value;
    if (!sound) return;
    value = load<T>(rest, 0);
    rest = rest.subspan(sizeof value);
  }
  template <typename T>
  void count(std::optional<T>& value) {
    if (count_up_to(1) == 1) value = T{};
  }
  template <typename T>
  void count(std::vector<T>& items) {
    items.resize(count_up_to(rest.size() / sizeof(Fingerprint)));  // no item is smaller
  }
  Count count_up_to(std::size_t most) {
    Count found = 0;
    copy(found);
    sound &= found <= most;
    return sound ? found : 0;
  }

  ByteView rest;
  bool sound = true;
};

bool has_mark(const BlockRecord& record) { return record.header && record.header->one_block_snapshot; }

// The mark follows the count, which is then written even if it is empty.
bool has_count(const BlockRecord& record) {
  return record.spare_ids || !record.counted.empty() || has_mark(record);
}

}  // namespace

Bytes BlockRecord::encode() const {
  Writer writer;
  transfer(writer, *this);
  if (!unexplained.empty() || has_count(*this)) transfer(writer, unexplained);
  if (has_count(*this)) {
    transfer(writer, spare_ids);
    transfer(writer, counted);
  }
  if (has_mark(*this)) transfer(writer, header->one_block_snapshot);
  return std::move(writer.bytes);
}

std::optional<BlockRecord> BlockRecord::decode(ByteView bytes) {
  BlockRecord record;
  Reader reader{bytes};
  transfer(reader, record);
  if (!reader.rest.empty()) {
    transfer(reader, record.unexplained);
    reader.sound &= !record.unexplained.empty() || !reader.rest.empty();
  }
  if (!reader.rest.empty()) {
    transfer(reader, record.spare_ids);
    transfer(reader, record.counted);
    if (record.header && !reader.rest.empty()) {
      transfer(reader, record.header->one_block_snapshot);
      reader.sound &= has_mark(record);
    }
    reader.sound &= has_count(record);
  }
  const bool sound = reader.sound && reader.rest.empty() &&
                     (!record.header || record.header->height == record.height) &&
                     std::ranges::all_of(record.later, [](const FateRecord& one) {
                       return one.fate == Fate::kReplaced || one.fate == Fate::kConfirmed;
                     });
  return sound ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace larkspur::store
