// The JSON of the chain's requests: a step, its blocks and accounts, and the node's answers.
//
// Every member is required and an unknown one is refused, so the node never guesses what the chain meant.
#pragma once

#include "larkspur/node.hpp"
#include "node/http/http.hpp"
#include "store/ledger/step.hpp"

namespace larkspur {

// It only reads its program and chain, so any thread may use it.
class StepJson {
 public:
  template <typename T>
  using Read = tl::expected<T, BadField>;

  // With `checks_accounts`, each transaction's account must show it as spent, if the chain's accounts can.
  StepJson(const NodeProgram& program, const Chain& chain, bool checks_accounts);

  struct Posted {
    Step step;
    std::optional<BadField> unlisted_sender{};  // what to say, unless `Step::lists_senders`
  };
  Read<Posted> step(std::string_view text) const;

  // The lines of a snapshot. What is wrong with a block or an account is named from its members on.
  static Read<Step> snapshot_head(const boost::json::object& members);
  // It must follow the block `before`, or lie anywhere above `keep` if that is 0.
  Read<StepBlock> block(const boost::json::object& members, const BlockId& keep, std::uint64_t before) const;
  Read<AccountUpdate> account(const boost::json::object& members) const;

  bool demands_spends() const { return demands_spends_; }
  const Chain& chain() const { return chain_; }

 private:
  Read<RawTx> transaction(const boost::json::value& value) const;
  std::optional<BadField> check_spends(Posted& posted) const;

  const Chain& chain_;
  std::vector<std::string_view> account_members_;  // none if the node keeps no accounts
  bool demands_spends_;
};

// A fraction or an exponent makes it a double, which would round a large number.
std::optional<std::uint64_t> whole_number(const boost::json::value& value);
// Says that the accounts don't show this transaction as spent.
BadField unspent_nonce(std::string field, const Sender& sender, std::uint64_t conflict_key);

HttpResponse chain_answer(const ChainState& state);
HttpResponse refusal_answer(const StepRefusal& refusal);

}  // namespace larkspur
