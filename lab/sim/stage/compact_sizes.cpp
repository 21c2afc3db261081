#include "lab/sim/stage/compact_sizes.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur::lab {
namespace {

constexpr std::array kKeyOffsets{layout::kPayer, layout::kPayee};
constexpr std::size_t kSavedByKnownKey = sizeof(PublicKey) - sizeof(std::uint16_t);

}  // namespace

CompactSizes::CompactSizes(const Catalogue& catalogue) : catalogue_(catalogue), entries_(catalogue.size()) {
  for (TxIndex tx = 0; tx < catalogue.size(); ++tx) {
    if (catalogue.bytes(tx) == 0 || !catalogue.raw(tx).readable() ||
        catalogue.chain().check(catalogue.raw(tx)))
      continue;
    entries_[tx] = {catalogue.expiry(tx), static_cast<std::uint16_t>(size_after(tx, tx))};
  }
  for (std::size_t key = 0; key < kKeys; ++key) name_keys(key);
}

void CompactSizes::name_keys(std::size_t key) {
  std::vector<std::pair<PublicKey, TxIndex>> uses;
  for (TxIndex tx = 0; tx < entries_.size(); ++tx) {
    if (entries_[tx].size > 0)
      uses.emplace_back(load<PublicKey>(catalogue_.raw(tx).bytes(), kKeyOffsets[key]), tx);
  }
  std::ranges::sort(uses);
  Link::Names given{};
  for (auto first = uses.begin(), last = first; first != uses.end(); first = last) {
    last = std::find_if(first, uses.end(), [&](const auto& use) { return use.first != first->first; });
    const std::uint16_t slot = wire::key_slot(first->first);
    const std::uint8_t name = last - first > 1 && given[slot] < UINT8_MAX ? ++given[slot] : 0;
    for (auto use = first; use != last; ++use) {
      entries_[use->second].slots[key] = slot;
      entries_[use->second].names[key] = name;
    }
  }
}

std::size_t CompactSizes::size_after(TxIndex previous, TxIndex tx) const {
  static constexpr std::array<std::uint8_t, layout::kMemo> kZeros{};
  thread_local Bytes head;
  head.clear();
  wire::pack_head(catalogue_.chain().traits().layout, catalogue_.raw(tx).bytes(),
                  previous == kUnknownTx ? ByteView(kZeros) : catalogue_.raw(previous).bytes(), 0, head);
  return head.size() + catalogue_.bytes(tx) - layout::kMemo;
}

std::size_t CompactSizes::send(TxIndex tx, Link& link) const {
  const Entry& entry = entries_[tx];
  std::size_t size = entry.expiry == link.expiry_ ? entry.size : size_after(link.previous_, tx);
  link.previous_ = tx;
  link.expiry_ = entry.expiry;
  for (std::size_t key = 0; key < kKeys; ++key) {
    const std::uint8_t name = entry.names[key];
    auto& names = link.names_[key];
    if (!names && name != 0) names = std::make_unique<Link::Names>();
    if (!names) continue;
    const bool known = std::exchange((*names)[entry.slots[key]], name) == name && name != 0;
    size -= known ? kSavedByKnownKey : 0;
  }
  return size;
}

std::size_t CompactSizes::encoded_size(const wire::Message& message, Link& link) const {
  const auto* bodies = std::get_if<wire::Bodies>(&message);
  if (bodies == nullptr) return wire::encoded_size(message);
  boost::container::small_vector<TxIndex, 64> numbers;
  for (const RawTx& raw : bodies->transactions) {
    const TxIndex tx = numbers.emplace_back(catalogue_.find(raw.id()));
    if (tx == kUnknownTx || entries_[tx].size == 0) return wire::encoded_size(message);
    if (link.names_[0]) __builtin_prefetch(&(*link.names_[0])[entries_[tx].slots[0]], 1);
  }
  std::size_t size = bodies->watermark != 0 ? 4 : 2;  // with its type, and what it ends
  for (const TxIndex tx : numbers) size += send(tx, link);
  return size;
}

}  // namespace larkspur::lab
