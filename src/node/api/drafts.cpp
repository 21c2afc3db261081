#include "node/api/drafts.hpp"

#include <fmt/format.h>

#include "node/api/body_lists.hpp"
#include "node/api/step_json.hpp"
#include "node/http/request_json.hpp"

namespace larkspur {
namespace {

class DraftBody final : public BodySource {
 public:
  DraftBody(const Chain& chain, BlockDraft draft, std::uint64_t height, const FeedQuery& shown)
      : chain_(chain), draft_(std::move(draft)), height_(height), shown_(shown) {}

  Next produce(std::string& out) override {
    constexpr std::size_t kPiece = 256 << 10;
    if (next_ == 0)
      out += fmt::format(R"({{"height":{},"complete":{},"entries":[)", height_, draft_.complete);
    for (const std::size_t end = out.size() + kPiece; next_ < draft_.payments.size(); ++next_) {
      if (out.size() >= end) return Next::kMore;
      if (next_ > 0) out += ',';
      append_block_entry(chain_, shown_, draft_.payments[next_], out);
    }
    out += "]}\n";
    return Next::kDone;
  }

 private:
  const Chain& chain_;
  BlockDraft draft_;
  std::uint64_t height_;
  FeedQuery shown_;
  std::size_t next_ = 0;
};

}  // namespace

Drafts::Drafts(boost::asio::io_context& io, Relay& relay, const Chain& chain, const Ledger& ledger,
               std::function<void()> marked)
    : relay_(relay), chain_(chain), ledger_(ledger), marked_(std::move(marked)), retry_(io, [this] {
        advance();
      }) {}

tl::expected<Drafts::Question, BadField> Drafts::parse(const HttpRequest& request) {
  const auto shown = FeedQuery::parse(request);
  if (!shown) return tl::unexpected(shown.error());
  const auto members = parse_object(request.body, "parent");
  if (!members) return tl::unexpected(members.error());
  if (const auto unknown = unknown_member(*members, {"parent", "time", "max_bytes"}))
    return tl::unexpected(*unknown);
  const auto number = [&](std::string_view name) {
    const boost::json::value* value = members->if_contains(name);
    return value != nullptr ? whole_number(*value) : std::nullopt;
  };
  const boost::json::value* hash = members->if_contains("parent");
  const auto parent = hash != nullptr && hash->is_string() ? TxId::parse(hash->get_string()) : std::nullopt;
  const auto time = number("time");
  const auto max_bytes = number("max_bytes");
  if (!parent) return wrong_field("parent", "must be 64 hex digits");
  if (!time || minute_of(*time) == UINT32_MAX) return wrong_field("time", "must be whole seconds since 1970");
  if (!max_bytes) return wrong_field("max_bytes", "must be given, as a whole number");
  return Question{parent->bytes,
                  std::chrono::sys_seconds(std::chrono::seconds(*time)),
                  *max_bytes,
                  {.hex = shown->hex, .terms = shown->terms}};
}

PreparedRequest Drafts::prepare(const HttpRequest& request) {
  const auto question = parse(request);
  if (!question) return tl::unexpected(question.error().response());
  return [this, question = *question](const HttpRequest&, HttpReply reply) {
    if (waiting_.size() >= kMostAtOnce)
      return reply(HttpResponse::problem(503, "queue-full", "Too many drafts are waiting at this node."));
    waiting_.push_back({question, std::move(reply), monotonic_time() + kLongestWait});
    advance();
  };
}

void Drafts::advance() {
  for (Waiting& each : std::exchange(waiting_, {})) {
    auto response = answer(each);
    response ? each.reply(std::move(*response)) : waiting_.push_back(std::move(each));
  }
  if (!waiting_.empty()) retry_.ring_by(monotonic_time() + tuning::kSheetRetry);
}

std::optional<HttpResponse> Drafts::answer(Waiting& waiting) {
  const Question& asked = waiting.question;
  const Now now = read_clocks();
  if (!waiting.draft) {
    auto draft = relay_.draft(now, asked.parent, asked.time, asked.max_bytes);
    marked_();
    if (draft) {
      waiting.draft = std::move(*draft);
      waiting.height = ledger_.height();
    } else if (draft.error() == NoDraft::kStaleParent) {
      return HttpResponse::problem(409, "stale-parent", "`parent` is not this node's newest block.",
                                   {{"field", "parent"}});
    } else if (draft.error() == NoDraft::kNotAMaker) {
      return HttpResponse::problem(
          409, "not-a-maker",
          relay_.pledge_status(now).own_key
              ? "The chain's `makers` do not have this node's `maker_key`, which may have changed."
              : "This node was not started with --make-blocks.");
    }
  }
  if (waiting.draft && relay_.marks_are_synced(waiting.draft->save)) {
    return HttpResponse{.content_type = "application/json",
                        .source = std::make_unique<DraftBody>(chain_, std::move(*waiting.draft),
                                                              waiting.height, asked.shown)};
  }
  if (now.time < waiting.give_up_at) return std::nullopt;
  return waiting.draft
             ? HttpResponse::problem(503, "disk-failed", "The disk has not taken the draft's marks.")
             : HttpResponse::problem(503, "ledger-behind", "The node is still applying a block.");
}

void describe_makers(const PledgeStatus& status, boost::json::object& document) {
  boost::json::array makers;
  for (const auto& [key, age] : status.makers) {
    makers.push_back({{"key", to_hex(key)},
                      {"sheet_age_ms", age ? boost::json::value(*age / 1ms) : boost::json::value()}});
  }
  document["makers"] = std::move(makers);
  if (!status.own_key) return;
  document["maker_key"] = to_hex(*status.own_key);
  document["pledged_bytes"] = status.pledged_bytes;
}

}  // namespace larkspur
