// What a seed makes happen. Any part of a script is a script too, so one that fails can be shrunk.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace larkspur::model {

// stories.txt has these numbers.
enum class Act : std::uint8_t {
  kPayHere,      // a wallet submits a new payment
  kPayByPeer,    // the peers push one
  kPayUnheard,   // the network gets one, and the node does not
  kPayInSecret,  // only the makers of blocks get one
  kRepeat,       // a wallet submits an earlier payment
  kPushAgain,    // the peers push an earlier payment
  kFollow,
  kBlock,
  kUntoldBlock,  // the chain's software does not post it yet
  kQuietBlocks,  // five, or over a hundred
  kFork,
  kUntoldFork,
  kCatchUp,  // by plain steps, or a heartbeat
  kSnapshot,
  kWait,
  kSleep,  // the machine is suspended
  kRestart,
  kLongStop,
  kReset,
  kSetClock,
  kSetClockRight,
  kChangePeers,
  kAudit,        // half a minute with honest peers, after which nothing may be owed
  kChangeWatch,  // it has no weight, and is put between the others
  kSqueeze,      // likewise: something else takes most of the disk, while the chain posts
  kDayOfBlocks,  // after which every old file must have gone
  kBadPost,      // the chain posts what the node must refuse
  kBackUp,
  kRestore,  // the last backup, or an empty folder
};
inline constexpr std::size_t kActs = static_cast<std::size_t>(Act::kAudit) + 1;

struct Step {
  Act act = Act::kWait;
  std::uint64_t dice = 0;      // decide its details, and the order of threads
  std::size_t dies_after = 0;  // so many writes and syncs, unless this is 0
  bool checked = true;         // Readers hurry the disk, so they don't come after every step.
};

struct Script {
  std::uint64_t final_depth = 0;  // as in `ReferenceChain`
  std::vector<Step> steps;
  bool has_watches = false;
  bool tries_the_disk = false;
  bool has_mishaps = false;
  bool has_damage = false;
  bool starts_from_zeros = false;
  bool ruins_all = false;
  std::optional<std::size_t> accounts_held{};  // as in `TestedNode::Start`
};

// From here on, shop 0 reads a watch, and a processor has another.
inline constexpr std::uint64_t kFirstSeedWithWatches = 100'000'000;
// From here on, the chain also has a crowd of accounts, the disk is short at times, and a run ends with a day
// of blocks.
inline constexpr std::uint64_t kFirstSeedThatTriesTheDisk = 200'000'000;
// From here on it has mishaps instead: wipes, restores, and steps that must be refused.
inline constexpr std::uint64_t kFirstSeedWithMishaps = 300'000'000;
// From here on, each orderly stop also ruins one copy of a file of the outbox. That must change no answer.
inline constexpr std::uint64_t kFirstSeedWithDamage = 400'000'000;
// From here on, half of the snapshots build on nothing, and many ledgers have forgotten their first blocks.
// The disk is short at times too.
inline constexpr std::uint64_t kFirstSeedFromZeros = 500'000'000;
// From here on, half of the orderly stops also ruin a file of the pool, and each reset is damage to the
// tables.
inline constexpr std::uint64_t kFirstSeedThatRuinsAll = 600'000'000;
// From here on the bands begin again, with a ledger that a start does not wait for, or that memory can't
// hold.
inline constexpr std::uint64_t kFirstSeedWithALargeLedger = 1'000'000'000'000;

// Each seed leaves out some kinds of step and favours others, which finds more than one mixture would.
Script script_of(std::uint64_t seed);
// A script as a line of stories.txt, but for its name. The seed only names its band.
std::string text_of(std::uint64_t seed, const Script& script);
Script read_script(std::istream& text);
// The shortest that it can find with that kind of wrong answer.
Script shrink(Script script, const std::string& kind);

}  // namespace larkspur::model
