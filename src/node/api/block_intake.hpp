// POST /v1/chain/blocks, from the request to its answer.
//
// Posts take turns, in the order in which they came. Each is parsed on a thread of its own and synced on the
// ledger's; only then does the relay see it. The 204 follows once the fates that the relay gave are on disk
// too, and that the time stands, if this block has shown so.
//
// If the block's parent is not the ledger's newest, the blocks after that parent are dropped first. A crash
// between the two steps leaves the ledger at the parent, and the chain's retry finishes the work.
//
// A part of a snapshot that is not the last is only put on disk. It drops no block. It is kept even if the
// ledger has that block, since the chain may leave the block and return to it before the last part.
//
// store/ledger/recent_blocks.hpp decides which blocks are new, repeats, or to be refused. Each post also
// tells the `Watch` whether the ledger is level with the chain. One that is not taken, for whatever reason,
// shows that it may not be.
//
// A small post can overtake a large one that was sent before it, as after a pause. If the large one's client
// has hung up, the chain may have dropped that block since. So it may not drop blocks, and is told
// `queue-full`. A client that merely closes its side after each post is never overtaken, if it posts one
// block at a time.
//
// A post that can't have a thread is parsed on the event loop. One whose parser throws is told `queue-full`.
#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <thread>

#include "node/api/block_json.hpp"
#include "node/api/chain_intake.hpp"
#include "node/http/http.hpp"
#include "store/disk/log_writer.hpp"
#include "store/store.hpp"
#include "watch/watch.hpp"

namespace larkspur {

class BlockIntake {
 public:
  // About four million ids, or two million accounts. A larger snapshot comes in parts.
  static constexpr std::size_t kLargestBody = std::size_t{256} << 20;
  static constexpr std::size_t kMostWaitingBytes = kLargestBody;
  static constexpr std::size_t kMostWaiting = 256;
  // With the one that has its turn, and one that is still arriving.
  static constexpr std::size_t kAllBodies = kMostWaitingBytes + 2 * kLargestBody;

  // A branch that is still shorter than the dropped one may have more blocks, though it does not say so.
  static constexpr Duration kUnannouncedBlockWait = 500ms;

  // As `Relay::hear_time`.
  using HearTime = std::function<void(std::optional<std::chrono::sys_seconds>, bool fresh, bool newest)>;

  BlockIntake(
      boost::asio::io_context& io, const NodeProgram& program, Store& store, Watch& watch,
      HearTime hear_time = [](auto, bool, bool) {}, bool needs_time = false, bool checks_accounts = false)
      : io_(io),
        program_(program),
        store_(store),
        watch_(watch),
        hear_time_(std::move(hear_time)),
        needs_time_(needs_time),
        steps_(io, StepJson(program, store.chain(), checks_accounts), store, watch, hear_time_) {}

  ChainIntake& steps() { return steps_; }

  // For `Api::prepare`. The caller has borne the chain's token.
  PreparedRequest prepare(const HttpRequest& request);
  // The chain's software began a post, which was refused, broke off or stalled before its turn.
  void post_missed();
  // Call once the relay has been told all that `Store::poll` said, and is not `reviewing`.
  void store_changed();
  void disk_failed();
  // Answers the posts that wait, since a large one takes seconds.
  void stop();
  // Calls `read` at once, or else as soon as the ledger no longer holds part of a block.
  void between_blocks(std::function<void()> read);
  // A new branch may come as several blocks. Until this time, its next one is expected.
  Time branch_goes_on_until() const { return branch_goes_on_until_; }

 private:
  struct Post {
    std::string body;
    HttpReply reply;
    Time came_at;
    bool may_be_stale = false;  // it was overtaken, and its client has closed its side
    bool is_outdated = false;   // a later post was missed
    bool is_newest = false;     // of the chain, as far as its software knows
  };
  struct Saving {
    std::optional<std::uint64_t> last_write;  // known once the relay has seen all of it
    Duration wait_for_next{};                 // of its branch
  };

  // A snapshot that resets the ledger waits until shops can read of that.
  struct Reset {
    Block snapshot;
    store::Place gap_ends;
  };

  void enqueue(Post post);
  void start_next();
  void parse();
  void parse_failed(const std::exception& error);
  void parsed(tl::expected<PostedBlock, BadField> posted);
  void finish(HttpResponse response);

  boost::asio::io_context& io_;
  const NodeProgram& program_;
  Store& store_;
  Watch& watch_;
  HearTime hear_time_;
  bool needs_time_;
  ChainIntake steps_;
  std::deque<Post> posts_;  // the first is having its turn
  std::size_t waiting_bytes_ = 0;
  Time last_came_at_ = kLongAgo;
  std::optional<Saving> saving_;
  std::optional<Reset> reset_;
  std::vector<std::function<void()>> readers_;  // one for each connection at most
  std::uint64_t dropped_height_ = 0;            // of the branch that the last reorganisation left
  Time branch_goes_on_until_ = kLongAgo;
  bool disk_failed_ = false;
  std::string being_parsed_;  // the parser's alone, until it has posted its result
  std::jthread parser_;
};

}  // namespace larkspur
