#include "lab/testnet/chain/maker_requests.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace larkspur::lab {
namespace {

ApiClient::Handler reading_proposal(OnProposal done) {
  return [done = std::move(done)](const std::optional<ApiClient::Reply>& reply) {
    if (!reply || reply->status != 200) return done(std::nullopt);
    const boost::json::object answer = boost::json::parse(reply->body).as_object();
    Proposal proposal{.complete = answer.contains("complete") && answer.at("complete") == true};
    for (const boost::json::value& entry : answer.at("entries").as_array())
      proposal.payments.push_back(larkspur_tx(from_hex(entry.at("hex").as_string()).value()));
    done(std::move(proposal));
  };
}

}  // namespace

void ask_maker_key(ApiClient& client, const NodeDoor& node,
                   std::function<void(std::optional<MakerKey>)> done) {
  client.get(node.api_port, "/v1/status",
             [done = std::move(done)](const std::optional<ApiClient::Reply>& reply) {
               ErrorCode absent;
               const boost::json::value status = boost::json::parse(reply ? reply->body : "", absent);
               const boost::json::value* key = status.find_pointer("/maker_key", absent);
               if (key == nullptr || !key->is_string()) return done(std::nullopt);
               done(TxId::parse(key->get_string()).value().bytes);
             });
}

void ask_draft(ApiClient& client, const NodeDoor& node, const BlockHash& parent,
               std::chrono::sys_seconds time, std::size_t max_bytes, OnProposal done) {
  const boost::json::object request{
      {"parent", to_hex(parent)}, {"time", time.time_since_epoch().count()}, {"max_bytes", max_bytes}};
  client.post_json(node.api_port, "/v1/chain/draft", node.token(), boost::json::serialize(request),
                   reading_proposal(std::move(done)));
}

void ask_best(ApiClient& client, const NodeDoor& node, std::size_t max_bytes, OnProposal done) {
  client.get(node.api_port, fmt::format("/v1/pool/best?max_bytes={}&terms=false", max_bytes),
             reading_proposal(std::move(done)));
}

}  // namespace larkspur::lab
