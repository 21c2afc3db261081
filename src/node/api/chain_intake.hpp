// The chain's requests, from the request to its answer: GET and POST /v1/chain, and PUT /v1/chain/snapshot.
//
// Requests take turns at the store, in the order in which they came. A step is parsed on a thread of its own.
// Its 200 follows once the store has it, the relay has reviewed the pool by it, and shops can read its
// events. A read takes a turn too, so that it shows what became of a step whose answer the chain has lost.
//
// A snapshot takes one turn when its first line has come, and one after its last. In between it streams into
// the store. A later snapshot takes the place of one that is still streaming, whose sender may have hung.
//
// Each request also tells the `Watch` whether the ledger is level with the chain. A step that is not taken,
// for whatever reason, shows that it may not be.
#pragma once

#include <boost/asio/io_context.hpp>
#include <list>
#include <thread>

#include "link/clock.hpp"
#include "node/api/snapshot_reader.hpp"
#include "store/events/shop_events.hpp"
#include "store/store.hpp"
#include "watch/watch.hpp"

namespace larkspur {

class ChainIntake {
 public:
  static constexpr std::size_t kLargestStep = SnapshotReader::kLongestLine;
  static constexpr std::size_t kMostWaitingBytes = kLargestStep;
  static constexpr std::size_t kMostWaiting = 256;
  // With the one that has its turn, and one that is still arriving.
  static constexpr std::size_t kAllBodies = kMostWaitingBytes + 2 * kLargestStep;

  // A flood of sales must not hold up the chain, and only its `newest` step waits at all. A page of events
  // that is behind says so.
  static constexpr Duration kLongestWaitForEvents = std::chrono::seconds(1);

  // As `Relay::hear_time`.
  using HearTime = std::function<void(bool newest, bool has_blocks, Duration waited)>;

  ChainIntake(boost::asio::io_context& io, StepJson json, Store& store, Watch& watch, HearTime hear_time);
  ~ChainIntake();

  // The caller has borne the chain's token. The last two are for `Api::prepare`.
  void read(HttpReply reply) { admit({Request::Kind::kRead, std::move(reply)}); }
  PreparedRequest prepare_step(const HttpRequest& request);
  PreparedRequest prepare_snapshot(const HttpRequest& request);
  // The chain's software began a step, which was refused, broke off or stalled before its turn.
  void step_missed();
  // Call once the relay has been told all that `Store::poll` said, and is not `reviewing`.
  void store_changed();
  void disk_failed();
  // Refuses the requests that wait, since a large one takes seconds. The step that the store already has may
  // be committed, so it gets its 200 or no answer.
  void stop();
  // Calls `read` at once, or else as soon as the pool has been reviewed by all of a step.
  void between_steps(std::function<void()> read);
  // Whether the step that has its turn drops blocks. Meanwhile the pool may be of neither branch.
  bool is_forking() const {
    return !turns_.empty() && turns_.front()->drops.first < turns_.front()->drops.second;
  }
  // Whether the relay has been told some of such a step, and not all.
  bool is_between_branches() const { return is_forking() && watch_.half_applied() && !has_failed_; }

 private:
  struct Request {
    enum class Kind : std::uint8_t { kRead, kStep, kSnapshot };

    Kind kind = Kind::kRead;
    HttpReply reply;  // none once it is answered
    std::string body{};
    Time came_at = kLongAgo;   // of a snapshot too, it is the first byte that counts
    bool is_outdated = false;  // a later step was missed
    bool is_at_store = false;
    bool newest = false;
    bool has_blocks = false;
    std::pair<std::uint64_t, std::uint64_t> drops{};  // the blocks above the first height, up to the second
    std::optional<BadField> unlisted_sender{};
    std::shared_ptr<BodyStream> stream{};
    std::optional<SnapshotReader> reader{};
    std::optional<Step> head{};
    std::unique_ptr<SnapshotSink> sink{};
    std::jthread worker{};  // while it runs, `body`, `reader` and what `sink` points to are its alone
  };
  using Requests = std::list<Request>;
  using Place = Requests::iterator;

  void admit(Request request);
  // Runs `work` on the request's thread. It returns what the event loop does next.
  void off_the_loop(Place request, std::function<std::function<void()>()> work);
  void await_turn(Place request);
  void begin_turn();
  void end_turn();
  void take_step(Place request, StepJson::Read<StepJson::Posted> posted);
  void begin_snapshot(Place request);
  void taken(const StepOutcome& outcome);
  void answer(Request& request, HttpResponse response);
  // Answers it, ends any turn that it has, and forgets it.
  void finish(Place request, HttpResponse response);
  bool events_show();
  void release_readers();

  boost::asio::io_context& io_;
  StepJson json_;
  Store& store_;
  Watch& watch_;
  HearTime hear_time_;
  std::function<HttpResponse()> closed_;  // the answer to everything, once it is set
  std::deque<Place> turns_;               // the first is having its turn
  bool is_taken_ = false;                 // that one, by the store
  std::optional<Time> shows_by_;          // once the relay has heard its time
  std::optional<std::uint64_t> events_end_;
  bool has_failed_ = false;                     // the disk
  std::vector<std::function<void()>> readers_;  // one for each connection at most
  std::size_t waiting_bytes_ = 0;
  Alarm alarm_;
  Requests requests_;
};

}  // namespace larkspur
