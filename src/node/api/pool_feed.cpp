#include "node/api/pool_feed.hpp"

#include <fmt/compile.h>

#include "tx/decimal.hpp"
#include "tx/hex.hpp"

namespace larkspur {
namespace {

struct PoolQuery {
  FeedQuery feed;
  std::uint64_t after = 0;
  std::string epoch;
};

constexpr Duration kShortestLog = std::chrono::minutes(1);

// A stream's ids are EPOCH-SEQ, since a browser resumes with the same URL and the last id.
tl::expected<PoolQuery, BadField> parse_query(const HttpRequest& request) {
  const auto feed = FeedQuery::parse(request);
  if (!feed) return tl::make_unexpected(feed.error());
  std::string_view seq = feed->after.value_or("0");
  std::string epoch(request.parameter("epoch").value_or(""));
  if (seq.find('-') == PoolEpochs::kNameLength) epoch = split_off(seq, '-');
  const auto after = parse_decimal<std::uint64_t>(seq);
  if (!after) return wrong_field("after", "and Last-Event-ID must be whole numbers, or a stream's ids");
  if (*after > 0 && epoch.empty()) return wrong_field("epoch", "must be given, as it came with that `after`");
  return PoolQuery{*feed, *after, std::move(epoch)};
}

}  // namespace

std::string_view state_name(Fate fate) {
  if (!is_settled(fate)) return "seen";
  return fate == Fate::kConfirmed ? "confirmed" : "replaced";
}

class PoolFeed::Reader final : public FeedReader {
 public:
  Reader(PoolFeed& feed, FeedReaders& readers, const PoolQuery& query)
      : FeedReader(readers, query.feed, "entries"), feed_(feed), query_(query) {
    if (live() && ++feed_.streams_ == 1) feed_.store_.set_pool_watched(true);
  }
  ~Reader() override {
    if (live() && --feed_.streams_ == 0) feed_.store_.set_pool_watched(false);
  }

 private:
  Next step(std::size_t most, std::string& out) override {
    if (live()) feed_.renew_log_if_due();
    if (has_ended()) return Next::kDone;
    const bool hidden = live() || feed_.relay_.clock(read_clocks()).dated;
    const Page page = feed_.store_.page(
        {query_.after, most, {query_.feed.payee, query_.feed.settled, hidden}, /*waits_for_hidden=*/true});
    query_.after = page.resume_after;
    if (!read_again_after_) read_again_after_ = page.read_again_after;
    for (const PageEntry& entry : page.entries) {
      entry.again&& entry.seq > feed_.epochs_.inherited() ? leave_out(entry, out) : add_entry(entry, out);
    }
    if (page.more) return Next::kMore;
    if (page.entries.size() == most || !page.stale || page.resume_after >= end_when_asked_)
      return Next::kDone;
    feed_.store_.hurry_pool();
    return Next::kLater;
  }

  std::string next_after() const override { return std::to_string(base_ + query_.after); }
  // Its reader is refused when it comes back.
  bool has_ended() const override { return epoch_ != feed_.epochs_.current(); }
  void add_epoch(std::string& out) const { out.append(R"(,"epoch":")").append(epoch_) += '"'; }

  void end_page(std::string& out) override {
    add_epoch(out);
    if (left_out_ != 0) out += fmt::format(R"(,"left_out":{})", left_out_);
    if (read_again_after_) out += fmt::format(R"(,"read_again_after":{})", base_ + *read_again_after_);
  }

  // It may have had an earlier `seq`, and no id may come twice. But it may also be new.
  void leave_out(const PageEntry& entry, std::string& out) {
    ++left_out_;
    feed_.hides_new_entries_ |= feed_.store_.has_forgotten_drops();
    if (live()) out += fmt::format(": left out {}\n\n", entry.raw.id().hex());
  }

  void add_entry(const PageEntry& entry, std::string& out) {
    const std::uint64_t seq = base_ + entry.seq;
    begin_item(live() ? fmt::format(FMT_COMPILE("{}-{}"), epoch_, seq) : "", out);
    append_hex(entry.raw.id().bytes,
               out.append(R"({"seq":)").append(fmt::format_int(seq).c_str()).append(R"(,"id":")"));
    out.append(R"(","at_ms":)").append(fmt::format_int(entry.at_ms).c_str());
    if (query_.feed.settled || entry.hidden) {
      const bool expired = entry.hidden && !is_settled(entry.fate);
      out.append(R"(,"state":")").append(expired ? "expired" : state_name(entry.fate)) += '"';
    }
    if (!entry.conflicts.empty()) append_ids("conflicts", entry.conflicts, out);
    if (query_.feed.terms) append_terms(feed_.store_.chain(), entry.raw, out);
    if (query_.feed.hex) JsonFields(out).hex("hex", entry.raw.bytes());
    if (live()) add_epoch(out);
    out += '}';
    end_item(out);
  }

  PoolFeed& feed_;
  PoolQuery query_;  // its `after` is without the base, and moves on
  std::uint64_t base_ = feed_.store_.seq_base();
  std::string epoch_ = feed_.epochs_.current();
  std::optional<std::uint64_t> read_again_after_;
  std::size_t left_out_ = 0;
  Position end_when_asked_ = feed_.store_.pool().end();
};

bool PoolFeed::name_log(const std::filesystem::path& folder) {
  return epochs_.begin(folder, store_.pool().end(), /*is_new_log=*/store_.has_forgotten_drops());
}

void PoolFeed::renew_log_if_due() {
  if (!hides_new_entries_ || monotonic_time() < renews_at_) return;
  hides_new_entries_ = false;
  renews_at_ = monotonic_time() + kShortestLog;
  epochs_.begin_log(store_.pool().end());
}

HttpResponse PoolFeed::answer(const HttpRequest& request, FeedReaders& readers) {
  auto query = parse_query(request);
  if (!query) return query.error().response();
  renew_log_if_due();
  const bool has_read = query->after > 0;
  const std::uint64_t base = has_read ? store_.seq_base() : 0;
  const bool is_from_before_a_loss =
      base > 0 && (query->after < base || query->after > base + store_.pool().end());
  query->after -= std::min(base, query->after);
  if (is_from_before_a_loss || (has_read && !epochs_.continues(query->epoch, query->after))) {
    return HttpResponse::problem(409, "unknown-cursor",
                                 "This is not the log that you were reading. Start again with no `after`, "
                                 "and skip the ids that you know.");
  }
  if (auto refusal = readers.refusal()) return std::move(*refusal);
  return FeedReader::respond(std::make_unique<Reader>(*this, readers, *query));
}

}  // namespace larkspur
