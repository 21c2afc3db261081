// The public nodes that may be handed a proxied payment, and the order in which each key turns to them.
//
// They are learned from the seeds, through the proxy, and from nobody else. Spies know a good part of the
// node's own address book, so visits to those addresses would show whose payment it is.
//
// A seed could give each asker addresses of its own, and recognise that asker's payments by where they go. So
// an address counts only if two seeds name it. One liar can then add no address that an honest seed has not
// named, and remove none that two have. It can still choose among those that one honest seed names, which
// matters less the more seeds there are. Six are enough. A lone seed has to be believed.
//
// Nobody is authenticated, so a bad exit can answer in a seed's place. A seed is therefore asked in *rounds*,
// by five circuits at once, and is taken to have named what four of them bring.
//
// Bad exits still win a round now and then, and so make a second liar. But honest lists overlap about
// equally. So what only one pair of seeds names is dropped, if it is over twice as much as any two others
// share. That takes four lists.
//
// Honest seeds give everybody the same answer, so all nodes have much the same list. Each seed is asked again
// at random times, which have nothing to do with the node's payments or restarts.
//
// None counts until most seeds have answered, and three at least if there are so many. While too few count,
// the seeds themselves are recipients as well.
#pragma once

#include "larkspur/protocol/random.hpp"
#include "peers/banned_ranges.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class Recipients {
 public:
  // With fewer addresses than this, the seeds are added.
  static constexpr std::size_t kEnough = 16;
  static constexpr Duration kMeanRefresh = std::chrono::hours(2);
  static constexpr unsigned kAsksInARound = 5;

  struct Choice {
    Destination to;
    std::uint64_t rank = 0;
  };

  // `saved` is what `poll_save` last gave. `random` must outlive it.
  Recipients(Time now, std::size_t seeds, bool local_addresses, ByteView saved, Random& random);

  // A seed that is due to be asked for addresses. The caller must report `answered` or `failed`.
  std::optional<SeedIndex> poll_seed(Time now);
  Time deadline() const;
  void answered(Time now, SeedIndex seed, std::vector<NetAddress> addresses);
  void failed(Time now, SeedIndex seed);
  // The node's own address is no recipient.
  void exclude(const NetAddress& address);
  // Nor are these, until the next call.
  void ban(const BannedRanges& ranges);

  // The recipient that follows rank `after` in this key's order, and is not `in_use`. The order is a circle.
  // It is drawn from a lasting secret, so spies that are not among a key's first recipients never will be.
  std::optional<Choice> next(const Sender& key, std::uint64_t after,
                             std::span<const Destination> in_use) const;
  // Whom to probe: each recipient in turn, and each seed in turn at every fourth call.
  std::optional<Destination> next_to_probe();
  std::size_t seeds() const { return seeds_.size(); }
  std::size_t size() const { return all_.size(); }
  std::optional<Bytes> poll_save();

 private:
  struct Seed {
    std::vector<NetAddress> named;  // sorted
    Time ask_at{};
    bool settled = false;  // `named` is not its first list
    unsigned retries = 0;
    unsigned failed_rounds = 0;  // in a row
    // The present round.
    unsigned to_ask = 0;
    unsigned awaited = 0;
    bool believed = false;
    std::vector<std::vector<NetAddress>> answers;
  };

  bool restore(ByteView saved);
  void believe_if_agreed(Seed& seed);
  void finish_ask(Time now, Seed& seed);
  void count_votes();

  Random& random_;
  bool local_addresses_;
  RandomSeed secret_{};
  std::vector<Seed> seeds_;
  std::vector<Destination> all_;
  std::optional<NetAddress> own_;
  BannedRanges banned_;
  std::uint64_t probes_ = random_.below(UINT32_MAX);
  bool unsaved_ = false;
};

}  // namespace larkspur
