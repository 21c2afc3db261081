// Runs the stand-in chain beside a testnet, on a thread of its own and through the nodes' HTTP APIs alone.
//
// On a cluster every machine runs a copy of it. The machine of the followed node publishes what that shows.
// Machine 0 puts that in order with the blocks and publishes those *steps*, which the other copies repeat.
#pragma once

#include "lab/testnet/chain/block_feed.hpp"

namespace larkspur::lab {

class LocalChain {
 public:
  // It starts at once, and gives each node the first block as soon as that node serves.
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
  // Machine 0 sends one for each payment to every machine, so it is small.
  struct Step {
    using Time = std::chrono::duration<std::int32_t, std::milli>;
    Time at{};
    TxIndex tx = kUnknownTx;  // which was seen; with none, a block was made
  };

  Step::Time step_time() const { return std::chrono::floor<Step::Time>(shared_.stopwatch.now()); }
  void take_turn();
  void take(const Step& step);
  void publish(const Step& step);
  std::vector<Step> steps_from(std::size_t machine);
  void read_stream(Duration now);
  void take_page(const ApiClient::Reply& reply);
  void fail(std::string why);

  const Placement& placement_;
  StandInChain chain_;
  BlockFeed::Shared shared_;
  std::atomic<Duration> next_block_at_{Duration::min()};
  Workers worker_{1};
  ApiClient client_{worker_.next()};
  asio::steady_timer timer_{client_.loop()};
  std::deque<BlockFeed> feeds_;

  std::pair<NodeIndex, Duration> followed_{kNoNode, kForever};  // and since when it has been in touch
  std::uint64_t cursor_ = 0;
  std::string epoch_;
  Duration read_at_{};
  bool reading_ = false;
  std::map<std::size_t, std::size_t> steps_read_;  // by machine

  mutable std::mutex mutex_;
  std::optional<std::string> failure_;
};

}  // namespace larkspur::lab
