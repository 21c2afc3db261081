#include "lab/testnet/chain/local_chain.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/testnet/chain/maker_requests.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kChainStep = 10ms;
constexpr Duration kReadPoolsEvery = 250ms;
constexpr Duration kAskMakersAgainAfter = 250ms;
constexpr std::size_t kPoolPageSize = 2000;
constexpr std::size_t kKeyWords = sizeof(MakerKey) / sizeof(std::uint32_t);

}  // namespace

LocalChain::LocalChain(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network)
    : placement_(network.placement()),
      chain_(plan, std::bind_front(&LocalChain::body_of, this),
             std::bind_front(&LocalChain::expiry_of, this)),
      shared_{plan, stopwatch, network, chain_, std::bind_front(&LocalChain::fail, this)},
      reported_(plan.transactions()) {
  for (const HonestNode* node : network.honest()) feeds_.emplace_back(shared_, *node, client_.loop());
  for (const BlockFeed& feed : feeds_) {
    if (plan.is_maker(feed.node())) makers_.push_back({&feed});
  }
  asio::post(client_.loop(), [this] {
    recall_news();
    take_turn();
  });
}

// On one machine, the first block comes before the stopwatch knows when time 0 is.
Duration LocalChain::unix_time_at_start() const {
  return placement_.alone() ? unix_time() - shared_.stopwatch.now() : shared_.stopwatch.unix_time_at_start();
}

RawTx LocalChain::body_of(TxIndex tx) const {
  const Plan& plan = shared_.plan;
  if (plan.is_spam(tx)) return shared_.network.gang().spam.raw(tx);
  if (!plan.is_unrelayed(tx)) return shared_.network.wallets().body_of(tx);
  RawTx body = sign_unrelayed(plan, chain_.blocks(), static_cast<Minute>(unix_time() / 1min));
  shared_.network.sent().add(body.id(), tx);
  return body;
}

std::chrono::sys_seconds LocalChain::expiry_of(TxIndex tx) const {
  if (shared_.plan.is_spam(tx)) return expiry_time(body_of(tx));
  return std::chrono::sys_seconds(std::chrono::minutes(shared_.network.wallets().expiry_of(tx)));
}

// 0 if a wipe or a fork may call for any block again. Adversaries are told of each.
BlockNumber LocalChain::oldest_needed() const {
  const Plan& plan = shared_.plan;
  if (plan.scenario.chain.reorg_chance > 0 || !plan.scenario.adversaries.empty() || feeds_.empty() ||
      std::ranges::count(plan.faults.all(), FaultKind::kWipe, &Fault::kind) > 0)
    return 0;
  return std::ranges::min_element(feeds_, {}, &BlockFeed::taken)->taken();
}

void LocalChain::make_block(Duration at) {
  const BlockNumber needed = oldest_needed();
  shared_.blocks.add(chain_.make_block(at, unix_time_at_start(), chain_.blocks() + 1 >= needed));
  shared_.blocks.forget_before(needed);
  for (HostileNode* node : shared_.network.gang().members) node->hear(shared_.blocks[chain_.blocks()].block);
}

void LocalChain::take_turn() {
  const ChainNews::Time now = news_time();
  for (const StandInChain::Followed followed : chain_.followed(now)) {
    if (placement_.here(followed.node)) {
      read_stream(followed, now);
    } else if (placement_.index == 0) {
      for (ChainNews& news : news_from(placement_.machine_with(followed.node))) {
        news.at = now;
        take(news);
      }
    }
  }
  if (placement_.index != 0) {
    for (const ChainNews& news : news_from(0)) take(news);
  } else if (chain_.knows_all_makers() || now >= 0s) {
    while (chain_.next_block_at() <= now) take({now});
  }
  next_block_at_ = chain_.next_block_at();
  for (BlockFeed& feed : feeds_) feed.step();
  for (Maker& maker : makers_) {
    read_key(maker, now);
    read_draft(maker, now);
  }
  timer_.expires_after(kChainStep);
  timer_.async_wait([this](ErrorCode) { take_turn(); });
}

void LocalChain::report(const ChainNews& news) {
  placement_.index == 0 ? take(news) : shared_.network.links().publish(news.bytes());
}

void LocalChain::take(const ChainNews& news) {
  const auto& [at, what, words] = news;
  if (what < reported_.size() && placement_.index == 0 && chain_.has_seen(what)) return;
  if (placement_.index == 0 && !placement_.alone()) shared_.network.links().publish(news.bytes());
  if (what == ChainNews::kBlock) {
    make_block(at);
  } else if (what == ChainNews::kMakerKey && words.size() == 1 + kKeyWords) {
    MakerKey key{};
    std::memcpy(key.data(), &words[1], key.size());
    chain_.maker_has_key(words[0], key, at);
  } else if (what == ChainNews::kDraft && words.size() >= 3 && words[1] == chain_.blocks()) {
    chain_.drafted(words[0], std::span(words).subspan(3), words[2] != 0, at);
  } else {
    chain_.saw(what, at);
  }
}

std::vector<ChainNews> LocalChain::news_from(std::size_t machine) {
  ChainNewsReader& reader = readers_[machine];
  const std::size_t before = reader.bytes_read();
  const std::string bytes = shared_.network.links().read_bulletin(machine, before);
  std::vector<ChainNews> news = reader.read(bytes);
  if (const auto& keep = shared_.network.share().on_news;
      keep && machine == 0 && reader.bytes_read() > before)
    keep(std::string_view(bytes).substr(0, reader.bytes_read() - before));
  return news;
}

// From machine 0 it would come again at 2 MB a second, over a far link.
void LocalChain::recall_news() {
  for (const std::string_view piece : shared_.network.share().news) {
    for (const ChainNews& news : readers_[0].read(piece)) take(news);
  }
}

void LocalChain::read_stream(StandInChain::Followed followed, Duration now) {
  const auto [since, node] = followed;
  Stream& stream = streams_[node];
  // A read of a node that has been paused may hang for long.
  if (stream.since != since) stream = {since};
  const std::uint16_t port = shared_.network.wallets().port(node);
  if (stream.reading || port == 0 || now < stream.read_at) return;
  stream.reading = true;
  stream.read_at = now + kReadPoolsEvery;
  const std::string target = fmt::format("/v1/pool?after={}&epoch={}&limit={}&hex=false&terms=false",
                                         stream.cursor, stream.epoch, kPoolPageSize);
  client_.get(port, target, [this, followed, &stream](const std::optional<ApiClient::Reply>& reply) {
    if (stream.since != followed.since) return;
    stream.reading = false;
    if (reply && reply->status == 409)
      stream = {followed.since};  // its pool has a new log
    else if (reply)
      take_page(followed.node, *reply);
  });
}

void LocalChain::take_page(NodeIndex node, const ApiClient::Reply& reply) try {
  Stream& stream = streams_.at(node);
  boost::json::monotonic_resource memory;
  const boost::json::value page = boost::json::parse(reply.body, &memory);
  const boost::json::array& entries = page.at("entries").as_array();
  stream.epoch = page.at("epoch").as_string();
  for (const boost::json::value& entry : entries) {
    const TxIndex tx = shared_.network.sent().find(TxId::parse(entry.at("id").as_string()).value());
    stream.cursor = entry.at("seq").to_number<std::uint64_t>();
    if (tx >= reported_.size() || reported_[tx]) continue;
    reported_[tx] = true;
    report({news_time(), tx});
  }
  if (entries.size() == kPoolPageSize) stream.read_at = Duration::min();
} catch (const std::exception&) {
  fail(fmt::format("node {} answered the chain with {} {:.200}", node, reply.status, reply.body));
}

// A maker takes a new key whenever it finds that it has lost its marks.
void LocalChain::read_key(Maker& maker, Duration now) {
  const NodeDoor door = maker.feed->door();
  if (door.api_port == 0 || now < maker.key_at) return;
  maker.key_at = kForever;
  ask_maker_key(client_, door, [this, &maker](const std::optional<MakerKey>& key) {
    maker.key_at = news_time() + kAskMakersAgainAfter;
    if (!key || std::exchange(maker.key, key) == key) return;
    ChainNews news{news_time(), ChainNews::kMakerKey,
                   std::vector<std::uint32_t>(1 + kKeyWords, maker.feed->node())};
    std::memcpy(&news.words[1], key->data(), key->size());
    report(news);
  });
}

void LocalChain::read_draft(Maker& maker, ChainNews::Time now) {
  const NodeIndex node = maker.feed->node();
  const NodeDoor door = maker.feed->door();
  const BlockNumber parent = chain_.blocks();
  if (door.api_port == 0 || now < maker.draft_at || maker.drafted_on == parent ||
      maker.feed->taken() != parent || chain_.drafter(now) != node)
    return;
  maker.draft_at = kForever;
  const auto time = std::chrono::floor<std::chrono::seconds>(unix_time_at_start() + chain_.next_block_at());
  ask_draft(client_, door, shared_.blocks[parent].block.hash, std::chrono::sys_seconds(time),
            shared_.plan.maker_bytes(), [=, this, &maker](const std::optional<Proposal>& draft) {
              maker.draft_at = news_time() + kAskMakersAgainAfter;
              if (!draft) return;
              maker.drafted_on = parent;
              ChainNews news{now, ChainNews::kDraft, {node, parent, draft->complete ? 1U : 0U}};
              for (const RawTx& payment : draft->payments)
                news.words.push_back(shared_.network.sent().find(payment.id()));
              report(news);
            });
}

void LocalChain::fail(std::string why) {
  const std::lock_guard lock(mutex_);
  if (!failure_) failure_ = std::move(why);
}

void LocalChain::check_health() const {
  const std::lock_guard lock(mutex_);
  if (failure_) throw std::runtime_error(*failure_);
}

void LocalChain::add_to(Settlements& settlements, std::vector<Witnessed>& witnessed) const {
  settlements = chain_.settlements();
  settlements.heard.resize(shared_.plan.nodes.size());
  for (const BlockFeed& feed : feeds_) settlements.heard[feed.node()] = feed.heard();
  std::ranges::copy(shared_.witnessed, std::back_inserter(witnessed));
}

}  // namespace larkspur::lab
