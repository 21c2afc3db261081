// Runs the stand-in chain beside a testnet, on a thread of its own and through the nodes' HTTP APIs alone.
//
// On a cluster every machine runs a copy of it. Each publishes what its followed nodes and makers have said.
// Machine 0 puts that news in order with the blocks and publishes it again, and the other copies repeat it.
#pragma once

#include "lab/testnet/chain/block_feed.hpp"
#include "lab/testnet/chain/chain_news.hpp"

namespace larkspur::lab {

class LocalChain {
 public:
  // It starts at once. It makes the first block when the makers serve, and gives it to each node that does.
  LocalChain(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network);
  ~LocalChain() { stop(); }

  // Throws if a node has broken the API's format.
  void check_health() const;
  void stop() { worker_.stop(); }
  // Whether this copy has had every block that was due.
  bool is_current() const { return shared_.stopwatch.now() < next_block_at_.load(); }
  // Once it has stopped.
  const Settlements& settlements() const { return chain_.settlements(); }
  void add_to(Settlements& settlements, std::vector<Witnessed>& witnessed) const;

 private:
  struct Stream {
    Duration since = kForever;  // its node has been in touch
    std::string epoch{};
    std::uint64_t cursor = 0;
    Duration read_at = Duration::min();
    bool reading = false;
  };
  struct Maker {
    const BlockFeed* feed = nullptr;
    std::optional<MakerKey> key{};
    Duration key_at = Duration::min(), draft_at = Duration::min();  // kForever while an answer is awaited
    BlockNumber drafted_on = 0;
  };

  ChainNews::Time news_time() const { return std::chrono::floor<ChainNews::Time>(shared_.stopwatch.now()); }
  Duration unix_time_at_start() const;
  RawTx body_of(TxIndex tx) const;
  std::chrono::sys_seconds expiry_of(TxIndex tx) const;
  BlockNumber oldest_needed() const;
  void take_turn();
  void make_block(Duration at);
  // What this machine's nodes have said.
  void report(const ChainNews& news);
  void take(const ChainNews& news);
  std::vector<ChainNews> news_from(std::size_t machine);
  void recall_news();
  void read_stream(StandInChain::Followed followed, Duration now);
  void take_page(NodeIndex node, const ApiClient::Reply& reply);
  void read_key(Maker& maker, Duration now);
  void read_draft(Maker& maker, ChainNews::Time now);
  void fail(std::string why);

  const Placement& placement_;
  StandInChain chain_;
  BlockFeed::Shared shared_;
  std::atomic<Duration> next_block_at_{Duration::min()};
  Workers worker_{1};
  ApiClient client_{worker_.next()};
  asio::steady_timer timer_{client_.loop()};
  std::deque<BlockFeed> feeds_;
  std::map<NodeIndex, Stream> streams_;
  std::vector<Maker> makers_;                       // those on this machine
  std::map<std::size_t, ChainNewsReader> readers_;  // by machine
  std::vector<bool> reported_;                      // by transaction

  mutable std::mutex mutex_;
  std::optional<std::string> failure_;
};

}  // namespace larkspur::lab
