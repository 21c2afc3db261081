#include "store/ledger/block_record.hpp"

#include "store/ledger/record_codec.hpp"

namespace larkspur::store {

Bytes BlockRecord::encode() const { return encode_fields(*this); }

std::optional<BlockRecord> BlockRecord::decode(ByteView bytes) {
  BlockRecord record;
  const auto rest = decode_fields(bytes, record);
  const bool sound =
      rest && rest->empty() && (!record.header || record.header->height == record.height) &&
      record.reached.size() == (record.is_incomplete() ? record.earlier.size() : 0) &&
      std::ranges::all_of(record.later, [](const FateRecord& one) { return is_settled(one.fate); });
  return sound ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace larkspur::store
