#include "lab/testnet/chain/chain_feeder.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <ranges>

#include "node/contact_files.hpp"
#include "tx/hex.hpp"

namespace larkspur::lab {
namespace {

// A stale version, missing accounts and a call for a snapshot may come one after another.
constexpr int kMostRefusals = 4;
constexpr std::size_t kLongestAccount = 140;
constexpr std::size_t kLongestHead = 1024;  // of a step or a block
constexpr std::size_t kSnapshotChunk = 1 << 20;

// Written by hand, since a busy chain's steps are tens of megabytes a second for each node.
void append_block(const MadeBlock& block, std::string& out) {
  fmt::format_to(std::back_inserter(out),
                 R"({{"height":{},"hash":"{}","time":{},"failed":[],"transactions":[)", block.height,
                 to_hex(block.hash), block.time.time_since_epoch().count());
  for (const RawTx& payment : block.transactions) append_hex(payment.bytes(), out += '"') += "\",";
  if (!block.transactions.empty()) out.pop_back();
  out += "]}";
}

void append_account(const AccountUpdate& update, std::string& out) {
  const Account account = Account::of(update.account);
  append_hex(update.key, out += R"({"key":")") += R"(","balance":)";
  out.append(fmt::format_int(account.balance).c_str()) += R"(,"next_nonce":)";
  out.append(fmt::format_int(account.next_nonce).c_str()) += '}';
}

void end_list(std::string& out) {
  if (out.back() == ',') out.pop_back();
  out += ']';
}

// An object that is still open, with room for the rest. Of `accounts`, the newest word on each comes first.
std::string lists_of_step(const NextStep::Blocks& blocks, std::vector<AccountUpdate> accounts) {
  for (const MadeBlock* block : blocks | std::views::reverse)
    std::ranges::copy(block->accounts, std::back_inserter(accounts));
  std::ranges::stable_sort(accounts, {}, &AccountUpdate::key);
  accounts.erase(std::ranges::unique(accounts, {}, &AccountUpdate::key).begin(), accounts.end());

  std::size_t size = (kLongestAccount * accounts.size()) + (kLongestHead * (blocks.size() + 1));
  for (const MadeBlock* block : blocks) {
    for (const RawTx& payment : block->transactions) size += (2 * payment.size()) + 3;
  }
  std::string step = R"({"blocks":[)";
  step.reserve(size);
  for (const MadeBlock* block : blocks) {
    append_block(*block, step);
    step += ',';
  }
  end_list(step);
  step += R"(,"accounts":[)";
  for (const AccountUpdate& account : accounts) {
    append_account(account, step);
    step += ',';
  }
  end_list(step);
  step += ',';
  return step;
}

}  // namespace

NextStep NextStep::of(const Blocks& blocks) {
  return {blocks, std::async(lists_of_step, blocks, std::vector<AccountUpdate>())};
}

std::string NodeDoor::token() const { return read_line(folder / kChainTokenFile).value_or(""); }

void ChainFeeder::feed(const NodeDoor& node, const ChainView& chain, bool newest, Done done) {
  if (node.api_port != call_.node.api_port) state_.reset();
  call_ = {node, &chain, newest, std::move(done)};
  state_ ? send() : read();
}

void ChainFeeder::read() {
  token_ = call_.node.token();
  client_.get(call_.node.api_port, "/v1/chain", token_, expecting_state([this](std::uint64_t height) {
                if (on_read) on_read(height);
                send();
              }));
}

void ChainFeeder::send() {
  NextStep next = std::exchange(next_, {});
  const BlockName keep = common_block();
  const ChainView& chain = *call_.chain;
  const bool has_the_rest = keep.height == chain.height() || chain.block_at(keep.height + 1) != nullptr;
  const bool is_plain =
      keep.height > 0 && has_the_rest && !state_.value().needs_snapshot && !call_.needs_snapshot;
  is_plain ? send_step(keep, std::move(next)) : send_snapshot(keep);
}

ChainFeeder::BlockName ChainFeeder::common_block() const {
  for (const BlockName& named : state_.value().recent | std::views::reverse) {
    const MadeBlock* ours = call_.chain->block_at(named.height);
    // A block that is no longer kept is final, and so the node's is the same.
    if (ours != nullptr ? to_hex(ours->hash) == named.hash : named.height < call_.chain->height())
      return named;
  }
  return {0, to_hex(BlockHash{})};
}

// An object that is still open.
std::string ChainFeeder::head_of_step(const BlockName& keep) const {
  const MadeBlock& newest = *call_.chain->block_at(call_.chain->height());
  boost::json::value makers;
  if (newest.makers) {
    boost::json::array keys;
    for (const MakerKey& key : newest.makers->keys) keys.emplace_back(to_hex(key));
    makers = {{"epoch", newest.makers->epoch}, {"keys", std::move(keys)}};
  }
  return fmt::format(
      R"({{"version":{},"keep":{{"height":{},"hash":"{}"}},"final":{},"newest":{},"makers":{})",
      state_.value().version, keep.height, keep.hash, newest.final_height, call_.newest,
      boost::json::serialize(makers));
}

void ChainFeeder::send_step(const BlockName& keep, NextStep next) {
  const ChainView& chain = *call_.chain;
  NextStep::Blocks blocks;
  for (std::uint64_t height = keep.height + 1; height <= chain.height(); ++height)
    blocks.push_back(chain.block_at(height));
  std::vector<AccountUpdate> missing;
  for (const PublicKey& key : call_.missing) missing.push_back({key, chain.account(key)});
  const bool fits = next.lists.valid() && next.blocks == blocks && missing.empty();
  std::string step = fits ? next.lists.get() : lists_of_step(blocks, std::move(missing));
  step.append(head_of_step(keep), 1) += '}';
  client_.post_json(call_.node.api_port, "/v1/chain", token_, std::move(step),
                    expecting_state([this](std::uint64_t height) { finish(height); }));
}

void ChainFeeder::send_snapshot(const BlockName& keep) {
  const ChainView& chain = *call_.chain;
  std::uint64_t first = chain.height() + 1;
  while (first > keep.height + 1 && chain.block_at(first - 1) != nullptr) --first;
  std::string start = head_of_step(keep) + "}\n";
  for (std::uint64_t height = first; height <= chain.height(); ++height) {
    append_block(*chain.block_at(height), start);
    start += '\n';
  }

  auto next_chunk = [start = std::move(start), next = chain.accounts_by_key(),
                     sent = std::size_t{0}]() mutable {
    std::string chunk = std::exchange(start, {});
    for (; next && chunk.size() < kSnapshotChunk; chunk += '\n') {
      if (const auto account = next()) {
        append_account(*account, chunk);
        ++sent;
      } else {
        chunk += fmt::format(R"({{"accounts":{}}})", sent);
        next = nullptr;
      }
    }
    return chunk;
  };
  client_.put_lines(call_.node.api_port, "/v1/chain/snapshot", token_, std::move(next_chunk),
                    expecting_state([this](std::uint64_t height) { finish(height); }));
}

ApiClient::Handler ChainFeeder::expecting_state(std::function<void(std::uint64_t)> then) {
  return [this, then = std::move(then)](const std::optional<ApiClient::Reply>& reply) {
    state_.reset();
    if (!reply) return finish(tl::unexpected(Failure{true, "gave the chain no answer"}));
    if (reply->status != 200) return take_refusal(*reply);
    std::uint64_t height = 0;
    try {
      const boost::json::value answer = boost::json::parse(reply->body);
      NodeState state{boost::json::serialize(answer.at("version")), answer.at("needs_snapshot").as_bool()};
      for (const boost::json::value& block : answer.at("recent").as_array())
        state.recent.push_back(
            {block.at("height").to_number<std::uint64_t>(), block.at("hash").as_string().c_str()});
      height = answer.at("height").to_number<std::uint64_t>();
      state_ = std::move(state);
    } catch (const std::exception&) {
      return finish(
          tl::unexpected(Failure{false, fmt::format("answered the chain with {:.200}", reply->body)}));
    }
    then(height);
  };
}

void ChainFeeder::take_refusal(const ApiClient::Reply& reply) {
  const bool can_be_met = reply.status == 409 || reply.status == 413 || reply.status == 401;
  if (!can_be_met || ++call_.refusals > kMostRefusals) {
    return finish(tl::unexpected(Failure{
        reply.status == 503, fmt::format("answered the chain with {} {:.300}", reply.status, reply.body)}));
  }
  ErrorCode absent;
  const boost::json::value problem = boost::json::parse(reply.body, absent);
  const boost::json::value* code = problem.find_pointer("/code", absent);
  call_.needs_snapshot |= reply.status == 413 || (code != nullptr && *code == "needs-snapshot");
  if (const boost::json::value* keys = problem.find_pointer("/keys", absent)) {
    for (const boost::json::value& key : keys->as_array())
      call_.missing.insert(TxId::parse(key.as_string()).value().bytes);
  }
  read();
}

void ChainFeeder::finish(tl::expected<std::uint64_t, Failure> outcome) {
  std::exchange(call_.done, {})(std::move(outcome));
}

}  // namespace larkspur::lab
