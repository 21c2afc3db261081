#include "node/api/plain_lists.hpp"

#include <charconv>

#include "program/in_parallel.hpp"
#include "tx/hex.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kTextInAShare = std::size_t{512} << 10;

// Each call passes over spaces first. After one that has failed, what is left means nothing.
struct PlainText {
  bool is_over() {
    while (!rest.empty() && (rest[0] == ' ' || rest[0] == '\n' || rest[0] == '\r' || rest[0] == '\t'))
      rest.remove_prefix(1);
    return rest.empty();
  }
  bool take(char mark) {
    if (is_over() || rest[0] != mark) return false;
    rest.remove_prefix(1);
    return true;
  }
  // With an escape it has a backslash, which the caller must not accept.
  std::optional<std::string_view> string() {
    const std::size_t end = take('"') ? rest.find('"') : std::string_view::npos;
    if (end == std::string_view::npos) return std::nullopt;
    return std::exchange(rest, rest.substr(end + 1)).substr(0, end);
  }
  bool number(std::uint64_t& value) {
    if (is_over()) return false;
    const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), value);
    const auto digits = static_cast<std::size_t>(end - rest.data());
    return error == std::errc{} && (std::exchange(rest, rest.substr(digits))[0] != '0' || digits == 1);
  }

  std::optional<AccountUpdate> account(AccountMembers members) {
    AccountUpdate update;
    unsigned seen = 0;
    for (std::size_t count = 0; count < members.size(); ++count) {
      const auto name = take(count == 0 ? '{' : ',') ? string() : std::nullopt;
      if (!name || !take(':')) return std::nullopt;
      const auto which = static_cast<std::size_t>(std::ranges::find(members, *name) - members.begin());
      if (which == members.size() ||
          !(which == 0 ? read_hex(string().value_or(""), update.key) : number(update.account[which - 1])))
        return std::nullopt;
      seen |= 1U << which;
    }
    return seen == 0b111 && take('}') ? std::optional(update) : std::nullopt;
  }
  std::optional<RawTx> transaction(const Chain& chain) {
    const auto hex = string();
    if (!hex || hex->size() > 2 * chain.traits().max_size) return std::nullopt;
    bytes.resize(hex->size() / 2);
    const auto header = read_hex(*hex, bytes) ? chain.read_within_limits(bytes) : std::nullopt;
    if (!header || header->size != bytes.size()) return std::nullopt;
    RawTx raw(*header, bytes);
    return chain.check(raw) ? std::nullopt : std::optional(std::move(raw));
  }

  std::string_view rest;
  Bytes bytes{};
};

// `text` lies between a list's brackets. Where it is plain, an item ends at the first comma after `closing`.
template <typename Item>
std::optional<PlainLists::List> read_plain_items(std::string_view text, std::string_view closing,
                                                 const auto& read) {
  if (PlainText{text}.is_over()) return std::vector<Item>();
  std::vector<std::string_view> shares;
  for (std::size_t comma = 0; comma != std::string_view::npos; text.remove_prefix(comma + 1)) {
    comma = text.find(',', text.find(closing, kTextInAShare));
    shares.push_back(text.substr(0, comma));
  }
  std::vector<std::vector<Item>> parts(shares.size());
  std::atomic<bool> is_plain = true;
  in_parallel(shares.size(), 1, [&](std::size_t share, std::size_t) {
    PlainText part{shares[share]};
    std::vector<Item> items;
    do {
      std::optional<Item> item = is_plain ? read(part) : std::nullopt;
      if (!item) return void(is_plain = false);
      items.push_back(std::move(*item));
    } while (part.take(','));
    if (!part.is_over()) is_plain = false;
    parts[share] = std::move(items);
  });
  if (!is_plain) return std::nullopt;
  std::size_t count = 0;
  for (const std::vector<Item>& part : parts) count += part.size();
  std::vector<Item> all;
  all.reserve(count);
  for (std::vector<Item>& part : parts) std::ranges::move(part, std::back_inserter(all));
  return all;
}

}  // namespace

std::optional<AccountUpdate> read_plain_account(std::string_view text, AccountMembers members) {
  PlainText plain{text};
  const auto account = plain.account(members);
  return plain.is_over() ? account : std::nullopt;
}

std::optional<PlainLists> PlainLists::lift(std::string_view text, const Chain& chain,
                                           AccountMembers members) {
  PlainLists lifted;
  std::size_t copied = 0;
  for (PlainText plain{text}; plain.rest.find('"') != std::string_view::npos;) {
    plain.rest.remove_prefix(plain.rest.find('"'));
    const auto name = plain.string();
    if (!name || name->find('\\') != std::string_view::npos) return std::nullopt;
    const bool has_accounts = name == "accounts";
    if ((!has_accounts && name != "transactions" && name != "failed") || !plain.take(':') || !plain.take('['))
      continue;
    const std::string_view items = plain.rest.substr(0, plain.rest.find(']'));
    auto list =
        has_accounts
            ? read_plain_items<AccountUpdate>(items, "}", [&](PlainText& at) { return at.account(members); })
            : read_plain_items<RawTx>(items, "", [&](PlainText& at) { return at.transaction(chain); });
    if (!list) return std::nullopt;
    lifted.lists.push_back(std::move(*list));
    lifted.rest += text.substr(copied, text.size() - plain.rest.size() - copied);
    plain.rest.remove_prefix(items.size());
    copied = text.size() - plain.rest.size();
  }
  lifted.rest += text.substr(copied);
  return lifted;
}

}  // namespace larkspur
