// The commands' side of a node's HTTP API. Every error is a sentence for the user.
#pragma once

#include <boost/json/value.hpp>

#include "chain/larkspur_chain.hpp"
#include "link/address.hpp"

namespace larkspur {

// As given on the command line; empty if not.
struct NodeLocation {
  std::string api;
  std::string data;  // a node's folder, which holds its address and any token
  std::string token_file;
};

struct ApiError {
  unsigned status = 0;  // 0 if the node gave no answer
  std::string message;
  std::optional<std::uint64_t> min_fee;  // for each byte, if that was the trouble
  std::string code;                      // empty unless the node itself answered, and not a proxy before it

  // Whether the node surely did not take what this request carried. Only three 503s say so.
  bool is_final() const {
    return code == "proxy-down" || code == "ledger-behind" || code == "first-hop-away" ||
           (!code.empty() && status / 100 == 4 && status != 408 && status != 429);
  }
};

class ApiClient {
 public:
  using Answer = tl::expected<boost::json::value, ApiError>;

  static tl::expected<ApiClient, std::string> locate(const NodeLocation& location);

  Answer get(const std::string& target) const;
  Answer submit(const RawTx& transaction, bool replace = false) const;
  // Hands over each server-sent event's data, until `take` returns false or the stream breaks.
  tl::expected<void, ApiError> follow(const std::string& target,
                                      const std::function<bool(const boost::json::value&)>& take) const;

 private:
  class Exchange;

  Address address_;
  std::optional<std::string> token_;
};

}  // namespace larkspur
