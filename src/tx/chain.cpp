#include "larkspur/chain.hpp"

#include <stdexcept>

namespace larkspur {

Chain::Chain(const Traits& traits) : traits_(traits) {
  if (traits.min_size == 0 || traits.min_size > traits.max_size || traits.max_size > kLargestSize)
    throw std::invalid_argument("a chain's sizes must satisfy 0 < min_size <= max_size <= 16,384");
}

std::optional<Header> Chain::read_within_limits(ByteView bytes) const {
  if (bytes.size() < traits_.min_size) return std::nullopt;
  bytes = bytes.first(std::min(bytes.size(), traits_.max_size));
  const auto header = read(bytes);
  return header && header->size >= traits_.min_size && header->size <= bytes.size() ? header : std::nullopt;
}

std::unique_ptr<Policy> Chain::make_policy(const Policy::Context& context) const {
  return std::make_unique<Policy>(context);
}

RawTx::RawTx(const Chain& chain, Bytes bytes) {
  auto header = chain.read_within_limits(bytes);
  if (!header || header->size != bytes.size()) header = Header{.id = TxId::of(bytes)};
  *this = RawTx(*header, std::move(bytes));
}

RawTx::RawTx(const Header& header, Bytes bytes)
    : body_(std::make_shared<const Body>(Body{std::move(bytes), header})) {}

}  // namespace larkspur
