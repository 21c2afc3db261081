#include "node/node.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

#include "link/entropy.hpp"
#include "link/paced_loop.hpp"
#include "node/advertiser.hpp"
#include "node/api/api.hpp"
#include "node/book_file.hpp"
#include "node/contact_files.hpp"
#include "node/gateway/gateway.hpp"
#include "node/http/http_server.hpp"
#include "node/http/loop_thread.hpp"
#include "node/service/clock_log.hpp"
#include "node/service/line_log.hpp"
#include "node/service/link_log.hpp"
#include "node/service/stop_signals.hpp"
#include "node/service/systemd.hpp"
#include "program/huge_heap.hpp"
#include "program/roomy_heap.hpp"
#include "program/usable_memory.hpp"
#include "program/version.hpp"
#include "store/events/shop_events.hpp"

namespace larkspur {
namespace {

namespace asio = boost::asio;
using Outcome = tl::expected<void, std::string>;

// A public node keeps its newest bodies in memory: this much, and up to this part of the pool's size more if
// the last seconds take that.
constexpr std::size_t kRecentBytesWhenPublic = std::size_t{16} << 20;
constexpr std::size_t kPoolBytesPerFreshByte = 4;
// docs/hardening.md has the bound on the disk that follows from this.
constexpr std::size_t kPoolsOfSetAside = 2;
constexpr std::size_t kCoverageChangesAtOnce = 16'384;
// Wallets are told why, and what was acknowledged gets out, before a node whose disk failed stops.
constexpr Duration kStopAfterDiskFailure = std::chrono::seconds(10);
constexpr Duration kLongestTurnOfBlock = std::chrono::milliseconds(20);
constexpr Duration kBetweenStarts = std::chrono::seconds(1);

std::size_t hops_to_draw(const NodeConfig& config) {
  return config.discovers() && config.quiet_hops.empty() ? Discovery::hops_among(config.outbound) : 0;
}

// Only callers that have pinned the key need it, so a node that can't have it still starts.
std::optional<LinkKeyPair> load_link_key(const NodeConfig& config) {
  if (!config.listen) return std::nullopt;
  const std::filesystem::path file = config.data / kLinkSecretFile;
  std::error_code error;
  const bool is_new = !exists(file, error) && !error;
  const auto pair = (is_new ? load_or_make_token(file) : read_token(file)).map(LinkKeyPair::from_secret);
  const Outcome published = pair.and_then([&](const LinkKeyPair& own) {
    const std::string key = to_hex(own.key);
    if (const auto before = read_line(config.data / kLinkKeyFile);
        before && TxId::parse(*before) && before != key)
      spdlog::error("{} has changed, so callers that have pinned {} take this node for an impostor",
                    file.string(), *before);
    return write_line(config.data / kLinkKeyFile, key);
  });
  if (!published) spdlog::error(published.error());
  return pair ? std::optional(*pair) : std::nullopt;
}

class Node {
 public:
  Node(asio::io_context& io, const NodeProgram& program, const NodeConfig& config, Store& store,
       Token chain_token)
      : io_(io),
        config_(config),
        descriptors_(DescriptorShares::take(config)),
        store_(store),
        relay_(read_clocks(), config.settings, store.pool(), *config.chain, fresh_seed(), store.recovered(),
               store.ledger()),
        send_proxy_(config.send_proxy
                        ? std::make_unique<SendProxy>(io, config, relay_, store, descriptors_.visits,
                                                      [this] { carry_out_actions(); })
                        : nullptr),
        keeper_(relay_, send_proxy_.get()),
        discovery_(monotonic_time(), relay_,
                   {config.discovers(), config.dialled_seeds().size(), config.outbound, config.max_inbound,
                    config.listen.has_value(), hops_to_draw(config), descriptors_.quiet_places},
                   config.discovers() ? BookFile::load(config.data) : std::nullopt, fresh_seed(),
                   hops_to_draw(config) > 0 ? BookFile::load_hops(config.data) : std::nullopt),
        watch_(relay_, config.settings),
        workers_(io, *config.chain, config.signature_threads.value_or(WorkerPool::usual_threads())),
        links_(io, discovery_, link_options()),
        submissions_(io, program, keeper_, store, watch_.ledger_age(), workers_, [this] { relay_changed(); }),
        batches_(io, *config.chain, submissions_, workers_),
        chain_(io, StepJson(program, *config.chain, config.settings.chain_ledger), store, watch_,
               [this](bool newest, bool has_blocks, Duration waited) {
                 relay_.hear_time(read_clocks(), newest, has_blocks, waited);
                 relay_changed();
               }),
        changes_(io, relay_, store.pool(), *config.chain, [this] { server_.resume_bodies(); }),
        drafts_(io, relay_, *config.chain, store.ledger(), [this] { save_marks(); }),
        drain_(
            io, store, relay_, [this] { begin_drain(); }, [this] { refuse_wallets(); }),
        api_{program,
             keeper_,
             store,
             submissions_,
             batches_,
             chain_,
             PoolFeed(store, relay_),
             changes_,
             PolicyAnswers(
                 {io, program, config.settings, relay_, keeper_, store, chain_, watch_, submissions_.run()}),
             BodyLists(io, store, [this] { server_.resume_bodies(); }),
             Health{program, config.settings, relay_, watch_, store.pool(), store, links_, submissions_,
                    config, link_log_, discovery_, traces_, send_proxy_.get()},
             std::move(chain_token),
             {},
             FeedReaders(descriptors_.readers, [this] { return chain_.is_between_branches(); })},
        server_(io, api_sockets_, descriptors_.api_connections, api_.hooks()),
        clock_log_(io, relay_),
        line_log_(io, relay_),
        events_alarm_(
            io, [this] { store_.wake(); }, system_monotonic_time),
        stop_alarm_(io, [this] { stop(); }) {
    if (config.public_api)
      gateway_ = std::make_unique<Gateway>(io, api_, relay_, workers_, descriptors_.gateway_connections,
                                           [this] { relay_changed(); });
    api_.more_metrics = [this] { return Gateway::metrics(gateway_.get()); };
    if (config.discovers()) book_file_.emplace(io, config.data, discovery_);
    ban();
    if (!config.quiet_hops.empty()) relay_.expect_hops(config.quiet_hops.size());
    workers_.account_reads() = {
        [&store](const RawTx& raw) {
          return store.has_accounts_on_disk() && raw.readable() && !store.pool().find(raw.id());
        },
        [&io, &store](std::vector<Sender> keys, bool for_stranger, std::function<void()> done) {
          store.fetch_accounts(std::move(keys), for_stranger,
                               [&io, done = std::move(done)] { asio::post(io, done); });
        }};
    store.events().time_cover_by([this](const TxId& id) {
      return watch_.covered_for(read_clocks(), id, store_.events().was_pledged(id));
    });
    store.events().find_pledges_by([this](const TxId& id) { return relay_.pledged_since(id) != kNever; });
    api_.drafts = &drafts_;
    api_.drain = &drain_;
    relay_.want_pledges(store.events().follows_any());
    save_marks();
    if (config.settings.block_bytes > 0) store.flush_marks();  // so that a new key is on disk before it shows
    remove_address_files();
  }
  ~Node() {
    api_thread_.reset();
    remove_address_files();
  }

  Outcome listen() {
    std::optional<Address> listening;
    if (config_.listen) {
      const auto bound = links_.listen(*config_.listen);
      if (!bound) return tl::unexpected(bound.error());
      listening = *bound;
      // A node behind a proxy does not tell the peers that it dials where it is, unless asked to.
      if (config_.advertise || !config_.proxy)
        advertiser_.emplace(io_, discovery_, config_.advertise.value_or(*bound), bound->literal().value());
    }
    if (Outcome opened = open_gateway(); !opened) return opened;
    if (!api_.feed.name_log(config_.data))
      return tl::unexpected(fmt::format("can neither replace nor remove {}/epochs", config_.data.string()));
    auto api = server_.listen(config_.api.value_or(kUsualApi));
    if (!api && !config_.api) api = server_.listen({kUsualApi.host, 0});
    if (!api) return tl::unexpected(api.error());
    const auto token = load_or_make_token(config_.data / kApiTokenFile);
    if (!token) return tl::unexpected(token.error());
    api_.token = {kApiTokenFile, *token, api->is_loopback() && config_.for_tests};
    if (!api->is_loopback()) {
      spdlog::warn("the API is off loopback: it demands the token in {}, and needs TLS or a tunnel in front",
                   (config_.data / kApiTokenFile).string());
    }
    api_.health.disk.watch(config_.data);
    api_thread_.emplace(api_sockets_, io_, "http");
    return announce(*api, listening);
  }

  // A block's pieces get as much time as all else took since the last ones. With one piece a turn, a
  // busy node would fall behind the chain.
  void poll_store() {
    const Time now = monotonic_time();
    const Time end = now + std::min(now - polled_at_, kLongestTurnOfBlock);
    while (take_store_news() && monotonic_time() < end) continue;
    polled_at_ = monotonic_time();
  }

  // Returns whether a block or a rollback has more pieces.
  bool take_store_news() {
    const StoreNews news = store_.poll(relay_.reviewing());
    const Now now = read_clocks();
    // A fork's accounts show before its first piece comes.
    if (news.undone || news.taken || store_.ledger_busy()) watch_.block_begun(now.time);
    if (news.undone) tell_submissions(&Submissions::reorganisation_begun);
    if (news.undone) relay_.unsettle(now, *news.undone);
    if (news.taken) relay_.settle(now, *news.taken);
    if (gateway_ && news.taken) gateway_->block_taken(*news.taken);
    for (const TxId& id : news.saved) keeper_.outbox_synced(now, id);
    for (const TxId& id : news.claimed) submissions_.acknowledge(id);
    keeper_.give_up(news.given_up);
    for (const Transaction& payment : news.returned) keeper_.restore(now, payment);
    for (const TxId& id : news.saved_for_guests) {
      relay_.guest_synced(now, id);
      gateway_->submissions().acknowledge(id);
    }
    for (const Transaction& payment : news.returned_for_guests) relay_.restore_for_guest(now, payment);
    if (news.pool_synced) keeper_.pool_synced(*news.pool_synced);
    if (news.marks_synced) relay_.marks_synced(now, *news.marks_synced);
    if (news.recalled) take_recalled(*news.recalled);
    if (news.marks_synced) drafts_.advance();
    const bool was_forking = chain_.is_forking();
    if (!relay_.reviewing()) chain_.store_changed();
    if (gateway_) gateway_->store_changed();
    if (!watch_.half_applied()) tell_submissions(&Submissions::reorganisation_ended);
    relay_changed();
    if (news.pool_synced || was_forking || store_.events().follows_any()) server_.resume_bodies();
    api_.watches.store_changed();
    if (news.withheld > 0) log_withheld(news.withheld);
    if (news.loss) log_event(spdlog::level::err, "outbox-damaged", {}, *news.loss);
    if (!news.failure) return (news.taken && news.taken->partial) || (news.undone && news.undone->partial);
    log_event(spdlog::level::err, "disk-failed", {}, *news.failure + "; refusing wallets, and stopping soon");
    outcome_ = tl::unexpected(*news.failure);
    keeper_.disk_failed();
    api_.health.disk_failed = true;
    tell_submissions(&Submissions::refuse_waiting, Busy::kDiskFailed);
    chain_.disk_failed();
    stop_alarm_.ring_by(now.time + kStopAfterDiskFailure);
    return false;
  }

  // Wallets that wait for the disk get their answers first. So do batches, whose rest is refused.
  void stop() {
    chain_.stop();
    const auto stop_api = [this] { submissions_.stop([this] { server_.stop([this] { io_.stop(); }); }); };
    gateway_ ? gateway_->stop(stop_api) : stop_api();
  }

  // Call when a reload has changed the configuration.
  void follow_config() {
    ban();
    if (send_proxy_) send_proxy_->ban(config_.banned);
    discovery_.set_max_inbound(read_clocks(), config_.max_inbound);
    links_.set_max_inbound(Discovery::most_connections(config_.max_inbound));
    relay_.resize_pool(config_.settings.pool_bytes);
    if (gateway_) gateway_->set_rate(config_.public_api_rate);
    relay_changed();
  }
  std::size_t most_inbound() const { return descriptors_.most_inbound; }

  // A link brings only so much in a pass, so one that brings large reads must not wait for the next.
  bool gains_by_passes() const {
    const Time now = monotonic_time();
    return workers_.is_loaded(now) && now > links_.large_read_at() + 2 * kShortestPass;
  }
  const Outcome& outcome() const { return outcome_; }

  // The time that the relay goes by, for the store.
  std::int64_t agreed_ms() const {
    const std::chrono::milliseconds wall(system_wall_ms());
    const ClockStatus clock = relay_.clock(Now::at(monotonic_time(), wall));
    return clock.instead.value_or(wall) / 1ms;
  }
  NodeDoors doors() {
    return {io_, relay_, [this] { links_.wake(); }, std::bind_front(&Api::handle, &api_)};
  }

 private:
  LinkOptions link_options() {
    return {.chain = config_.chain,
            .first_hop = config_.first_hop,
            .connect = config_.connect,
            .outbound = config_.outbound,
            .dial_as_inbound = config_.dial_as_inbound,
            .quiet_hops = config_.quiet_hops,
            .discovery = &discovery_,
            .seeds = config_.dialled_seeds(),
            .pinned_keys = config_.pinned_keys,
            .own_key = load_link_key(config_),
            .dial_from = config_.dial_from,
            .max_inbound = Discovery::most_connections(config_.max_inbound),
            .max_handshakes = descriptors_.handshakes,
            .proxy = config_.proxy,
            .workers = &workers_,
            .would_check = std::bind_front(&Relay::would_check, &relay_),
            .prefetch = [this](std::span<const RawTx> transactions) { relay_.prefetch(transactions); },
            .after_input =
                [this](Now now) {
                  if (input_gauge_.take(now.time, tuning::kPulseInterval / 2, 1)) {
                    relay_.input_waits(links_.waiting_input());
                    if (workers_.is_loaded(now.time)) gather_heap();
                  }
                  watch_.update(now);
                  carry_out_actions();
                },
            .opened =
                [this](const LinkStatus& link) {
                  link_log_.opened(link);
                  if (advertiser_ && link.direction == Direction::kOutbound)
                    advertiser_->dialled_from(link.local);
                },
            .closed =
                [this](const LinkStatus& link, CloseReason why) {
                  link_log_.closed(link, why);
                  if (advertiser_) advertiser_->look_for_port_proxy();
                },
            .threw = [](const std::exception& error) { log_exception("a peer's link", error); }};
  }

  void gather_heap() {
    if (auto work = heap_.poll_gathering()) std::ignore = workers_.run(chores_, std::move(work), [] {});
  }

  void ban() {
    links_.ban(config_.banned);
    discovery_.exclude(monotonic_time(), config_.banned);
  }

  void begin_drain() {
    api_.health.draining = true;
    relay_.drain();
  }
  void refuse_wallets() {
    keeper_.drain();
    if (gateway_) gateway_->drain();
  }

  void tell_submissions(auto news, auto... details) {
    (submissions_.*news)(details...);
    if (gateway_) (gateway_->submissions().*news)(details...);
  }

  Outcome open_gateway() {
    if (!gateway_) return {};
    return gateway_->listen(*config_.public_api).and_then([&](const Address& bound) {
      // Visitors take it to be at the address that they have dialled.
      if (bound.host == config_.listen->host || bound.literal()->address().is_unspecified())
        discovery_.advertise_gateway(bound.port);
      log_event(spdlog::level::info, "gateway-open", {{"address", bound.text()}},
                "serving anybody's wallets at http://" + bound.text());
      return write_line(config_.data / kPublicApiAddressFile, bound.text());
    });
  }

  Outcome announce(const Address& api, const std::optional<Address>& listening) {
    const std::string_view network = config_.network;
    log_event(spdlog::level::info, "started",
              {{"version", release()}, {"commit", commit()}, {"network", network}, {"api", api.text()}},
              fmt::format("{} on network {}, with {} transactions in its pool; API at http://{}",
                          listening ? "public node at " + listening->text() : "home node", network,
                          store_.pool().count(), api.text()));
    if (config_.discovers() && config_.seeds.empty() && !config_.first_hop && !listening &&
        discovery_.book().tried().empty())
      spdlog::warn("without --seed-node, --connect or --listen it will have no peers");
    if (!config_.discovers() && !config_.seeds.empty() && !config_.send_proxy)
      spdlog::warn("--connect turns --seed-node off");
    for (const std::string& warning : send_proxy_warnings(config_)) spdlog::warn(warning);
    const Outcome written =
        listening ? write_line(config_.data / kListenAddressFile, listening->text()) : Outcome();
    return written.and_then([&] { return write_held_line(config_.data / kApiAddressFile, api.text()); })
        .map([&](std::shared_ptr<LineHold> hold) { api_address_ = std::move(hold); });
  }

  void remove_address_files() const {
    std::error_code ignored;
    for (const char* file : {kApiAddressFile, kListenAddressFile, kPublicApiAddressFile}) {
      std::filesystem::remove(config_.data / file, ignored);
    }
  }

  void relay_changed() {
    watch_.update(read_clocks());
    carry_out_actions();
    links_.wake();
    if (send_proxy_) send_proxy_->wake();
  }

  void carry_out_actions() {
    while (auto action = keeper_.poll_action())
      std::visit([this](auto& asked) { carry_out(asked); }, *action);
    if (std::exchange(was_reviewing_, relay_.reviewing()) && !was_reviewing_) store_.wake();
    save_marks();
    update_events();
  }
  void take_recalled(const RecalledShelf& shelf) {
    if (!shelf.marks) maker_secret_.reset();  // the store has logged why it takes a new key
    relay_.marks_recalled(shelf);
  }
  void save_marks() {
    while (auto save = relay_.poll_marks()) {
      if (std::exchange(maker_secret_, save->secret).value_or(save->secret) != save->secret) {
        log_event(
            spdlog::level::err, "maker-disk-old", {},
            "peers hold a sheet of this maker that its disk knows nothing of, so it takes a new key. The "
            "chain must let that in as a newcomer's");
      }
      store_.save_marks(std::move(*save));
    }
  }
  void update_events() {
    if (!store_.events().follows_any()) return;
    relay_.want_pledges(true);
    while (const auto id = relay_.poll_pledged()) store_.events().changed(*id);
    for (std::size_t count = 0; const auto position = relay_.policy().poll_coverage_change();) {
      const PoolEntry entry = entry_at(store_.pool(), *position);
      if (entry.present) store_.events().changed(entry.id);
      if (++count < kCoverageChangesAtOnce) continue;
      store_.wake();
      break;
    }
    if (watch_.half_applied() || store_.ledger_busy()) return;
    store_.update_events([this](const TxId& id) { return relay_.policy().covered(id); });
    events_alarm_.ring_by(store_.events().next_due());
  }
  void carry_out(const action::Save& save) {
    save.for_guest ? store_.save_for_guest(save.transaction) : store_.save(save.transaction);
  }
  void carry_out(const action::Retire& retire) {
    retire.for_guest ? drain_.guest_retired() : traces_.retired(retire);
    store_.retire(retire);
  }
  void carry_out(const action::Acknowledge& acknowledge) { submissions_.acknowledge(acknowledge.id); }
  void carry_out(const action::RememberRoutes& action) {
    store_.remember_routes(action.routes);
    discovery_.keep_first_hop(action.routes.first_hops);
  }

  asio::io_context& io_;
  asio::io_context api_sockets_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  const NodeConfig& config_;
  DescriptorShares descriptors_;
  Store& store_;
  Relay relay_;
  std::unique_ptr<SendProxy> send_proxy_;  // if there is one
  PaymentKeeper keeper_;
  OwnTraces traces_{keeper_};
  Discovery discovery_;
  Watch watch_;
  std::optional<BookFile> book_file_;
  std::optional<Advertiser> advertiser_;
  LinkLog link_log_;
  WorkerPool workers_;
  WorkerPool::ClientPtr chores_ = std::make_shared<WorkerPool::Client>(WorkerPool::Party::kInbound);
  HugeHeap heap_;
  TokenBucket input_gauge_;
  PeerLinks links_;
  Submissions submissions_;
  Batches batches_;
  ChainIntake chain_;
  PoolChanges changes_;
  Drafts drafts_;
  Drain drain_;
  Api api_;
  HttpServer server_;
  std::optional<LoopThread> api_thread_;
  std::unique_ptr<Gateway> gateway_;  // if it is one
  std::shared_ptr<LineHold> api_address_;
  ClockLog clock_log_;
  LineLog line_log_;
  Alarm events_alarm_;
  Alarm stop_alarm_;
  Outcome outcome_;
  Time polled_at_ = monotonic_time();
  std::optional<RandomSeed> maker_secret_;
  bool was_reviewing_ = false;
};

void set_up_process() {
  // A closed log pipe and a limit on file size should be errors that we see, not sudden death.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

// `options` has the folder and the callbacks.
auto open_store(const NodeConfig& config, StoreOptions options) {
  if (config.listen) {
    options.recent_bytes = kRecentBytesWhenPublic;
    options.fresh_bytes = config.settings.pool_bytes / kPoolBytesPerFreshByte;
  }
  options.most_set_aside = kPoolsOfSetAside * config.settings.pool_bytes;
  options.pool_is_shown = config.settings.takes_guests;
  options.most_expired = config.settings.pool_bytes;
  options.makes_blocks = config.settings.block_bytes > 0;
  options.needs_ledger = config.settings.chain_ledger;
  if (config.settings.chain_ledger && config.chain->accounts_show_spends())
    options.warm_segments = StoreOptions::kWarmSegments;
  options.repaired = [](std::string_view event, std::string_view sentence) {
    log_event(spdlog::level::err, event, {}, sentence);
  };
  const RoomyHeap heap;
  auto store = Store::open(*config.chain, options);
  if (!store) return store;
  if (const auto loss = (*store)->loss()) log_event(spdlog::level::err, "outbox-damaged", {}, *loss);
  if (const auto tail = (*store)->torn_tail()) {
    spdlog::warn(
        "{}. That is harmless after a power cut or a full disk. If the disk has damaged them, wallets must "
        "send again any payment that the node no longer knows",
        *tail);
  }
  return store;
}

// Nothing if an exception has ended it, and it should start again.
std::optional<Outcome> serve_once(const NodeProgram& program, NodeConfig& config, const ConfigSource& source,
                                  StoreOptions options, const NodeDriver& drive = {}) {
  set_up_process();

  // The store's threads and the workers post to it, but only this one waits on its sockets.
  asio::io_context io(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO);
  std::optional<StopSignals> signals;    // it outlives the store, whose threads may hang
  asio::signal_set hangups(io, SIGHUP);  // one that comes during the start waits here

  Node* running = nullptr;  // by the time the loop runs
  // One poll waits at a time. Each takes a piece of a large block and asks for the next, so several would
  // crowd out wallets and peers.
  std::atomic<bool> poll_due = false;
  options.folder = config.data;
  options.wake = [&] {
    if (poll_due.exchange(true)) return;
    asio::post(io, [&] {
      poll_due = false;
      running->poll_store();
    });
  };
  options.wall_ms = [&] { return running != nullptr ? running->agreed_ms() : system_wall_ms(); };
  const auto store = open_store(config, std::move(options));
  if (!store) return tl::unexpected(store.error());
  if (Outcome claimed = claim_outbox(config, **store); !claimed) return claimed;
  const auto chain_token = load_or_make_token(config.data / kChainTokenFile);
  if (!chain_token) return tl::unexpected(chain_token.error());

  Node node(io, program, config, **store, {kChainTokenFile, *chain_token});
  running = &node;
  const std::shared_ptr<void> until_it_goes(nullptr, [&](void*) { running = nullptr; });
  if (drive) return drive(node.doors()), node.outcome();
  const Reloads reloads(hangups, source, config, node.most_inbound(), [&] { node.follow_config(); });
  signals.emplace(io, [&] { node.stop(); });
  const std::shared_ptr<void> until_the_loop_ends(nullptr, [](void*) { StopSignals::begin_stop(); });
  if (Outcome serving = node.listen(); !serving) return serving;
  notify_systemd("READY=1");
  try {
    run_paced(io, [&] { return node.gains_by_passes(); });
  } catch (const std::exception& error) {
    if (StopSignals::heard() || !node.outcome()) throw;
    log_exception("this run, and starts again from its disk", error);
    return std::nullopt;
  }
  return node.outcome();
}

}  // namespace

Outcome serve(const NodeProgram& program, NodeConfig config, const ConfigSource& source) {
  while (true) {
    const auto next_start = std::chrono::steady_clock::now() + kBetweenStarts;
    // A start may take long, or hang with the disk. It can be given up at any point.
    for (const int number : StopSignals::kNumbers) std::signal(number, [](int) { std::_Exit(EXIT_SUCCESS); });
    if (auto outcome = serve_once(program, config, source, {.account_bytes = usable_memory() / 8}))
      return std::move(*outcome);
    std::signal(SIGHUP, SIG_IGN);
    std::this_thread::sleep_until(next_start);
  }
}

Outcome serve_without_sockets(const NodeProgram& program, const NodeConfig& config,
                              const StoreOptions& options, const NodeDriver& drive) {
  NodeConfig running = config;
  return serve_once(program, running, {}, options, drive).value();
}

}  // namespace larkspur
