// The requests that the chain's `Policy` answers: GET /v1/accounts/KEY, GET /v1/pool/best, and the chain's
// own pages. Each waits until the policy has worked through any block that is under way.
#pragma once

#include "node/api/body_lists.hpp"
#include "node/api/chain_intake.hpp"
#include "node/proxy/payment_keeper.hpp"

namespace larkspur {

// These two see only the pool, the ledger and what they are given. So they can't give away a stem.
HttpResponse page_response(const NodeProgram::Page& page, const Policy& policy);
// The program must have `account_fields`.
boost::json::object account_json(const NodeProgram& program, const Policy& policy, const Ledger& ledger,
                                 const Sender& key, const Unsettled& counted = {});
// Null if the chain has no page there.
const NodeProgram::Page* chain_page(const NodeProgram& program, std::string_view path);

class PolicyAnswers {
 public:
  struct Parts {
    boost::asio::io_context& io;
    const NodeProgram& program;
    const Settings& settings;
    Relay& relay;
    const PaymentKeeper& keeper;
    Store& store;
    ChainIntake& intake;
    Watch& watch;
    std::string_view run{};  // of the submissions
  };

  explicit PolicyAnswers(const Parts& parts) : parts_(parts) {}

  // With `published_end`, which is for a gateway, only the pool's entries before that count.
  void account(const HttpRequest& request, HttpReply reply, std::optional<Position> published_end = {});
  void page(const NodeProgram::Page& page, HttpReply reply);
  void best(const HttpRequest& request, BodyLists& lists, HttpReply reply);
  // The relay tells the policy the time with its next input. After a pause, a question may come before that.
  void follow_clock();

 private:
  void when_current(HttpReply reply, std::function<HttpResponse()> answer);

  Parts parts_;
};

}  // namespace larkspur
