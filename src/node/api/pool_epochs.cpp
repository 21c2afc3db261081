#include "node/api/pool_epochs.hpp"

#include "link/entropy.hpp"
#include "node/service/cache_file.hpp"

namespace larkspur {

bool PoolEpochs::begin(const std::filesystem::path& folder, Position end, bool is_new_log) {
  path_ = folder / "epochs";
  const Bytes bytes = CacheFile::read(path_, kMost * sizeof(Epoch)).value_or(Bytes());
  epochs_.resize(is_new_log ? 0 : bytes.size() / sizeof(Epoch));
  for (std::size_t index = 0; index < epochs_.size(); ++index)
    epochs_[index] =
        std::bit_cast<Epoch>(load<std::array<std::uint8_t, sizeof(Epoch)>>(bytes, index * sizeof(Epoch)));
  return add_epoch(end);
}

void PoolEpochs::begin_log(Position end) {
  epochs_.clear();
  add_epoch(end);
}

bool PoolEpochs::add_epoch(Position end) {
  const Position inherited = epochs_.empty() ? end : std::min(end, epochs_.front().first);
  if (epochs_.size() == kMost) epochs_.erase(epochs_.begin());
  epochs_.push_back({load<decltype(Epoch::name)>(fresh_seed(), 0), end});
  epochs_.front().first = inherited;

  Bytes bytes(epochs_.size() * sizeof(Epoch));
  std::memcpy(bytes.data(), epochs_.data(), bytes.size());
  return path_.empty() || CacheFile::replace_or_remove(path_, bytes);
}

std::string PoolEpochs::current() const { return to_hex(epochs_.back().name); }

bool PoolEpochs::continues(std::string_view epoch, std::uint64_t seq) const {
  const auto found = std::ranges::find(epochs_, epoch, [](const Epoch& each) { return to_hex(each.name); });
  return found != epochs_.end() &&
         std::all_of(std::next(found), epochs_.end(), [&](const Epoch& later) { return later.first >= seq; });
}

}  // namespace larkspur
