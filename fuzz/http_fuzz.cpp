// Bytes into the API's port, through the real server, routes, relay and store.
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "chain/larkspur_node.hpp"
#include "fuzz/scratch_folder.hpp"
#include "node/api/api.hpp"
#include "node/http/http_server.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::fuzz {
namespace {

namespace asio = boost::asio;

constexpr const char* kToken = "sesame";
constexpr const char* kChainToken = "chain";

// Its pool holds a few payments, and its outbox keeps nothing, so that inputs leave little behind.
struct Node {
  Node() {
    for (const RawTx& raw : testing::payments(0, 100))
      store->pool().append(Transaction::checked_earlier(raw), false);
    store->hurry_pool();
    while (store->poll().pool_synced != store->pool().end()) std::this_thread::yield();
  }

  void acknowledge() {
    while (const auto action = relay.poll_action()) {
      const auto* save = std::get_if<action::Save>(&*action);
      if (save) asio::post(io, [this, id = save->transaction.id()] { submissions.acknowledge(id); });
    }
  }

  // The API reads the real clock, so an input's expiry counts from now.
  static std::string dated(std::string_view given) {
    std::string body(given);
    if (body.size() < layout::kMinSize) return body;
    const Minute expiry = read_clocks().minute + static_cast<std::uint8_t>(body[layout::kExpiry]);
    std::memcpy(&body[layout::kExpiry], &expiry, sizeof expiry);
    return body;
  }

  PreparedRequest prepare(HttpRequest request) {
    std::string body = dated(request.body);
    request.body = body;
    request.movable_body = &body;
    const bool is_block = request.path.starts_with("/v1/chain");
    const bool bears_token = request.authorization.ends_with(is_block ? kChainToken : kToken);
    const bool unwelcome = !request.origin.empty() || ((is_block || api.token) && !bears_token);
    const auto check = [unwelcome](HttpResponse response) {
      require(!unwelcome || response.status == 401 || response.status == 403, "strangers are refused");
      require(response.status < 400 || response.content_type == "application/problem+json",
              "every error is a problem document");
      return response;
    };
    PreparedRequest prepared = api.prepare(request);
    if (!prepared) return tl::unexpected(check(std::move(prepared.error())));
    return [check, handler = std::move(*prepared)](const HttpRequest& same, const HttpReply& reply) {
      handler(same, [check, reply](HttpResponse response) { reply(check(std::move(response))); });
    };
  }

  ScratchFolder folder;
  asio::io_context io{1};
  Settings settings;
  std::unique_ptr<Store> store = Store::open(larkspur_chain(), {.folder = folder.path() / "data"}).value();
  testing::MarkChecker signatures;
  Relay relay{{Time{}, 0}, settings, store->pool(), signatures, {}, {}};
  testing::NaivePool no_pool;
  Relay unheard{{Time{}, 0}, settings, no_pool, signatures, {}, {}};
  PeerLinks links{io, unheard, {.chain = &larkspur_chain()}};
  WorkerPool workers{io, signatures, 0};
  PaymentKeeper keeper{relay, nullptr};
  OwnTraces traces{keeper};
  Drain drain{io, *store, relay, [] {}, [] {}};
  Watch watch{relay, settings};
  Submissions submissions{io,      larkspur_node(),          keeper, *store, watch.ledger_age(),
                          workers, [this] { acknowledge(); }};
  NodeConfig config;
  LinkLog link_log;
  Discovery discovery{Time{}, relay, {.discovers = false}, std::nullopt, RandomSeed{}};
  Batches batches{io, store->chain(), submissions, workers};
  ChainIntake blocks{io, StepJson(larkspur_node(), store->chain(), false), *store, watch,
                     [](bool, bool, Duration) {}};
  PoolChanges changes{io, relay, store->pool(), store->chain(), [this] { server.resume_bodies(); }};
  Api api{larkspur_node(),
          keeper,
          *store,
          submissions,
          batches,
          blocks,
          PoolFeed(*store, relay),
          changes,
          PolicyAnswers({io, larkspur_node(), settings, relay, keeper, *store, blocks, watch}),
          BodyLists(io, *store, [this] { server.resume_bodies(); }),
          {larkspur_node(), settings, relay, watch, store->pool(), *store, links, submissions, config,
           link_log, discovery, traces},
          {"chain.token", kChainToken}};
  HttpServer server{
      io, io, 64, {std::bind_front(&Node::prepare, this), api.hooks().gate, api.hooks().headers}};
  Tcp::endpoint address = server.listen({"127.0.0.1", 0}).value().literal().value();
};

}  // namespace

void run(Input input) {
  static Node node;
  node.api.drain = &node.drain;
  node.api.token = input.flag() ? std::optional(Token{"api.token", kToken}) : std::nullopt;
  const std::size_t step = 1 + input.below(256) * 64;

  Tcp::socket client(node.io);
  client.connect(node.address);
  client.set_option(Tcp::socket::linger(true, 0));  // or closed connections would use up the ports
  client.set_option(Tcp::no_delay(true));
  client.non_blocking(true);
  std::string answer;
  for (boost::system::error_code error; !input.empty();) {
    const ByteView piece = input.take(step);
    client.write_some(asio::buffer(piece.data(), piece.size()), error);
    node.io.poll();
    std::string heard(client.available(error), '\0');
    answer += heard.substr(0, client.read_some(asio::buffer(heard), error));
  }
  require(answer.empty() || answer.starts_with("HTTP/1.1 "), "the answer is HTTP");
  require(answer.find("\r\nAccess-Control-") == std::string::npos, "no web page is let in");
  require(node.server.exceptions() == 0, "nothing throws");
  client.close();
  node.io.poll();
  node.server.resume_bodies();
}

}  // namespace larkspur::fuzz
