#include "tests/model/chain_software.hpp"

#include <boost/json/serialize.hpp>

#include "tests/model/checks/crowd.hpp"

namespace larkspur::model {
namespace {

// Only posts that must never count list this account.
std::string ghost_key() { return std::string(64, 'f'); }

boost::json::object with_ghost(boost::json::object request) {
  request["accounts"].emplace_array().push_back({{"key", ghost_key()}, {"balance", 1}, {"next_nonce", 0}});
  return request;
}

}  // namespace

void ChainSoftware::post_blocks(TestedNode& node) {
  const std::uint64_t common = common_height(), tip = chain_.tip().height;
  if (tip == 0) return;
  if (common == tip) {
    model_.transcript.note("the chain repeats its last post");
    unanswered_ = model_.ledger.tip();
    is_new_ = false;
    return send(node);
  }
  model_.transcript.note("the chain posts blocks {} to {}", common + 1, tip);
  for (std::uint64_t height = common + 1; height <= tip; ++height) begin(node, chain_.at(height), 1);
}

void ChainSoftware::post_snapshot(TestedNode& node, std::uint64_t builds_on, std::uint64_t since,
                                  std::size_t parts) {
  const Post post = chain_.snapshot(builds_on, since);
  model_.transcript.note("the chain posts {} snapshot at {}, on block {}, since {}, in {} part(s)",
                         post.complete() ? "a complete" : "an INCOMPLETE", post.height, post.builds_on, since,
                         parts);
  begin(node, post, parts);
}

void ChainSoftware::begin(TestedNode& node, const Post& post, std::size_t parts) {
  room_needed_ = with_crowd_ ? Crowd::room_for(post, model_.ledger.tip().height) : 0;
  resets_ = post.since && post.builds_on == 0 && model_.ledger.may_have_forgotten_blocks();
  if (resets_) model_.reset_ledger();
  if (resets_ || post.builds_on < model_.ledger.tip().height) {
    model_.drop_above(post.builds_on);
    for (Shop& shop : shops_) shop.blocks_dropped();
  }
  model_.tell(post);
  const bool hides =
      post.since && (chain_.snapshot(post.builds_on, post.builds_on).listed & ~post.listed).any();
  for (Shop& shop : shops_) shop.posting(post, hides);
  unanswered_ = post;
  parts_ = parts;
  is_new_ = true;
  send(node);
}

Answer ChainSoftware::post_part(TestedNode& node, const boost::json::object& request) {
  if (!request.contains("more")) return node.post_block(request);
  const auto height = [&] { return node.get("/v1/accounts/" + payer_key(0)).body.at("height"); };
  const boost::json::value before = height();
  Answer answer = node.post_block(request);
  if (height() != before) model_.transcript.wrong("block: a part shows before the last");
  return answer;
}

void ChainSoftware::deliver(TestedNode& node, const boost::json::object& request) {
  // Excuse: a block that would leave under 2 MiB gets 503 (C2). Its ids take under 16 KiB.
  const bool may_not_fit = disk_.read().space().available < room_needed_ + (std::size_t{2064} << 10);
  Answer answer = post_part(node, request);
  if (answer.status == 503 && may_not_fit) {
    model_.transcript.note("    it does not fit, so the operator makes room");
    disk_.release();
    answer = post_part(node, request);
  }
  if (answer.status == 204) return;
  model_.transcript.wrong("block: " + answer.code(), boost::json::serialize(answer.body));
  throw Diverged{};
}

void ChainSoftware::send_parts(TestedNode& node, std::span<boost::json::object> parts) {
  const bool is_snapshot = parts.back().contains("since");
  if (!with_mishaps_ || chance(3) == 0) next_part_ = 0;
  for (std::size_t index = 0; numbers_parts_ && is_snapshot && index < parts.size(); ++index)
    parts[index]["part"] = index + 1;
  if (numbers_parts_ && is_snapshot && next_part_ == 0 && chance(2) == 0) {
    model_.transcript.note("    it begins with a wrong part, and gives up on that");
    boost::json::object wrong = with_ghost(parts.back());
    wrong["more"] = true;
    wrong["part"] = 1 + chance(3);
    deliver(node, wrong);
  }
  while (next_part_ < parts.size()) {
    deliver(node, parts[next_part_]);
    if (with_mishaps_ && is_snapshot && chance(4) == 0) {
      model_.transcript.note("    the answer to part {} is lost", next_part_ + 1);
      if (chance(2) == 0) next_part_ = 0;
    } else {
      ++next_part_;
    }
  }
  next_part_ = 0;
  if (with_mishaps_ && is_snapshot && node.get("/v1/accounts/" + ghost_key()).body.at("balance") != 0)
    model_.transcript.wrong("block: a wrong part counts");
}

void ChainSoftware::post_badly(TestedNode& node) {
  const std::uint64_t height = model_.ledger.tip().height;
  boost::json::object request =
      with_ghost({{"height", height + 2}, {"time", true_date() / std::chrono::seconds(1)}});
  std::string_view due = "height-gap";
  if (const std::uint64_t way = chance(4); way == 0) {
    request["tiem"] = 0;
    due = "bad-request";
  } else if (way > 1) {
    request.insert({{"snapshot", true},
                    {"since", height},
                    {"more", way == 2},
                    {"hash", std::string(64, 'e')},
                    {"parent", std::string(64, 'd')}});
    due = "unknown-parent";
  }
  model_.transcript.note("the chain posts what must get {}", due);
  model_.current_at.reset();
  const Answer answer = node.post_block(request);
  if (answer.code() != due || (answer.status == 409 && answer.body.at("height") != height))
    model_.transcript.wrong(fmt::format("block: {}, not {}", answer.code(), due));
  if (node.get("/v1/status").body.at("watching") != false)
    model_.transcript.wrong("block: it is refused, and the node is watching");
}

void ChainSoftware::retry(TestedNode& node) {
  if (!unanswered_) return;
  // The node may have started without it.
  if (is_new_) model_.drop_above(unanswered_->builds_on), model_.tell(*unanswered_);
  send(node);
}

void ChainSoftware::send(TestedNode& node) {
  const Post post = *unanswered_;
  for (Shop& shop : resets_ ? shops_ : std::span<Shop>()) shop.ledger_may_be_reset();
  const bool newest = post.height == chain_.tip().height;
  const bool counts = with_time_ && newest && is_new_;
  // One wild date among good ones must change nothing. It is never the very date that a wrong wall clock
  // shows.
  const bool wild = counts && model_.dates.last_blocks_were_right() && chance(8) == 0;
  const Duration time = post.made_at + (wild ? std::chrono::hours(chance(2) == 0 ? -7 : 7) : Duration{});
  if (wild) model_.transcript.note("    its time is {}", time_text(time));
  if (counts) model_.dates.block_said(time);
  if (newest) model_.dates.newest_was_made_at(post.made_at);

  auto requests = chain_.requests(post, model_.payments, post.since ? parts_ : 1,
                                  with_time_ ? std::optional(time) : std::nullopt);
  if (with_crowd_) Crowd::join(post, requests);
  send_parts(node, requests);
  // After a death it may have been a repeat.
  if (counts && post.made_at >= model_.started_at) model_.dates.block_taken();
  model_.current_at = newest ? std::optional(true_date()) : std::nullopt;
  unanswered_.reset();
  resets_ = false;
}

}  // namespace larkspur::model
