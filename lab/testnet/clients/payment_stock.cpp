#include "lab/testnet/clients/payment_stock.hpp"

#include <xxhash.h>

#include "chain/larkspur_chain.hpp"
#include "lab/scenario/plan/all_cores.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kSignedAtOnce = 4096;

}  // namespace

PaymentStock::PaymentStock(const Plan& plan, const std::filesystem::path& file, std::uint64_t run,
                           const std::function<RawTx(TxIndex)>& sign,
                           const std::function<void(const TxId&, TxIndex)>& on_id)
    : file_(file, O_RDWR | O_CREAT) {
  const std::size_t count = plan.submissions.size(), ids_size = count * sizeof(TxId);
  const auto is_original = [&](std::size_t tx) { return plan.submissions[tx].tx == tx; };
  offsets_.reserve(count + 1);
  offsets_.push_back(ids_size + sizeof run);
  for (std::size_t tx = 0; tx < count; ++tx)
    offsets_.push_back(offsets_.back() + (is_original(tx) ? plan.submissions[tx].size : 0));

  Bytes ids = file_.read(0, ids_size);
  const auto seal = [&] {
    const auto hash = std::bit_cast<std::array<std::uint8_t, sizeof run>>(
        XXH3_64bits_withSeed(ids.data(), ids.size(), run));
    return Bytes(hash.begin(), hash.end());
  };
  if (file_.read(ids_size, sizeof run) != seal()) {
    ids.assign(ids_size, 0);
    on_all_cores((count + kSignedAtOnce - 1) / kSignedAtOnce, [&](std::size_t batch) {
      Bytes bodies;
      for (auto tx = batch * kSignedAtOnce; tx < std::min(count, (batch + 1) * kSignedAtOnce); ++tx) {
        if (!is_original(tx)) continue;
        const RawTx raw = sign(static_cast<TxIndex>(tx));
        std::ranges::copy(raw.id().bytes, &ids[tx * sizeof(TxId)]);
        bodies.insert(bodies.end(), raw.bytes().begin(), raw.bytes().end());
      }
      file_.write(offsets_[batch * kSignedAtOnce], bodies);
    });
    file_.write(0, ids);
    file_.sync();
    file_.write(ids_size, seal());
    file_.sync();
  }
  for (TxIndex tx = 0; tx < count; ++tx) {
    if (is_original(tx)) on_id(load<TxId>(ids, tx * sizeof(TxId)), tx);
  }
}

RawTx PaymentStock::body_of(TxIndex tx) const {
  return larkspur_tx(file_.read(offsets_[tx], offsets_[tx + 1] - offsets_[tx]));
}

}  // namespace larkspur::lab
