#include "larkspur/transaction.hpp"

#include "larkspur/chain.hpp"
#include "tx/check_group.hpp"

namespace larkspur {
namespace {

Header header_or_hash(const Chain& chain, ByteView bytes) {
  const auto header = chain.read_within_limits(bytes);
  return header && header->size == bytes.size() ? *header : Header{.id = TxId::of(bytes)};
}

}  // namespace

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers give their bytes away
RawTx::RawTx(const Chain& chain, Bytes bytes) : RawTx(header_or_hash(chain, bytes), bytes) {}

RawTx::RawTx(const Header& header, ByteView bytes)
    : body_(new(::operator new(sizeof(Body) + bytes.size())) Body{header}),
      size_(static_cast<std::uint32_t>(bytes.size())),
      readable_(header.size != 0) {
  std::copy_n(bytes.data(), bytes.size(), reinterpret_cast<std::uint8_t*>(body_ + 1));
}

void RawTx::release(Body* body) noexcept {
  static_assert(std::is_trivially_destructible_v<Body>);
  if (body->references.fetch_sub(1, std::memory_order_acq_rel) == 1) ::operator delete(body);
}

bool RawTx::verify_ahead(const Chain& chain) const {
  bool invalid = false;
  CheckGroup alone(chain);
  alone.add(*this, invalid);
  alone.finish();
  return !invalid;
}

std::optional<bool> RawTx::verdict() const {
  for (;; body_->signature.wait(Signature::kBeingChecked)) {
    const Signature found = body_->signature;
    if (found == Signature::kUnchecked) return std::nullopt;
    if (found != Signature::kBeingChecked) return found == Signature::kGood;
  }
}

}  // namespace larkspur
