#include "tests/model/chain_software.hpp"

#include <boost/json/serialize.hpp>

#include "tests/model/checks/bystander.hpp"
#include "tests/model/checks/crowd.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;
namespace json = boost::json;

constexpr std::ptrdiff_t kMostRecent = 1000;
constexpr std::size_t kRoomForBlock = 256;

// Only steps that must never count list this account.
std::string ghost_key() { return std::string(64, 'f'); }

bool is_at(const json::object& state, const ToldLedger& ledger) {
  return state.at("height") == ledger.tip().height && state.at("hash").as_string() == ledger.tip().hash();
}

// The node keeps what a fork needs for 80 minutes.
bool drops_old_blocks(const Model& model, std::uint64_t keep) {
  return std::ranges::any_of(model.ledger.blocks(), [&](const ToldBlock& block) {
    return block.height > keep && block.made_at < std::max(true_date(), model.closed_through) - 79min;
  });
}

}  // namespace

bool ChainSoftware::must_need_snapshot(std::uint64_t keep) const {
  return keep < std::max(model_.ledger.snapshot_height, model_.ledger.final_height);
}

bool ChainSoftware::may_need_snapshot(TestedNode& node, std::uint64_t keep) {
  const Answer state = node.ask_as_chain("GET", "/v1/chain");
  if (state.status != 200) diverge("chain: a read gets", state);
  check_state(state.body);
  if (state.body.at("needs_snapshot") == true) return true;
  if (must_need_snapshot(keep)) {
    model_.current_at.reset();
    const Answer answer = ask(node, head_of(node, keep, true), {}, {}, false);
    if (answer.code() != "needs-snapshot") diverge("chain: a drop that needs a snapshot gets", answer);
    return true;
  }
  return drops_old_blocks(model_, keep);
}

void ChainSoftware::post_blocks(TestedNode& node) {
  const std::uint64_t common = common_height(), tip = chain_.tip().height;
  if (may_need_snapshot(node, common))
    return begin(node, {common, std::max(common, chain_.height_at(true_date() - 80min)) + 1, tip, true});
  std::uint64_t keep = common;
  do {
    const std::uint64_t last = std::min(tip, choice(2) == 0 ? tip : keep + 1 + choice(3));
    begin(node, {keep, keep + 1, last});
    keep = last;
  } while (keep < tip);
}

void ChainSoftware::post_snapshot(TestedNode& node, std::uint64_t keep, std::uint64_t since) {
  const bool is_snapshot = keep < common_height() || may_need_snapshot(node, keep) || choice(3) != 0;
  begin(node, {keep, std::max(keep, since) + 1, chain_.tip().height, is_snapshot});
}

void ChainSoftware::begin(TestedNode& node, Plan plan) {
  // A node lists no block below its newest final one, so a step can't name those.
  if (plan.is_snapshot && plan.keep < model_.ledger.final_height) plan.keep = 0;
  if (plan.keep < plan.last) plan.first = std::min(plan.first, plan.last);
  model_.transcript.note("the chain sends a {} that keeps block {}, with blocks {} to {}",
                         plan.is_snapshot ? "snapshot" : "step", plan.keep, plan.first, plan.last);
  plan.before = model_.ledger;
  plan.last_time = chain_.at(plan.last).made_at;
  // One wild date among good ones must move no clock and delete nothing.
  if (plan.first <= plan.last && plan.last == chain_.tip().height && model_.dates.last_blocks_were_right() &&
      choice(8) == 0) {
    plan.last_time += choice(2) == 0 ? -7h : 7h;
    model_.transcript.note("    its time is {}", time_text(plan.last_time));
  }
  plan.resets = plan.is_snapshot && plan.keep < model_.ledger.tip().height &&
                (plan.keep == 0 || drops_old_blocks(model_, plan.keep));
  for (Shop& shop : shops_) {
    if (plan.keep < model_.ledger.tip().height) shop.blocks_dropped();
    if (plan.resets) shop.ledger_may_be_reset();
    if (plan.first <= plan.last && plan.first > plan.keep + 1) shop.blocks_skipped();
  }
  tell(plan);
  send(node, unanswered_.emplace(std::move(plan)));
}

void ChainSoftware::tell(const Plan& plan) {
  model_.observe();
  if (plan.resets) model_.doubt_verdicts();
  if (plan.keep < model_.ledger.tip().height) model_.drop_above(plan.keep);
  std::vector<ToldBlock> blocks;
  for (std::uint64_t height = plan.first; height <= plan.last; ++height)
    blocks.push_back({chain_.at(height), height == plan.last ? plan.last_time : chain_.at(height).made_at});
  for (std::uint64_t height = plan.keep + 1; height < plan.first && !blocks.empty(); ++height)
    blocks.front().skipped |= chain_.at(height).listed;
  ToldLedger& ledger = model_.ledger;
  ledger.final_height =
      std::max(std::min(chain_.final_height(), plan.last), plan.is_snapshot ? 0 : ledger.final_height);
  if (plan.is_snapshot) ledger.snapshot_height = plan.last;
  if (plan.is_snapshot) ledger.is_lost = false;
  model_.tell(blocks);
}

ChainSoftware::AccountList ChainSoftware::accounts_for(const Plan& plan) const {
  AccountList list;
  for (std::size_t payer = 0; payer < kPayers; ++payer) {
    const Account& account = chain_.at(plan.last).accounts[payer];
    const bool has_paid = account.next_nonce != chain_.at(plan.keep).accounts[payer].next_nonce;
    const Account known = plan.is_snapshot ? Account{} : plan.before.tip().accounts[payer];
    if (has_paid || account != known) list[payer_key(payer)] = account;
  }
  const std::uint64_t balance = Crowd::balance_at(plan.last);
  if (with_crowd_ && balance != (plan.is_snapshot ? 0 : Crowd::balance_at(plan.before.tip().height))) {
    for (std::size_t member = 1; member <= Crowd::kSize; ++member) list[Crowd::key(member)] = {balance};
  }
  return list;
}

json::object ChainSoftware::head_of(TestedNode& node, std::uint64_t keep, bool newest) const {
  return {{"version", node.ask_as_chain("GET", "/v1/chain").body.at("version")},
          {"keep", chain_.at(keep).name()},
          {"final", chain_.final_height()},
          {"newest", newest},
          {"makers", nullptr}};
}

Answer ChainSoftware::ask(TestedNode& node, json::object head, const json::array& blocks,
                          const AccountList& accounts, bool is_snapshot,
                          const TestedNode::Meanwhile& meanwhile) {
  json::array listed;
  for (const auto& [key, account] : accounts)
    listed.push_back({{"key", key}, {"balance", account.balance}, {"next_nonce", account.next_nonce}});
  if (!is_snapshot) {
    head.insert({{"blocks", blocks}, {"accounts", listed}});
    return node.ask_as_chain("POST", "/v1/chain", serialize(head), meanwhile);
  }
  std::string lines = serialize(head) + '\n';
  for (const json::array* list : {&blocks, &std::as_const(listed)}) {
    for (const json::value& item : *list) lines += serialize(item) + '\n';
  }
  // A snapshot with the ghost breaks off.
  if (!accounts.contains(ghost_key())) lines += serialize(json::object{{"accounts", listed.size()}});
  return node.ask_as_chain("PUT", "/v1/chain/snapshot", lines, meanwhile);
}

Answer ChainSoftware::ask(TestedNode& node, const Plan& plan, const AccountList& accounts) {
  json::array blocks;
  for (const ToldBlock& block : model_.ledger.blocks()) {
    if (block.height > plan.keep) blocks.push_back(block.json(model_.payments, block.time));
  }
  // Readers hurry the disk, and take time.
  TestedNode::Meanwhile read;
  if (choice(plan.keep < plan.before.tip().height ? 2 : 16) == 0)
    read = [&] { read_during_step(node, model_, plan.before); };
  return ask(node, head_of(node, plan.keep, plan.last == chain_.tip().height), blocks, accounts,
             plan.is_snapshot, read);
}

void ChainSoftware::send(TestedNode& node, const Plan& plan) {
  const bool newest = plan.last == chain_.tip().height, is_fresh = newest && plan.first <= plan.last;
  if (is_fresh) model_.dates.block_said(plan.last_time);
  if (newest) model_.dates.newest_was_made_at(chain_.tip().made_at);
  // Excuse: a step that would leave under 2 MiB gets 503 (C2).
  const std::size_t size = (with_crowd_ ? Crowd::kRoom : 0) + ((plan.last - plan.keep) * kRoomForBlock);
  const bool may_not_fit = disk_.read().space().available < size + (std::size_t{2112} << 10);
  AccountList accounts = accounts_for(plan);
  Answer answer = ask(node, plan, accounts);
  if (answer.code() == "missing-accounts" && !plan.is_snapshot && plan.keep < plan.before.tip().height) {
    model_.transcript.note("    it adds {} missing accounts", answer.body.at("keys").as_array().size());
    for (const json::value& key : answer.body.at("keys").as_array()) {
      Account& account = accounts[std::string(key.as_string())] = {Crowd::balance_at(plan.last)};
      for (std::size_t payer = 0; payer < kPayers; ++payer) {
        if (key.as_string() == payer_key(payer)) account = chain_.at(plan.last).accounts[payer];
      }
    }
    answer = ask(node, plan, accounts);
  }
  if (answer.status == 503 && may_not_fit) {
    model_.transcript.note("    it does not fit, so the operator makes room");
    disk_.release();
    answer = ask(node, plan, accounts);
  }
  if (answer.status != 200) diverge("chain: a step gets", answer);
  check_state(answer.body);
  if (is_fresh && chain_.tip().made_at >= model_.started_at) model_.dates.block_taken();
  model_.current_at = newest ? std::optional(true_date()) : std::nullopt;
  unanswered_.reset();
}

void ChainSoftware::retry(TestedNode& node) {
  const Answer state = node.ask_as_chain("GET", "/v1/chain");
  if (state.status != 200) diverge("chain: a read gets", state);
  if (!unanswered_) return check_state(state.body);
  if (!is_at(state.body, unanswered_->before)) {
    model_.transcript.note("the unanswered step was taken");
    check_state(state.body);
    return unanswered_.reset();
  }
  model_.transcript.note("the chain sends its unanswered step again");
  // If it leads to the same block, it may have been taken too, and its accounts replaced.
  const bool may_be_taken = is_at(state.body, model_.ledger);
  for (Shop& shop : may_be_taken ? shops_ : std::span<Shop>()) shop.step_may_count_twice();
  if (may_be_taken && unanswered_->is_snapshot && unanswered_->keep != 0)
    unanswered_->first = unanswered_->last + 1, unanswered_->keep = unanswered_->last;
  model_.ledger = unanswered_->before;
  model_.observe();
  tell(*unanswered_);
  send(node, *unanswered_);
}

void ChainSoftware::check_state(const json::object& state) const {
  const ToldLedger& ledger = model_.ledger;
  const Answer answer{200, state};
  if (!is_at(state, ledger)) diverge("chain: the node is at another block:", answer);
  if (state.at("final") != ledger.final_height) diverge("chain: another height is final:", answer);
  if (state.at("needs_snapshot") == true && !ledger.is_lost) diverge("chain: a needless snapshot:", answer);
  const auto& blocks = ledger.blocks();
  auto first = std::ranges::upper_bound(blocks, ledger.final_height, {}, &ToldBlock::height) - 1;
  first = std::max({first, blocks.begin() + 1, blocks.end() - std::min(kMostRecent, std::ssize(blocks))});
  json::array recent;
  for (; first != blocks.end(); ++first) recent.push_back(first->name());
  if (state.at("recent") != recent) model_.transcript.wrong("chain: other recent blocks", serialize(state));
}

void ChainSoftware::post_badly(TestedNode& node) {
  const std::uint64_t keep = common_height();
  if (may_need_snapshot(node, keep)) return;
  json::object head = head_of(node, keep, true);
  const bool is_snapshot = choice(2) == 0;
  std::string_view due = "bad-request";
  if (const std::uint64_t way = choice(3); way == 0) {
    head["version"] = "0";
    due = "stale-version";
  } else if (way == 1) {
    head["keep"] = {{"height", keep + 1}, {"hash", std::string(64, 'd')}};
    due = "unknown-parent";
  } else if (!is_snapshot) {
    head["newset"] = true;
  }
  model_.transcript.note("the chain sends what must get {}", due);
  model_.current_at.reset();
  const Answer answer = ask(node, head, {}, {{ghost_key(), {1}}}, is_snapshot);
  if (answer.code() != due) diverge(fmt::format("chain: not {}, but", due), answer);
  check_state(node.ask_as_chain("GET", "/v1/chain").body);
  if (node.get("/v1/accounts/" + ghost_key()).body.at("balance") != 0)
    model_.transcript.wrong("chain: a refused step counts");
  if (node.get("/v1/status").body.at("watching") != false)
    model_.transcript.wrong("chain: a step is refused, and the node is watching");
}

void ChainSoftware::diverge(const std::string& kind, const Answer& answer) const {
  model_.transcript.wrong(fmt::format("{} {}", kind, answer.code()), serialize(answer.body));
  throw Diverged{};
}

}  // namespace larkspur::model
