#include "node/api/snapshot_reader.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>

#include "node/http/request_json.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kAccountsAtOnce = 16'384;

SnapshotReader::Read<void> as_answer(const StepOutcome& outcome) {
  if (!outcome) return tl::unexpected(refusal_answer(outcome.error()));
  return {};
}

}  // namespace

SnapshotReader::Read<std::optional<std::string_view>> SnapshotReader::next_line() {
  for (std::size_t searched = line_begins_;;) {
    const std::size_t end = text_.find('\n', searched);
    if (std::min(end, text_.size()) - line_begins_ > kLongestLine) {
      return tl::unexpected(HttpResponse::problem(
          413, "too-large", fmt::format("Line {} has over {} MiB.", line_number_ + 1, kLongestLine >> 20)));
    }
    if (end != std::string::npos) {
      const std::string_view line = std::string_view(text_).substr(line_begins_, end - line_begins_);
      searched = line_begins_ = end + 1;
      ++line_number_;
      if (line.find_first_not_of(" \t\r") != std::string_view::npos) return line;
      continue;
    }
    text_.erase(0, std::exchange(line_begins_, 0));
    searched = text_.size();
    const auto piece = body_.read();
    if (!piece && !body_.is_whole()) return tl::unexpected(HttpResponse::bad_field("body", "has broken off"));
    if (!piece && text_.empty()) return std::nullopt;
    text_ += piece ? std::string_view(*piece) : "\n";
  }
}

HttpResponse SnapshotReader::wrong_line(const BadField& wrong) const {
  return HttpResponse::bad_field(wrong.field.empty() ? "body" : wrong.field,
                                 fmt::format("in line {} {}", line_number_, wrong.complaint));
}

SnapshotReader::Read<Step> SnapshotReader::read_head() {
  auto line = next_line();
  if (!line) return tl::unexpected(std::move(line.error()));
  auto head = parse_object(line->value_or(""), "version").and_then(StepJson::snapshot_head);
  if (!head) return tl::unexpected(wrong_line(head.error()));
  keep_ = head->keep;
  return std::move(*head);
}

SnapshotReader::Read<bool> SnapshotReader::read_rest(SnapshotSink& sink) {
  for (bool has_ended = false;;) {
    auto line = next_line();
    if (!line) return tl::unexpected(std::move(line.error()));
    if (!*line && has_ended) return last_height_ != 0;
    if (!*line)
      return tl::unexpected(HttpResponse::bad_field("accounts", "must give their count, in the last line"));
    if (has_ended) return tl::unexpected(wrong_line({"body", "goes on after the count of accounts"}));

    if (const auto update = account_count_ > 0 ? json_.plain_account(**line) : std::nullopt) {
      if (auto taken = take_account(*update, sink); !taken) return tl::unexpected(std::move(taken.error()));
      continue;
    }
    boost::json::monotonic_resource memory;
    StepJson::Lists lists(json_);
    const auto members = parse_object(**line, account_count_ > 0 ? "key" : "height", &memory, &lists);
    if (!members) return tl::unexpected(wrong_line(members.error()));
    has_ended = members->size() == 1 && members->contains("accounts");
    const bool is_block = members->contains("height") || members->contains("transactions");
    if (const StepOutcome sorted = !is_block && account_count_ == 0 ? spends_.finish(sink) : StepOutcome();
        !sorted)
      return tl::unexpected(refusal_answer(sorted.error()));
    Read<void> taken = has_ended  ? take_count(*members, sink)
                       : is_block ? take_block(*members, lists, sink)
                                  : take_account(json_.account(*members), sink);
    if (!taken) return tl::unexpected(std::move(taken.error()));
  }
}

SnapshotReader::Read<void> SnapshotReader::take_block(const boost::json::object& members,
                                                      StepJson::Lists& lists, SnapshotSink& sink) {
  if (account_count_ > 0) return tl::unexpected(wrong_line({"height", "is a block's, after an account"}));
  auto block = StepJson::block(members, lists, keep_, last_height_);
  if (!block) return tl::unexpected(wrong_line(block.error()));
  last_height_ = block->height;
  if (json_.demands_spends()) {
    for (const auto* list : {&block->transactions, &block->failed}) {
      for (const RawTx& raw : *list) {
        const StepOutcome added = spends_.add({raw.header().sender, raw.header().conflict_key}, sink);
        if (!added) return as_answer(added);
      }
    }
  }
  return as_answer(sink.add_block(std::move(*block)));
}

HttpResponse SnapshotReader::first_unspent() const {
  return unspent_nonce("transactions", spends_.front()->sender, spends_.front()->conflict_key).response();
}

SnapshotReader::Read<void> SnapshotReader::take_account(const StepJson::Read<AccountUpdate>& update,
                                                        SnapshotSink& sink) {
  if (!update) return tl::unexpected(wrong_line(update.error()));
  if (account_count_++ > 0 && update->key <= last_key_)
    return tl::unexpected(wrong_line({"key", "must be above the key before it"}));
  last_key_ = update->key;
  // A sender that has been passed stays at the front. If the keys only fail to rise, that is the better news.
  if (spends_.front() != nullptr && spends_.front()->sender == update->key) {
    const Header spend{.sender = update->key, .conflict_key = spends_.front()->conflict_key};
    if (!json_.chain().is_spent(spend, update->account)) return tl::unexpected(first_unspent());
    if (const StepOutcome popped = spends_.pop(sink); !popped) return as_answer(popped);
  }
  accounts_.push_back(*update);
  return accounts_.size() == kAccountsAtOnce ? flush_accounts(sink) : Read<void>();
}

SnapshotReader::Read<void> SnapshotReader::flush_accounts(SnapshotSink& sink) {
  const StepOutcome outcome = accounts_.empty() ? StepOutcome() : sink.add_accounts(accounts_);
  accounts_.clear();
  return as_answer(outcome);
}

SnapshotReader::Read<void> SnapshotReader::take_count(const boost::json::object& members,
                                                      SnapshotSink& sink) {
  if (whole_number(members.at("accounts")) != account_count_)
    return tl::unexpected(wrong_line({"accounts", fmt::format("must be their count, {}", account_count_)}));
  if (spends_.front() != nullptr) return tl::unexpected(first_unspent());
  return flush_accounts(sink);
}

}  // namespace larkspur
