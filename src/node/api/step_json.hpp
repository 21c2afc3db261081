// The JSON of the chain's requests: a step, its blocks and accounts, and the node's answers.
//
// Every member is required and an unknown one is refused, so the node never guesses what the chain meant.
#pragma once

#include <variant>

#include "larkspur/node.hpp"
#include "node/api/plain_lists.hpp"
#include "node/http/request_json.hpp"
#include "store/ledger/step.hpp"

namespace larkspur {

// It only reads its program and chain, so any thread may use it.
class StepJson {
 public:
  template <typename T>
  using Read = tl::expected<T, BadField>;

  // With `checks_accounts`, each transaction's account must show it as spent, if the chain's accounts can.
  StepJson(const NodeProgram& program, const Chain& chain, bool checks_accounts);

  // The transactions and the accounts of one document, which would take twice its size as JSON values.
  class Lists final : public LongLists {
   public:
    explicit Lists(const StepJson& json, std::vector<PlainLists::List> lifted = {})
        : json_(json), lifted_(std::move(lifted)) {}

    ItemReader begin(std::string_view member) override;
    // Given what the document has in a list's place.
    template <typename T>
    Read<std::vector<T>> take(const boost::json::array& place) {
      return std::move(std::get<Read<std::vector<T>>>(lists_.at(place.at(0).to_number<std::size_t>())));
    }

   private:
    template <typename T>
    ItemReader add(std::string_view member, auto read);

    const StepJson& json_;
    std::vector<PlainLists::List> lifted_;  // which the document has as empty
    std::vector<std::variant<Read<std::vector<RawTx>>, Read<std::vector<AccountUpdate>>>> lists_;
  };

  struct Posted {
    Step step;
    std::optional<BadField> unlisted_sender{};  // what to say, unless `Step::lists_senders`
  };
  Read<Posted> step(std::string_view text) const;
  // The same, with no search for plain lists.
  Read<Posted> step(std::string_view text, Lists lists) const;

  // The lines of a snapshot. What is wrong with a block or an account is named from its members on.
  static Read<Step> snapshot_head(const boost::json::object& members);
  // It must follow the block `before`, or lie anywhere above `keep` if that is 0.
  static Read<StepBlock> block(const boost::json::object& members, Lists& lists, const BlockId& keep,
                               std::uint64_t before);
  Read<AccountUpdate> account(const boost::json::object& members) const;

  // Nothing if the line may be anything else.
  std::optional<AccountUpdate> plain_account(std::string_view line) const {
    return read_plain_account(line, account_members_);
  }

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
