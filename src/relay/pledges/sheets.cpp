#include "relay/pledges/sheets.hpp"

#include <sodium.h>

#include "larkspur/protocol/codec.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

MakerKeys::MakerKeys(const RandomSeed& secret) {
  crypto_sign_seed_keypair(key_.data(), expanded_.data(), secret.data());
}

wire::Signature MakerKeys::sign(ByteView message) const {
  wire::Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), expanded_.data());
  return signature;
}

bool Sheets::set_roster(const std::optional<Roster>& roster) {
  if (roster == roster_) return false;
  roster_ = roster;
  makers_.clear();
  tag_ = 0;
  if (!roster || roster->keys.empty() || roster->keys.size() > Roster::kMostMakers) return true;
  // Sorted, so that nodes agree however their chain's software lists them.
  std::vector<MakerKey> keys = roster->keys;
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  Bytes hashed(sizeof roster->epoch);
  std::memcpy(hashed.data(), &roster->epoch, hashed.size());
  for (const MakerKey& key : keys) {
    std::ranges::copy(key, std::back_inserter(hashed));
    makers_.push_back({.key = key});
  }
  hash_ = TxId::of(hashed);
  tag_ = load<wire::RosterTag>(hash_.bytes, 0) | 1U;
  return true;
}

std::optional<MakerIndex> Sheets::index_of(const MakerKey& key) const {
  const auto found = std::ranges::find(makers_, key, &OfMaker::key);
  if (found == makers_.end()) return std::nullopt;
  return static_cast<MakerIndex>(found - makers_.begin());
}

Bytes Sheets::signed_bytes(const wire::Sheet& sheet) const {
  const std::string_view label = "larkspur sheet";
  Bytes bytes(label.begin(), label.end());
  std::ranges::copy(network_, std::back_inserter(bytes));
  std::ranges::copy(hash_.bytes, std::back_inserter(bytes));
  wire::encode(sheet, bytes);
  bytes.resize(bytes.size() - sizeof(wire::Signature));
  return bytes;
}

wire::Sheet Sheets::sign(const MakerKeys& keys, std::uint64_t number,
                         std::shared_ptr<wire::Sheet::Contents> contents) const {
  wire::Signature& signature = contents->signature;
  wire::Sheet sheet{{tag_, index_of(keys.key()).value(), number}, std::move(contents)};
  signature = keys.sign(signed_bytes(sheet));
  return sheet;
}

bool Sheets::is_genuine(const wire::Sheet& sheet) const {
  const std::uint64_t claim = SaltedHasher{hash_.fingerprint().high}(
                                  std::array{std::uint64_t{sheet.name.maker}, sheet.name.number,
                                             std::uint64_t{std::bit_cast<std::uint32_t>(network_)}}) |
                              1U;
  if (sheet.contents->checked_as == claim) return true;
  const Bytes message = signed_bytes(sheet);
  if (crypto_sign_verify_detached(sheet.contents->signature.data(), message.data(), message.size(),
                                  makers_[sheet.name.maker].key.data()) != 0)
    return false;
  sheet.contents->checked_as = claim;
  return true;
}

void Sheets::add(Time now, const wire::Sheet& sheet) {
  OfMaker& maker = makers_[sheet.name.maker];
  maker.rate.spend(now, tuning::kTimeOfSheet);
  maker.numbers.add(sheet.name.number);
  maker.held.try_emplace(sheet.name.number, Held{sheet, now});
  while (maker.numbers.is_too_old(maker.held.begin()->first)) maker.held.erase(maker.held.begin());
}

bool Sheets::takes_more(Time now, MakerIndex maker) const {
  return !makers_[maker].rate.exceeds(now, 2 * std::int64_t{wire::kSheetsKept} * tuning::kTimeOfSheet);
}

const wire::Sheet* Sheets::find(MakerIndex maker, std::uint64_t number) const {
  const auto found = makers_[maker].held.find(number);
  return found == makers_[maker].held.end() ? nullptr : &found->second.sheet;
}

std::optional<Duration> Sheets::age(Time now, MakerIndex maker) const {
  if (makers_[maker].held.empty()) return std::nullopt;
  return now - makers_[maker].held.rbegin()->second.came_at;
}

}  // namespace larkspur
