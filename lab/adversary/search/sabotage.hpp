// How an adversary spoils the services that one peer expects of it.
//
// There are five services, and each can be edited and delayed. The withholder and the delaying spy are fixed
// choices among these. The traitor searches through them.
#pragma once

#include <string>

#include "larkspur/protocol/random.hpp"
#include "larkspur/settings.hpp"

namespace larkspur::lab {

struct Treatment {
  enum class Edit : std::uint8_t {
    kNone,
    kThin,  // leaves out two transactions in five, and all adversaries leave out the same ones
    kEmpty,
    kFalsify,  // `Sabotage` says how, for each service
  };
  static constexpr Duration kNeverSent = Duration::max();

  Edit edit = Edit::kNone;
  Duration delay{};
};

struct Sabotage {
  enum class Stems : std::uint8_t { kRelayed, kSwallowed, kEchoed };
  // Watermarks that run fast hide every queue and delay. Those that run slow feign one that keeps growing.
  enum class Dates : std::uint8_t { kTrue, kFast, kSlow };
  static constexpr std::size_t kBytes = 6;

  // Any bytes will do. Zeros spoil nothing.
  static Sabotage decode(std::span<const std::uint8_t, kBytes> bytes);
  static Sabotage withholding(const Settings& settings, Random& random);
  static Sabotage delaying(const Settings& settings, Random& random);
  std::string describe() const;

  Treatment pushes;   // false ones are offers. Their delay grows slowly, so that no count of them dips.
  Treatment offers;   // false ones name as many transactions, but old ones
  Treatment answers;  // to requests. False ones bring one body over and over.
  Treatment tallies;  // false ones are noise, in as many buckets as the wire allows
  Treatment pages;    // false ones name invented transactions, and never come to an end
  Stems stems = Stems::kRelayed;
  Dates dates = Dates::kTrue;
  bool claims_to_be_near = false;  // which wins it a share to push
  bool claims_to_be_full = false;
};

}  // namespace larkspur::lab
