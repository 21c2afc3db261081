#include "node/api/undone_payments.hpp"

#include <bit>

namespace larkspur {
namespace {

constexpr const char* kUndoneFile = "undone-payments";
constexpr Duration kBetweenSavesOfUndone = std::chrono::seconds(1);

}  // namespace

UndonePayments::UndonePayments(boost::asio::io_context& io, const std::filesystem::path& folder,
                               const Store& store)
    : file_(folder / kUndoneFile), alarm_(io, [this] {
        save();
        file_.retry();
        alarm_.ring_by(monotonic_time() + kBetweenSavesOfUndone);
      }) {
  constexpr std::size_t kSize = sizeof(Fingerprint);
  const Bytes saved = CacheFile::read(folder / kUndoneFile, 2 * kGeneration * kSize).value_or(Bytes());
  for (std::size_t at = 0; at + kSize <= saved.size(); at += kSize) {
    const auto id = load<Fingerprint>(saved, at);
    store.has_confirmed(id) ? changed() : add(id);
  }
}

void UndonePayments::take(const Rollback& rollback) {
  for (const TxId& id : rollback.unconfirmed) add(id.fingerprint());
  if (!rollback.unconfirmed.empty()) changed();
}

void UndonePayments::take(const Block& block) {
  for (Ids* ids : {&older_, &newer_}) {
    const std::size_t before = ids->size();
    if (before == 0) continue;
    for (const TxId& id : block.confirmed) ids->erase(id.fingerprint());
    if (ids->size() != before) changed();
  }
}

bool UndonePayments::contains(const TxId& id) const {
  return older_.find(id.fingerprint()) != nullptr || newer_.find(id.fingerprint()) != nullptr;
}

void UndonePayments::add(Fingerprint id) {
  if (newer_.size() == kGeneration) older_ = std::exchange(newer_, Ids());
  newer_.insert(id, true);
}

void UndonePayments::changed() {
  is_saved_ = false;
  alarm_.ring_by(next_save_at_);
}

void UndonePayments::save() {
  if (std::exchange(is_saved_, true)) return;
  next_save_at_ = monotonic_time() + kBetweenSavesOfUndone;
  Bytes bytes;
  for (const Ids* ids : {&older_, &newer_}) {
    for (const Ids::Shard& shard : ids->shards()) {
      for (const auto& entry : shard) {
        const auto id = std::bit_cast<std::array<std::uint8_t, sizeof(Fingerprint)>>(entry.first);
        bytes.insert(bytes.end(), id.begin(), id.end());
      }
    }
  }
  file_.replace(std::move(bytes));
}

}  // namespace larkspur
