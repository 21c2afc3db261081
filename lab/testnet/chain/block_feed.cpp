#include "lab/testnet/chain/block_feed.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace larkspur::lab {
namespace {

namespace json = boost::json;

constexpr std::size_t kPaymentsOfBusyBlock = 2000;

}  // namespace

BlockFeed::BlockFeed(Shared& shared, const HonestNode& node, asio::io_context& loop)
    : shared_(shared), node_(node), client_(loop) {
  feeder_.on_read = std::bind_front(&BlockFeed::check_height, this);
  const auto& earlier = shared.network.share().heard;
  if (!earlier.contains(node.index())) return;
  heard_ = earlier.at(node.index());
  taken_ = std::ranges::find(heard_.back(), kForever, &Span::end) - heard_.back().begin();
  shared.network.wallets().set_blocks_taken(node.index(), taken_);
}

void BlockFeed::step() {
  Wallets& wallets = shared_.network.wallets();
  // The port first: a node that is back from a wipe has had its new disk for a while.
  const std::uint16_t port = wallets.port(node());
  if (std::exchange(port_, port) != port) is_checked_ = false;
  if (const std::size_t disks = node_.reader().inspect(std::mem_fn(&PoolHistory::disk)) + 1;
      disks > heard_.size()) {
    heard_.resize(disks);
    wallets.set_blocks_taken(node(), taken_ = 0);
  }
  if (busy_ || port == 0 || shared_.blocks.size() < heard_.back().size()) return;
  if (taken_ < blocks_due()) return post_blocks();
  if (!is_checked_) return;
  if (std::exchange(pool_audited_, taken_) != taken_) return audit_pool();
  if (std::exchange(drops_audited_, taken_) == taken_) return;
  const Plan& plan = shared_.plan;
  if (!plan.spam.empty() && plan.faults.all().empty() && !plan.discovers() && taken_ > 1)
    return audit_links();
  if (plan.scenario.adversaries.empty()) audit_drops();
}

BlockNumber BlockFeed::blocks_due() const {
  return std::min(shared_.chain.blocks(), shared_.timetable.due(node(), shared_.stopwatch.now()));
}

ApiClient::Handler BlockFeed::awaiting(std::function<void(const ApiClient::Reply&)> take) {
  busy_ = true;
  return [this, take = std::move(take), disks = heard_.size()](std::optional<ApiClient::Reply> reply) {
    busy_ = false;
    if (!reply) return;
    try {
      if (disks == heard_.size()) take(*reply);
    } catch (const std::exception&) {
      return shared_.fail(
          fmt::format("node {} answered the chain with {} {:.200}", node(), reply->status, reply->body));
    }
    step();
  };
}

// A block that was on its way when the node stopped may have been taken, and a fork's is lower.
void BlockFeed::check_height(std::uint64_t height) {
  const std::uint64_t least = taken_ == 0 ? 0 : std::min(shared_.blocks[taken_].block.height, view_.height());
  if (height < least) {
    witness(Witnessed::What::kLostBlocks, kUnknownTx,
            fmt::format("it had reached height {}, and is at {}", least, height));
  }
}

BlockNumber BlockFeed::end_of_step(BlockNumber after) const {
  const auto size_of = [&](BlockNumber block) { return shared_.blocks[block].block.transactions.size(); };
  BlockNumber last = after + 1;
  for (std::size_t payments = size_of(last); last < blocks_due() && !shared_.blocks[last + 1].rollback;
       payments += size_of(++last)) {
    if (payments < kPaymentsOfBusyBlock || payments >= kPaymentsInStep) break;
  }
  return last;
}

void BlockFeed::post_blocks() {
  // The node may have taken all of a step that got no answer.
  const auto last = std::max<BlockNumber>(end_of_step(taken_), heard_.back().size());
  heard_.back().resize(last, {shared_.stopwatch.now(), kForever});
  for (BlockNumber block = taken_ + 1; block <= last; ++block) tell_hearing(block);
  view_.move_to(last);
  busy_ = true;
  const auto done = [this, last, disks = heard_.size()](const auto& taken) {
    busy_ = false;
    if (!taken && !taken.error().is_passing)
      shared_.fail(fmt::format("node {} {}", node(), taken.error().why));
    if (!taken || disks != heard_.size()) return;
    is_checked_ = true;
    while (taken_ < last) {
      Duration& answered = heard_.back().at(taken_).end;
      answered = std::min(answered, shared_.stopwatch.now());
      tell_hearing(++taken_);
    }
    shared_.network.wallets().set_blocks_taken(node(), taken_);
    step();
  };
  feeder_.feed({port_, node_.folder()}, view_, last == blocks_due(), done);
  if (last == taken_ + 1 || last >= blocks_due()) return;
  NextStep::Blocks next;
  for (BlockNumber block = last + 1, end = end_of_step(last); block <= end; ++block)
    next.push_back(&shared_.blocks[block].block);
  feeder_.expect(NextStep::of(next));
}

void BlockFeed::tell_hearing(BlockNumber block) const {
  if (const auto& tell = shared_.network.share().on_hearing)
    tell({node(), heard_.size() - 1, block, heard_.back().at(block - 1)});
}

// The stream is oldest first, so whatever stays in it wrongly soon comes to the front.
void BlockFeed::audit_pool() {
  client_.get(port_, "/v1/pool?limit=200&hex=false", awaiting([this](const ApiClient::Reply& reply) {
                const json::value page = json::parse(reply.body);
                for (const json::value& entry : page.at("entries").as_array()) {
                  const TxIndex tx =
                      shared_.network.sent().find(TxId::parse(entry.at("id").as_string()).value());
                  if (const auto settling = shared_.chain.settlements().as_of(tx, taken_))
                    witness(Witnessed::What::kCameBack, tx, fmt::format("block {} settled it", settling->in));
                }
              }));
}

void BlockFeed::audit_drops() {
  client_.get(port_, "/metrics", awaiting([this](const ApiClient::Reply& reply) {
                constexpr std::string_view kCounter = R"(link_endings_total{reason="misbehaved"} )";
                const std::size_t found = reply.body.find(kCounter);
                if (found == std::string::npos) throw std::runtime_error("it doesn't count dropped links");
                if (std::stod(reply.body.substr(found + kCounter.size())) > 0)
                  witness(Witnessed::What::kDroppedHonestPeer, kUnknownTx,
                          "for misbehaviour, by its metrics");
              }));
}

// Spares may rightly be dropped, so only the links that the plan starts it with are watched.
void BlockFeed::audit_links() {
  client_.get(
      port_, "/v1/peers", awaiting([this, asked = shared_.stopwatch.now()](const ApiClient::Reply& reply) {
        const Plan& plan = shared_.plan;
        const json::value table = json::parse(reply.body);
        std::map<NodeIndex, Duration> since;
        for (const json::value& link : table.at("peers").as_array()) {
          if (link.at("direction") != "outbound") continue;
          const NodeIndex peer =
              shared_.network.links().host_at(Address::parse(link.at("address").as_string()).value());
          if (std::ranges::count(plan.nodes[node()].linked(), peer) > 0 && plan.nodes[peer].honest())
            since[peer] = asked - std::chrono::seconds(link.at("connected_seconds").to_number<int>() + 1);
        }
        for (const auto& [peer, seen] : std::exchange(linked_, {})) {
          if (!since.contains(peer) || since[peer] > seen)
            witness(Witnessed::What::kDroppedHonestPeer, kUnknownTx,
                    fmt::format("or node {} dropped it", peer));
        }
        for (const auto& link : since) linked_[link.first] = shared_.stopwatch.now();
      }));
}

void BlockFeed::witness(Witnessed::What what, TxIndex tx, std::string detail) {
  if (shared_.witnessed.size() == kMostWitnessed) return;
  shared_.witnessed.push_back({what, node(), tx, shared_.stopwatch.now(), std::move(detail)});
  if (const auto& tell = shared_.network.share().on_witnessed) tell(shared_.witnessed.back());
}

}  // namespace larkspur::lab
