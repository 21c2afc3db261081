#include "node/api/pool_epochs.hpp"

#include "link/entropy.hpp"
#include "node/service/cache_file.hpp"

namespace larkspur {

void PoolEpochs::begin(const std::filesystem::path& folder, Position end) {
  const std::filesystem::path path = folder / "epochs";
  Bytes bytes = CacheFile::read(path, kMost * sizeof(Epoch)).value_or(Bytes());
  epochs_.resize(bytes.size() / sizeof(Epoch));
  for (std::size_t index = 0; index < epochs_.size(); ++index)
    epochs_[index] =
        std::bit_cast<Epoch>(load<std::array<std::uint8_t, sizeof(Epoch)>>(bytes, index * sizeof(Epoch)));
  if (epochs_.size() == kMost) epochs_.erase(epochs_.begin());
  epochs_.push_back({load<decltype(Epoch::name)>(fresh_seed(), 0), end});

  bytes.resize(epochs_.size() * sizeof(Epoch));
  std::memcpy(bytes.data(), epochs_.data(), bytes.size());
  if (!CacheFile::replace_or_remove(path, bytes)) epochs_ = {epochs_.back()};
}

std::string PoolEpochs::current() const { return to_hex(epochs_.back().name); }

bool PoolEpochs::continues(std::string_view epoch, std::uint64_t seq) const {
  const auto found = std::ranges::find(epochs_, epoch, [](const Epoch& each) { return to_hex(each.name); });
  return found != epochs_.end() &&
         std::all_of(std::next(found), epochs_.end(), [&](const Epoch& later) { return later.first >= seq; });
}

}  // namespace larkspur
