#include "node/api/step_json.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>
#include <charconv>

#include "program/in_parallel.hpp"
#include "tx/byte_order.hpp"

namespace larkspur {
namespace {

namespace json = boost::json;

// The end of the last `Minute`. A time in milliseconds lies beyond it.
constexpr std::uint64_t kEndOfTime = std::uint64_t{60} << 32;

BadField inside(std::string_view where, BadField inner) {
  inner.field.insert(0, inner.field.empty() ? std::string(where) : fmt::format("{}.", where));
  return inner;
}

// Reads an object's members, and keeps the first complaint. After one, what it returns means nothing.
class Members {
 public:
  Members(const json::object& object, const std::vector<std::string_view>& names)
      : object_(object), complaint_(unknown_member(object, names)) {}

  void complain(BadField complaint) {
    if (!complaint_) complaint_ = std::move(complaint);
  }
  void demand(bool holds, std::string_view name, std::string_view complaint) {
    if (!holds) complain({std::string(name), std::string(complaint)});
  }

  const json::value& any(std::string_view name) {
    static const json::value kMissing;
    const json::value* value = object_.if_contains(name);
    demand(value != nullptr, name, "is missing");
    return value != nullptr ? *value : kMissing;
  }
  std::uint64_t number(std::string_view name) {
    const auto number = whole_number(any(name));
    demand(number.has_value(), name, "must be a whole number below 2^64");
    return number.value_or(0);
  }
  std::uint64_t height(std::string_view name) {
    const auto number = whole_number(any(name));
    demand(number && *number <= kMaxHeight, name, "must be a whole number below 2^62");
    return number.value_or(0);
  }
  // `read` is given the member's value, or each item of its list.
  template <typename T>
  T one(std::string_view name, const auto& read) {
    StepJson::Read<T> found = read(any(name));
    if (!found) complain(inside(name, std::move(found.error())));
    return std::move(found).value_or(T{});
  }
  template <typename T>
  std::vector<T> list(std::string_view name, const auto& read) {
    const json::array* given = any(name).if_array();
    demand(given != nullptr, name, "must be a list");
    std::vector<T> items;
    if (given == nullptr || complaint_) return items;
    items.reserve(given->size());
    for (const json::value& value : *given) {
      StepJson::Read<T> item = read(value);
      if (!item) return complain(inside(fmt::format("{}[{}]", name, items.size()), item.error())), items;
      items.push_back(std::move(*item));
    }
    return items;
  }

  template <typename T>
  std::vector<T> long_list(std::string_view name, StepJson::Lists& lists) {
    const json::array* place = any(name).if_array();
    demand(place != nullptr, name, "must be a list");
    if (place == nullptr) return {};
    auto items = lists.take<T>(*place);
    if (!items) complain(std::move(items.error()));
    return std::move(items).value_or(std::vector<T>());
  }

  template <typename T>
  StepJson::Read<T> give(T value) {
    if (complaint_) return tl::unexpected(std::move(*complaint_));
    return value;
  }

 private:
  const json::object& object_;
  std::optional<BadField> complaint_;
};

// Makes a reader of values out of a reader of objects.
auto of_object(auto read) {
  return [read](const json::value& value) -> decltype(read(value.get_object())) {
    if (!value.is_object()) return wrong_field("", "must be an object");
    return read(value.get_object());
  };
}

StepJson::Read<BlockHash> read_32_bytes(const json::value& value) {
  const auto id = value.is_string() ? TxId::parse(value.get_string()) : std::nullopt;
  if (!id) return wrong_field("", "must be 64 hex digits");
  return id->bytes;
}

std::string version_text(std::uint64_t version) { return fmt::format("{:016x}", version); }

// Anything that the node can't have given is merely stale.
StepJson::Read<std::uint64_t> read_version(const json::value& value) {
  if (value.is_number()) return 0;
  if (!value.is_string()) return wrong_field("", "must be as GET /v1/chain gave it");
  const std::string_view text = value.get_string();
  std::uint64_t version = 0;
  std::from_chars(text.data(), text.data() + text.size(), version, 16);
  return version_text(version) == text ? version : 0;
}

StepJson::Read<BlockId> read_block_id(const json::object& object) {
  Members members(object, {"height", "hash"});
  return members.give(BlockId{members.height("height"), members.one<BlockHash>("hash", read_32_bytes)});
}

StepJson::Read<std::optional<Roster>> read_makers(const json::value& value) {
  if (value.is_null()) return std::nullopt;
  if (!value.is_object()) return wrong_field("", "must be null, or an object with `epoch` and `keys`");
  Members members(value.get_object(), {"epoch", "keys"});
  const Roster roster{members.number("epoch"), members.list<MakerKey>("keys", read_32_bytes)};
  members.demand(roster.keys.size() <= Roster::kMostMakers, "keys",
                 fmt::format("may list at most {}", Roster::kMostMakers));
  std::vector<MakerKey> sorted = roster.keys;
  std::ranges::sort(sorted);
  members.demand(std::ranges::adjacent_find(sorted) == sorted.end(), "keys", "must each be given once");
  // All of no makers would have pledged anything.
  return members.give(roster.keys.empty() ? std::nullopt : std::optional(roster));
}

Step read_step_head(Members& members) {
  Step step{.version = members.one<std::uint64_t>("version", read_version),
            .keep = members.one<BlockId>("keep", of_object(read_block_id)),
            .final_height = members.number("final")};
  const json::value& newest = members.any("newest");
  members.demand(newest.is_bool(), "newest", "must be true or false");
  step.newest = newest == true;
  step.makers = members.one<std::optional<Roster>>("makers", read_makers);
  return step;
}

json::object block_id_json(const BlockId& block) {
  return {{"height", block.height}, {"hash", to_hex(block.hash)}};
}

}  // namespace

std::optional<std::uint64_t> whole_number(const json::value& value) {
  if (value.is_uint64()) return value.get_uint64();
  if (value.is_int64() && value.get_int64() >= 0) return static_cast<std::uint64_t>(value.get_int64());
  return std::nullopt;
}

BadField unspent_nonce(std::string field, const Sender& sender, std::uint64_t conflict_key) {
  return {std::move(field), fmt::format("has used nonce {} of {}, and the accounts must show that as spent",
                                        conflict_key, to_hex(sender))};
}

StepJson::StepJson(const NodeProgram& program, const Chain& chain, bool checks_accounts)
    : chain_(chain),
      demands_spends_(checks_accounts && program.account_fields && chain.accounts_show_spends()) {
  if (const auto& fields = program.account_fields) account_members_ = {"key", (*fields)[0], (*fields)[1]};
}

StepJson::Read<RawTx> StepJson::transaction(const json::value& value) const {
  auto bytes = value.is_string() ? from_hex(value.get_string()) : std::nullopt;
  if (!bytes) return wrong_field("", "must be a whole transaction, in hex");
  RawTx raw(chain_, std::move(*bytes));
  if (!raw.readable()) return wrong_field("", "is malformed. It must be a whole transaction, and not its id");
  if (const auto why = chain_.check(raw)) return wrong_field("", fmt::format("is invalid: {}", code(*why)));
  return raw;
}

template <typename T>
LongLists::ItemReader StepJson::Lists::add(std::string_view member, auto read) {
  using Items = Read<std::vector<T>>;
  const bool is_lifted = lists_.size() < lifted_.size();
  lists_.emplace_back(is_lifted ? Items(std::get<std::vector<T>>(std::move(lifted_[lists_.size()])))
                                : Items());
  return
      [&items = std::get<Items>(lists_.back()), name = std::string(member), read](const json::value& value) {
        if (!items) return;
        Read<T> item = read(value);
        if (item) return items->push_back(std::move(*item));
        items = tl::unexpected(inside(fmt::format("{}[{}]", name, items->size()), std::move(item.error())));
      };
}

LongLists::ItemReader StepJson::Lists::begin(std::string_view member) {
  if (member == "transactions" || member == "failed")
    return add<RawTx>(member, std::bind_front(&StepJson::transaction, &json_));
  if (member != "accounts") return nullptr;
  return add<AccountUpdate>(member, of_object(std::bind_front(&StepJson::account, &json_)));
}

StepJson::Read<StepBlock> StepJson::block(const json::object& object, Lists& lists, const BlockId& keep,
                                          std::uint64_t before) {
  Members members(object, {"height", "hash", "time", "transactions", "failed"});
  StepBlock block{members.height("height"), members.one<BlockHash>("hash", read_32_bytes)};
  members.demand(block.height > keep.height, "height", "must be above that of `keep`");
  members.demand(before == 0 || block.height == before + 1, "height",
                 "must be one more than the last block's");
  const auto seconds = whole_number(members.any("time"));
  members.demand(seconds && *seconds < kEndOfTime, "time",
                 "must be a whole number of seconds since the epoch");
  block.time = std::chrono::sys_seconds(std::chrono::seconds(seconds.value_or(0) % kEndOfTime));
  block.transactions = members.long_list<RawTx>("transactions", lists);
  block.failed = members.long_list<RawTx>("failed", lists);
  return members.give(std::move(block));
}

StepJson::Read<AccountUpdate> StepJson::account(const json::object& object) const {
  if (account_members_.empty()) return wrong_field("", "can't be taken, since this node keeps no accounts");
  Members members(object, account_members_);
  return members.give(
      AccountUpdate{members.one<Sender>("key", read_32_bytes),
                    {members.number(account_members_[1]), members.number(account_members_[2])}});
}

StepJson::Read<Step> StepJson::snapshot_head(const json::object& object) {
  Members members(object, {"version", "keep", "final", "newest", "makers"});
  return members.give(read_step_head(members));
}

std::optional<BadField> StepJson::check_spends(Posted& posted) const {
  enum class Shown : std::uint8_t { kSpent, kUnspent, kUnlisted };
  constexpr std::size_t kShare = 4096;
  Step& step = posted.step;
  const auto shown_of = [&](const Header& header) {
    const auto account =
        std::ranges::lower_bound(step.accounts, header.sender, kByBytes, &AccountUpdate::key);
    if (account == step.accounts.end() || account->key != header.sender) return Shown::kUnlisted;
    return chain_.is_spent(header, account->account) ? Shown::kSpent : Shown::kUnspent;
  };
  for (std::size_t place = 0; place < step.blocks.size(); ++place) {
    const StepBlock& block = step.blocks[place];
    for (const auto& named : {std::pair("transactions", &block.transactions), {"failed", &block.failed}}) {
      const std::vector<RawTx>& list = *named.second;
      std::vector<Shown> shown(list.size());
      in_parallel(list.size(), kShare, [&](std::size_t index, std::size_t end) {
        for (; index < end; ++index) shown[index] = shown_of(list[index].header());
      });
      for (std::size_t index = 0; index < list.size(); ++index) {
        if (shown[index] == Shown::kSpent || (shown[index] == Shown::kUnlisted && !step.lists_senders))
          continue;
        const Header& header = list[index].header();
        BadField complaint = unspent_nonce(fmt::format("blocks[{}].{}[{}]", place, named.first, index),
                                           header.sender, header.conflict_key);
        if (shown[index] == Shown::kUnspent) return complaint;
        step.lists_senders = false;
        posted.unlisted_sender = std::move(complaint);
      }
    }
  }
  return std::nullopt;
}

// A complaint may count bytes, so it comes from the whole text.
StepJson::Read<StepJson::Posted> StepJson::step(std::string_view text) const {
  if (auto plain = PlainLists::lift(text, chain_, account_members_)) {
    if (auto posted = step(plain->rest, Lists(*this, std::move(plain->lists)))) return posted;
  }
  return step(text, Lists(*this));
}

StepJson::Read<StepJson::Posted> StepJson::step(std::string_view text, Lists lists) const {
  json::monotonic_resource memory;
  const auto document = parse_object(text, "version", &memory, &lists);
  if (!document) return tl::unexpected(document.error());
  Members members(*document, {"version", "keep", "blocks", "accounts", "final", "newest", "makers"});
  Posted posted{read_step_head(members)};
  Step& step = posted.step;

  std::uint64_t before = 0;
  step.blocks = members.list<StepBlock>("blocks", of_object([&](const json::object& object) {
                                          auto read = block(object, lists, step.keep, before);
                                          if (read) before = read->height;
                                          return read;
                                        }));
  step.accounts = members.long_list<AccountUpdate>("accounts", lists);
  if (!std::ranges::is_sorted(step.accounts, kByBytes, &AccountUpdate::key))
    std::ranges::sort(step.accounts, kByBytes, &AccountUpdate::key);
  if (const auto twice = std::ranges::adjacent_find(step.accounts, {}, &AccountUpdate::key);
      twice != step.accounts.end())
    members.complain({"accounts", fmt::format("must have {} only once", to_hex(twice->key))});
  if (auto unspent = demands_spends_ ? check_spends(posted) : std::nullopt)
    members.complain(std::move(*unspent));
  return members.give(std::move(posted));
}

HttpResponse chain_answer(const ChainState& state) {
  json::array recent;
  for (const BlockId& block : state.recent) recent.push_back(block_id_json(block));
  return HttpResponse::json(200, json::object{{"version", version_text(state.version)},
                                              {"height", state.newest.height},
                                              {"hash", to_hex(state.newest.hash)},
                                              {"final", state.final_height},
                                              {"needs_snapshot", state.needs_snapshot},
                                              {"recent", std::move(recent)}});
}

HttpResponse refusal_answer(const StepRefusal& refusal) {
  using enum StepRefusal::Kind;
  switch (refusal.kind) {
    case kStaleVersion:
      return HttpResponse::problem(409, "stale-version",
                                   "The node has taken a step or restarted since. Read GET /v1/chain again.");
    case kUnknownParent:
      return HttpResponse::problem(
          409, "unknown-parent",
          "The node has no such block as `keep`. Name the newest of its `recent` "
          "blocks that the chain still has, or send a snapshot that keeps height 0.");
    case kNeedsSnapshot:
      return HttpResponse::problem(409, "needs-snapshot",
                                   "The node has lost its ledger, or can't drop those blocks. Send every "
                                   "account to PUT /v1/chain/snapshot.");
    case kMissingAccounts: {
      json::array keys;
      for (const Sender& key : refusal.keys) keys.emplace_back(to_hex(key));
      return HttpResponse::problem(409, "missing-accounts",
                                   "The dropped blocks had changed the accounts in `keys`. Add those too.",
                                   {{"keys", std::move(keys)}});
    }
    case kUnlistedSender:
      return HttpResponse::bad_field("accounts", "must have the sender of each transaction");
    case kNoRoom:
      return HttpResponse::problem(
          503, "queue-full", "The node's disk has no room for this. Free some space, and send it again.");
    case kDiskFailed:
      break;
  }
  return HttpResponse::problem(503, "disk-failed", "The disk failed.");
}

}  // namespace larkspur
