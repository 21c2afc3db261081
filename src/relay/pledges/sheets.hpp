// The checked sheets that a node holds: each maker's newest, under the one roster that its ledger names.
//
// A signature covers the network and the roster's whole hash. So a sheet counts under no other roster, and a
// maker that has joined is never passed over.
//
// Only a maker can add to this. It can make it hold `wire::kSheetsKept` sheets of 64 KiB, and replace one in
// each `tuning::kTimeOfSheet`.
#pragma once

#include <map>

#include "larkspur/chain.hpp"
#include "larkspur/protocol/random.hpp"
#include "relay/containers/token_bucket.hpp"
#include "relay/pledges/sheet_numbers.hpp"

namespace larkspur {

// A maker's place in the roster.
using MakerIndex = std::uint8_t;

class MakerKeys {
 public:
  explicit MakerKeys(const RandomSeed& secret);

  const MakerKey& key() const { return key_; }
  wire::Signature sign(ByteView message) const;

 private:
  MakerKey key_{};
  std::array<std::uint8_t, 64> expanded_{};
};

class Sheets {
 public:
  explicit Sheets(NetworkName network) : network_(network) {}

  // Returns whether that is a change, which drops all sheets. A key that is listed twice counts once.
  bool set_roster(const std::optional<Roster>& roster);
  // 0 if there is no roster.
  wire::RosterTag tag() const { return tag_; }
  MakerIndex makers() const { return static_cast<MakerIndex>(makers_.size()); }
  const MakerKey& key_of(MakerIndex maker) const { return makers_[maker].key; }
  std::optional<MakerIndex> index_of(const MakerKey& key) const;

  wire::Sheet sign(const MakerKeys& keys, std::uint64_t number,
                   std::shared_ptr<wire::Sheet::Contents> contents) const;
  // These take a sheet with this roster's tag, and a maker that is in it.
  bool is_genuine(const wire::Sheet& sheet) const;
  void add(Time now, const wire::Sheet& sheet);

  // Whether the maker has kept to its rate, so that one more may be fetched.
  bool takes_more(Time now, MakerIndex maker) const;
  const SheetNumbers& numbers(MakerIndex maker) const { return makers_[maker].numbers; }
  const wire::Sheet* find(MakerIndex maker, std::uint64_t number) const;
  // When that one came, which it must hold.
  Time came_at(MakerIndex maker, std::uint64_t number) const {
    return makers_[maker].held.at(number).came_at;
  }
  // Since its newest came.
  std::optional<Duration> age(Time now, MakerIndex maker) const;

 private:
  struct Held {
    wire::Sheet sheet;
    Time came_at;
  };
  struct OfMaker {
    MakerKey key{};
    std::map<std::uint64_t, Held> held{};
    SheetNumbers numbers{};
    TokenBucket rate{};
  };

  Bytes signed_bytes(const wire::Sheet& sheet) const;

  NetworkName network_;
  std::optional<Roster> roster_;
  TxId hash_;
  wire::RosterTag tag_ = 0;
  std::vector<OfMaker> makers_;
};

}  // namespace larkspur
