#include "node/api/pool_changes.hpp"

#include <fmt/compile.h>

#include "link/entropy.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

// Changes taken or entries passed, which is well under a millisecond's work.
constexpr std::size_t kChangesPerStep = 256;
constexpr Position kWalkedPerStep = 4096;

struct ChangeCursor {
  std::uint64_t epoch = 0;  // 0 for a reader with an empty copy
  std::uint64_t change = 0;
  Position position = 0;

  std::string text() const { return fmt::format(FMT_COMPILE("{}-{}-{}"), epoch, change, position); }
  static std::optional<ChangeCursor> parse(std::string_view text) {
    if (text.empty()) return ChangeCursor{};
    const std::size_t first = text.find('-'), last = text.rfind('-');
    if (first == last) return std::nullopt;
    const auto epoch = parse_decimal<std::uint64_t>(text.substr(0, first), 1);
    const auto change = parse_decimal<std::uint64_t>(text.substr(first + 1, last - first - 1));
    const auto position = parse_decimal<Position>(text.substr(last + 1));
    return epoch && change && position ? std::optional(ChangeCursor{*epoch, *change, *position})
                                       : std::nullopt;
  }
};

std::string_view reason_for(std::optional<Fate> fate) {
  if (!fate) return "expired";
  if (*fate == Fate::kDeferred) return "set-aside";
  return *fate == Fate::kConfirmed ? "confirmed" : "replaced";
}

}  // namespace

class PoolChanges::Reader final : public FeedReader {
 public:
  Reader(PoolChanges& feed, FeedReaders& readers, const FeedQuery& query, ChangeCursor cursor)
      : FeedReader(readers, query, "changes"), feed_(feed), query_(query), cursor_(cursor) {}

 private:
  Next step(std::size_t most, std::string& out) override {
    ChangeLog& log = feed_.log();
    if (cursor_.epoch != feed_.epoch_ || !log.continues(cursor_.change, cursor_.position)) {
      const bool has_a_copy = std::exchange(cursor_, {feed_.epoch_, log.end()}).epoch != 0;
      is_current_ = false;
      if (has_a_copy) add_item("reset", out, [] {});
      return Next::kMore;
    }
    room_ = most;
    if (!take_changes(log, out) || !walk(log, out)) return Next::kMore;
    if (!std::exchange(is_current_, true) && live()) add_item("current", out, [] {});
    return Next::kDone;
  }

  // Each of these two returns whether it has come to the end.
  bool take_changes(ChangeLog& log, std::string& out) {
    for (std::size_t work = 0; work < kChangesPerStep && room_ > 0; ++work) {
      if (cursor_.change == log.end()) {
        if (!log.advance()) return true;
        continue;
      }
      const ChangeLog::Change& change = log[cursor_.change++];
      if (change.position >= cursor_.position) continue;
      if (change.fate != Fate::kOpen) {
        add_item("removed", out, [&] {
          JsonFields(out).hex("id", change.id.bytes);
          out.append(R"(,"reason":")").append(reason_for(change.fate)) += '"';
        });
      } else if (const auto raw = feed_.pool_.body(change.position)) {  // or else its removal follows
        add_entry("reopened", *raw, out);
      }
    }
    return false;
  }

  bool walk(ChangeLog& log, std::string& out) {
    const Pool& pool = feed_.pool_;
    const Position from = std::max(cursor_.position, pool.begin());
    const Position to = std::min(pool.end(), from + kWalkedPerStep);
    cursor_.position = scan(pool, from, to, [&](Position position, const PoolEntry& entry) {
      if (const auto raw = entry.fate == Fate::kOpen ? pool.body(position) : std::nullopt) {
        log.shown(position, raw->header());
        cursor_.position = position + 1;
        add_entry("added", *raw, out);
      }
      return room_ > 0;
    });
    log.walked(cursor_.position);
    return cursor_.position == pool.end();
  }

  void add_entry(std::string_view type, const RawTx& raw, std::string& out) {
    add_item(type, out, [&] {
      JsonFields(out).hex("id", raw.id().bytes);
      if (query_.terms) append_terms(feed_.chain_, raw, out);
      if (query_.hex) JsonFields(out).hex("hex", raw.bytes());
    });
  }

  void add_item(std::string_view type, std::string& out, const auto& add_members) {
    const std::string cursor = cursor_.text();
    --room_;
    begin_item(cursor, out);
    out.append(R"({"type":")").append(type).append(R"(","cursor":")").append(cursor) += '"';
    add_members();
    out += '}';
    end_item(out);
  }

  std::string next_after() const override { return fmt::format(R"("{}")", cursor_.text()); }
  void end_page(std::string& out) override { out += fmt::format(R"(,"current":{})", is_current_); }

  PoolChanges& feed_;
  FeedQuery query_;
  ChangeCursor cursor_;
  std::size_t room_ = 0;  // for items, in this step
  bool is_current_ = false;
};

PoolChanges::PoolChanges(boost::asio::io_context& io, Relay& relay, const Pool& pool, const Chain& chain,
                         std::function<void()> wake_readers)
    : relay_(relay), pool_(pool), chain_(chain), alarm_(io, std::move(wake_readers)) {
  relay_.observe(this);
}

HttpResponse PoolChanges::answer(const HttpRequest& request, FeedReaders& readers) {
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  const auto cursor = ChangeCursor::parse(query->after.value_or(""));
  if (!cursor) return HttpResponse::bad_field("after", "and Last-Event-ID must be a change's `cursor`");
  if (auto refusal = readers.refusal()) return std::move(*refusal);
  return FeedReader::respond(std::make_unique<Reader>(*this, readers, *query, *cursor));
}

ChangeLog& PoolChanges::log() {
  read_at_ = monotonic_time();
  if (log_) return *log_;
  epoch_ = load<std::uint64_t>(fresh_seed(), 0) | 1;
  return log_.emplace(pool_);
}

void PoolChanges::changed(Position position) {
  if (!log_) return;
  log_->touch(position);
  wake_soon();
}

void PoolChanges::expired(bool some_came_back) {
  if (!log_) return;
  if (some_came_back || monotonic_time() > read_at_ + kKeptFor) log_.reset();
  wake_soon();
}

void PoolChanges::wake_soon() { alarm_.ring_by(monotonic_time() + kGatheredFor); }

}  // namespace larkspur
