#include "node/api/block_intake.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

namespace larkspur {
namespace {

HttpResponse no_disk() { return HttpResponse::problem(503, "disk-failed", "The disk failed."); }

HttpResponse gap_after(std::uint64_t height) {
  return HttpResponse::problem(
      409, "height-gap",
      fmt::format("This node is at height {}. Send block {} next, or a snapshot.", height, height + 1),
      {{"height", height}});
}

}  // namespace

void BlockIntake::post(const HttpRequest& request, HttpReply reply) {
  if (disk_failed_) return reply(no_disk());
  if (posts_.size() == kMostWaiting || waiting_bytes_ + request.body.size() > kMostWaitingBytes) {
    return reply(HttpResponse::problem(503, "queue-full", "Too many blocks are waiting for the disk."));
  }
  posts_.push_back({std::string(request.body), std::move(reply)});
  waiting_bytes_ += request.body.size();
  if (posts_.size() == 1) start_next();
}

void BlockIntake::start_next() {
  std::string body = std::move(posts_.front().body);
  waiting_bytes_ -= body.size();
  parser_ = std::jthread([this, body = std::move(body)]() mutable {
    auto posted = parse_block(std::exchange(body, {}));
    boost::asio::post(io_, [this, posted = std::move(posted)]() mutable { parsed(std::move(posted)); });
  });
}

void BlockIntake::parsed(tl::expected<PostedBlock, std::string> posted) {
  if (disk_failed_) return;
  if (!posted) return finish(HttpResponse::problem(400, "bad-request", posted.error()));
  const std::uint64_t height = store_.ledger().height();
  if (posted->block.height <= height) return finish({.status = 204});
  if (posted->block.height != height + 1 && !posted->snapshot) return finish(gap_after(height));
  saving_ = Saving{posted->block.height};
  store_.save_block(std::move(posted->block));
}

void BlockIntake::store_changed() {
  if (!saving_ || store_.ledger().height() != saving_->height) return;
  if (!saving_->last_write) saving_->last_write = store_.ledger_writes_begun();
  if (store_.ledger_writes_done() < saving_->last_write) return;
  saving_.reset();
  finish({.status = 204});
}

void BlockIntake::finish(HttpResponse response) {
  const HttpReply reply = std::move(posts_.front().reply);
  posts_.pop_front();
  if (!posts_.empty()) start_next();
  reply(std::move(response));
}

void BlockIntake::disk_failed() {
  disk_failed_ = true;
  saving_.reset();
  for (const Post& post : std::exchange(posts_, {})) post.reply(no_disk());
}

}  // namespace larkspur
