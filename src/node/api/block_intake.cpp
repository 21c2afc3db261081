#include "node/api/block_intake.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "link/clock.hpp"
#include "node/service/logging.hpp"
#include "store/events/shop_events.hpp"
#include "store/ledger/snapshot_parts.hpp"

namespace larkspur {
namespace {

HttpResponse no_disk() { return HttpResponse::problem(503, "disk-failed", "The disk failed."); }

// A 409 that tells the chain where this node is.
HttpResponse out_of_step(const Store& store, std::string_view code, std::string_view advice) {
  const std::uint64_t height = store.ledger().height();
  boost::json::object members{{"height", height}};
  if (const auto tip = store.tip()) members["hash"] = to_hex(*tip);
  return HttpResponse::problem(409, code, fmt::format("This node is at height {}. {}", height, advice),
                               members);
}

// Nothing for a new block.
std::optional<HttpResponse> immediate_answer(const store::Placement& placement, const Store& store) {
  using enum store::Placement::Kind;
  switch (placement.kind) {
    case kNew:
      break;
    case kRepeat:
      return HttpResponse{.status = 204};
    case kGap:
      return out_of_step(store, "height-gap",
                         fmt::format("Send block {} next, or a snapshot.", store.ledger().height() + 1));
    case kUnknownParent:
      return out_of_step(
          store, "unknown-parent",
          "The parent is none of its recent blocks, so send the parent first. A snapshot's "
          "parent must be a block that this node has, or zeros if it lists every account. If the "
          "chain has branched further back than the node remembers, send such a snapshot of its "
          "newest block. If that is refused too, stop the node, remove the ledger-* files from "
          "its data folder, start it, and send the snapshot again.");
    case kWrongHeight:
      return HttpResponse::problem(400, "bad-request", "`height` must be one more than the parent's.");
    case kDiffers:
      return out_of_step(store, "block-differs",
                         "It has a different block at that height. To replace that one, send `hash` and "
                         "`parent` with every block.");
    case kMissingPart:
      return out_of_step(
          store, "missing-part",
          "It lacks an earlier part of this snapshot, or this one's number. Start again from `part` 1.");
    case kNoRoom:
      return HttpResponse::problem(
          503, "queue-full",
          "The node's disk has no room for this block. Free some space, and send it again.");
    case kTooLarge:
      return HttpResponse::problem(
          413, "too-large",
          fmt::format("The parts of a snapshot may have {} ids and accounts in all. Send one of an earlier "
                      "height first.",
                      store::SnapshotParts::kMostItems));
  }
  return std::nullopt;
}

}  // namespace

PreparedRequest BlockIntake::prepare(const HttpRequest& request) {
  return [this, body = request.take_body(), has_closed = request.client_has_closed()](
             const HttpRequest& same, HttpReply reply) mutable {
    enqueue({std::move(body), std::move(reply), monotonic_time(),
             has_closed && last_came_at_ > same.awaited_since});
  };
}

void BlockIntake::post_missed() {
  steps_.step_missed();
  for (Post& earlier : posts_) earlier.is_outdated = true;
}

void BlockIntake::enqueue(Post post) {
  if (disk_failed_) return post.reply(no_disk());
  if (posts_.size() == kMostWaiting || waiting_bytes_ + post.body.size() > kMostWaitingBytes) {
    post_missed();
    return post.reply(HttpResponse::problem(503, "queue-full", "Too many blocks are waiting for the disk."));
  }
  last_came_at_ = post.came_at;
  waiting_bytes_ += post.body.size();
  posts_.push_back(std::move(post));
  if (posts_.size() == 1) start_next();
}

void BlockIntake::start_next() {
  watch_.block_waiting_since(posts_.front().came_at);
  being_parsed_ = std::move(posts_.front().body);
  waiting_bytes_ -= being_parsed_.size();
  try {
    parser_ = std::jthread([this] { parse(); });
  } catch (const std::system_error&) {
    parse();  // the system allows no more threads
  }
}

void BlockIntake::parse() {
  try {
    auto posted = parse_block(program_, std::exchange(being_parsed_, {}));
    boost::asio::post(io_, [this, posted = std::move(posted)]() mutable { parsed(std::move(posted)); });
  } catch (const std::exception& error) {
    boost::asio::post(io_, [this, error = std::runtime_error(error.what())] { parse_failed(error); });
  }
}

void BlockIntake::parse_failed(const std::exception& error) {
  log_exception("a block", error);
  if (disk_failed_) return;
  finish(HttpResponse::problem(503, "queue-full", "The node failed to read this block. Send it again."));
}

void BlockIntake::parsed(tl::expected<PostedBlock, BadField> posted) {
  if (disk_failed_) return;
  if (!posted) return finish(posted.error().response());
  if (needs_time_ && !posted->block.time && !posted->block.partial)
    return finish(HttpResponse::bad_field(
        "time", "must say when consensus made the block, in seconds since the epoch"));
  const store::Placement placement = store_.place_block(posted->block);
  const std::uint64_t height = store_.ledger().height();
  auto answer = immediate_answer(placement, store_);
  if (posted->block.partial && (!answer || answer->status == 204)) {
    if (!answer || posted->catching_up) watch_.ledger_behind();
    saving_ = Saving{};
    return store_.save_part(std::move(posted->block));
  }
  if (!answer && placement.after != height && posts_.front().may_be_stale) {
    return finish(
        HttpResponse::problem(503, "queue-full", "Another block overtook this one. Send it again."));
  }
  const bool behind = posted->catching_up || placement.is_older;
  if (behind) watch_.ledger_behind();
  posts_.front().is_newest = !behind && (!answer || posted->block.height == height);
  if (!answer || answer->status == 204) {
    auto time = posted->block.time;
    if (time) *time += std::chrono::floor<std::chrono::seconds>(monotonic_time() - posts_.front().came_at);
    hear_time_(time, !answer && !behind, posts_.front().is_newest);
  }
  if (answer && (answer->status != 204 || !posted->block.since)) return finish(std::move(*answer));
  saving_ = Saving{};
  if (answer) return store_.save_part(std::move(posted->block));
  if (placement.after != height) dropped_height_ = height;
  if (placement.after != height || monotonic_time() < branch_goes_on_until_) {
    branch_goes_on_until_ = kNever;
    if (posted->block.height < dropped_height_) saving_->wait_for_next = kUnannouncedBlockWait;
    if (posted->catching_up) saving_->wait_for_next = Watch::kLongestBlockWait;
  }
  if (placement.after == height) return store_.save_block(std::move(posted->block));
  log_event(spdlog::level::info, "reorganisation", {{"from", height}, {"to", placement.after}},
            fmt::format("the chain has dropped blocks {} to {}", placement.after + 1, height));
  if (!placement.is_reset) return store_.reorganise(placement.after, std::move(posted->block));
  const store::Place gap_ends = store_.events().announce_reset(posted->block.height);
  reset_ = Reset{std::move(posted->block), gap_ends};
  store_.wake();
}

void BlockIntake::store_changed() {
  steps_.store_changed();
  if (!watch_.half_applied()) {
    for (const auto& read : std::exchange(readers_, {})) read();
  }
  if (!saving_ || store_.ledger_busy()) return;
  if (reset_) {
    if (store_.events().log().is_synced(reset_->gap_ends))
      store_.reorganise(0, std::exchange(reset_, std::nullopt).value().snapshot);
    return;
  }
  watch_.block_ended();
  for (const auto& read : std::exchange(readers_, {})) read();
  if (branch_goes_on_until_ == kNever) branch_goes_on_until_ = monotonic_time() + saving_->wait_for_next;
  if (!saving_->last_write) saving_->last_write = store_.ledger_writes_begun();
  if (store_.ledger_writes_done() < saving_->last_write || store_.is_saving_clock()) return;
  saving_.reset();
  finish({.status = 204});
}

void BlockIntake::between_blocks(std::function<void()> read) {
  watch_.half_applied() && !disk_failed_ ? readers_.push_back(std::move(read)) : read();
}

void BlockIntake::finish(HttpResponse response) {
  const HttpReply reply = std::move(posts_.front().reply);
  if (response.status != 204) {
    watch_.ledger_behind();
  } else if (posts_.front().is_newest && !posts_.front().is_outdated) {
    watch_.block_taken(read_clocks(), posts_.front().came_at);
  }
  watch_.block_waiting_since(kNever);
  posts_.pop_front();
  if (!posts_.empty()) start_next();
  reply(std::move(response));
}

void BlockIntake::stop() {
  steps_.stop();
  for (Post& post : posts_) {
    std::exchange(post.reply, [](const HttpResponse&) {})(
        HttpResponse::problem(503, "queue-full", "The node is stopping. Send the block again."));
  }
}

void BlockIntake::disk_failed() {
  disk_failed_ = true;
  steps_.disk_failed();
  watch_.ledger_behind();
  saving_.reset();
  for (const auto& read : std::exchange(readers_, {})) read();
  for (const Post& post : std::exchange(posts_, {})) post.reply(no_disk());
}

}  // namespace larkspur
