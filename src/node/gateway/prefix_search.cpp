#include "node/gateway/prefix_search.hpp"

#include <fmt/format.h>

#include "node/api/pool_feed.hpp"
#include "tx/decimal.hpp"
#include "tx/hex.hpp"

namespace larkspur {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kMostIdsListed = 1000;
constexpr std::size_t kMostPaymentsListed = 256;
constexpr std::size_t kMostRowsSearched = 2 * kMostIdsListed;
constexpr std::size_t kMostBytesListed = 96 << 10;
constexpr std::size_t kBytesOfAnItem = 96;  // without its hex
constexpr std::size_t kSearchStepsAtOnce = 64;
constexpr std::size_t kRowsAhead = 3;
constexpr std::size_t kLongestWaitSeconds = 55;  // nginx gives up after 60

using CursorBytes = std::array<std::uint8_t, sizeof(PrefixQuery::Cursor)>;

class PrefixSearch final : public BodySource {
 public:
  PrefixSearch(const PrefixQuery& query, const Bulletin& bulletin)
      : query_(query), bulletin_(bulletin), at_(query.cursor) {
    using enum PrefixQuery::From;
    if (query.from != kCursor) at_.batch = query.from == kOldest ? bulletin.begin() : bulletin.end();
    if (query.from != kCursor) at_.gaps = bulletin.gaps();
    began_at_ = at_;
    at_.batch -= backwards() ? 1 : 0;
    gap_ = query.from == kOldest && (bulletin.lacks_older() || (!of_ids() && bulletin.has_recent_gap()));
  }

  Next produce(std::string& out) override {
    if (bulletin_.is_mid_step()) return Next::kLater;
    if (!backwards() && (at_.batch < bulletin_.begin() || at_.batch > bulletin_.end())) return Next::kRefused;
    bool more = false;
    for (std::size_t steps = 0; !more && at_.batch >= bulletin_.begin() && at_.batch < bulletin_.end();) {
      if (++steps > kSearchStepsAtOnce) return Next::kMore;
      more = !step();
    }
    const std::uint32_t told = at_.gaps;
    at_.gaps = bulletin_.gaps();
    gap_ |= !of_ids() && at_.gaps != told;
    if (found_.empty() && !more && !gap_ && !backwards() && monotonic_time() < give_up_at_)
      return Next::kLater;
    write(more || (backwards() && bulletin_.lacks_older()), out);
    return Next::kDone;
  }

  HttpResponse refusal() const override {
    return HttpResponse::problem(
        410, "stale-cursor",
        "The cursor is too old, or is from before a restart or from another gateway. "
        "Start again without it.");
  }

 private:
  struct Found {
    Position position;
    Bulletin::BatchNumber batch;
    TxId id;
    std::string hex;  // of a payee's
  };

  bool backwards() const { return query_.from == PrefixQuery::From::kNewestBackwards; }
  bool of_ids() const { return query_.list == Bulletin::List::kIds; }

  bool matches(const Recipient& key) const {
    const auto [ours, theirs] = std::ranges::mismatch(query_.prefix, key);
    return theirs == key.end() ||
           std::cmp_greater_equal(
               (8 * (theirs - key.begin())) + std::countl_zero<std::uint8_t>(*ours ^ *theirs), query_.bits);
  }

  // Takes one row, or goes on to the next batch. False if the answer has no room for that row.
  bool step() {
    const Bulletin::Batch& batch = bulletin_.at(at_.batch);
    const auto& rows = batch.rows(query_.list);
    const std::uint32_t free = query_.bits < 32 ? UINT32_MAX >> query_.bits : 0;
    const std::uint32_t lowest = Bulletin::key_of(query_.prefix) & ~free;
    if (at_.row < rows.size() && rows[at_.row].key < lowest) {
      at_.row = static_cast<std::uint32_t>(std::ranges::lower_bound(rows, lowest, {}, &Bulletin::Row::key) -
                                           rows.begin());
    }
    if (at_.row >= rows.size() || rows[at_.row].key > (lowest | free)) {
      at_.row = 0;
      backwards() ? --at_.batch : ++at_.batch;
      return true;
    }
    if (found_.size() == query_.limit || bytes_ > kMostBytesListed || ++searched_ > kMostRowsSearched)
      return false;
    const auto position_of = [&](std::size_t row) {
      return batch.begin + static_cast<Position>(rows[row].offset);
    };
    bulletin_.pool().prefetch(position_of(std::min(at_.row + kRowsAhead, rows.size() - 1)));
    add(position_of(at_.row), of_ids() && !batch.whole_ids.empty() ? &batch.whole_ids[at_.row] : nullptr);
    ++at_.row;
    return true;
  }

  // With the id, it needs no body.
  void add(Position position, const TxId* id) {
    const auto raw = id != nullptr ? std::nullopt : bulletin_.pool().body(position);
    if (id == nullptr && !raw) return note_lost();
    if (raw) id = &raw->id();
    if (!matches(of_ids() ? id->bytes : bulletin_.chain().recipient(*raw).value_or(Recipient{})) ||
        !fate_to_show(position))
      return;
    found_.push_back({position, at_.batch, *id, of_ids() ? "" : to_hex(raw->bytes())});
    bytes_ += kBytesOfAnItem + found_.back().hex.size();
  }

  void note_lost() { gap_ |= query_.from == PrefixQuery::From::kCursor; }

  // Nothing if the entry is not to be listed.
  std::optional<Fate> fate_to_show(Position position) {
    const PoolEntry entry = entry_at(bulletin_.pool(), position);
    if (entry.present && !bulletin_.leaves_out(position, entry.fate)) return entry.fate;
    entry.present ? bulletin_.note_passed_over(position) : note_lost();
    return std::nullopt;
  }

  // A step may have come since they were found, so all states are read here, at one moment.
  void write_items(std::string& out) {
    const std::size_t empty = out.size();
    out.reserve(empty + bytes_ + (kBytesOfAnItem * (2 + (found_.size() / 8))));
    for (const auto& [position, batch, id, hex] : found_) {
      const auto fate = fate_to_show(position);
      if (!fate) continue;
      append_hex(id.bytes, out += out.size() > empty ? R"(,{"id":")"sv : R"({"id":")"sv);
      out.append(R"(","state":")").append(state_name(*fate));
      if (!of_ids()) out.append(R"(","hex":")").append(hex);
      const bool is_final = of_ids() && fate == Fate::kConfirmed && bulletin_.is_final(position, batch);
      out += is_final ? R"(","final":true})"sv : R"("})"sv;
    }
  }

  void write(bool more, std::string& out) {
    out += of_ids() ? R"({"ids":[)" : R"({"entries":[)";
    write_items(out);
    out += fmt::format(R"(],"more":{},"next_after":"{}")", more,
                       to_hex(std::bit_cast<CursorBytes>(backwards() ? began_at_ : at_)));
    if (of_ids()) out += fmt::format(R"(,"prefix_bits":{})", bulletin_.prefix_bits(monotonic_time()));
    out += gap_ ? ",\"gap\":true}\n" : "}\n";
  }

  PrefixQuery query_;
  const Bulletin& bulletin_;
  PrefixQuery::Cursor at_;
  PrefixQuery::Cursor began_at_;
  Time give_up_at_ = monotonic_time() + query_.wait;
  std::vector<Found> found_;
  std::size_t bytes_ = 0;
  std::size_t searched_ = 0;
  bool gap_ = false;
};

// Leaves `number` as it is if the parameter is absent.
std::optional<BadField> read_bounded(const HttpRequest& request, const char* name, std::size_t least,
                                     std::size_t most, std::size_t& number) {
  const auto text = request.parameter(name);
  const auto parsed = text ? parse_decimal(*text, least, most) : number;
  if (!parsed) return BadField{name, fmt::format("must be a whole number from {} to {}", least, most)};
  number = *parsed;
  return std::nullopt;
}

std::optional<BadField> read_start(std::optional<std::string_view> after, PrefixQuery& query) {
  using enum PrefixQuery::From;
  const std::uint32_t list = query.cursor.list = static_cast<std::uint32_t>(query.list);
  if (!after && query.list == Bulletin::List::kIds) query.from = kNewestBackwards;
  if (after == "now") query.from = kNow;
  if (!after || after->empty() || after == "now") return std::nullopt;
  const Bytes bytes = from_hex(*after).value_or(Bytes());
  if (bytes.size() != sizeof(CursorBytes) || load<PrefixQuery::Cursor>(bytes, 0).list != list)
    return BadField{"after", "must be `now`, or a `next_after` of this list"};
  query.from = kCursor;
  query.cursor = load<PrefixQuery::Cursor>(bytes, 0);
  return std::nullopt;
}

}  // namespace

std::span<const std::string_view> PrefixQuery::parameters(Bulletin::List list) {
  static constexpr std::array<std::string_view, 5> kOfIds{"prefix", "bits", "limit", "after", "wait"};
  static constexpr std::array<std::string_view, 5> kOfPayees{"payee_prefix", "bits", "limit", "after",
                                                             "wait"};
  return list == Bulletin::List::kIds ? kOfIds : kOfPayees;
}

tl::expected<PrefixQuery, BadField> PrefixQuery::parse(const HttpRequest& request, Bulletin::List list) {
  const std::string_view name = parameters(list).front();
  const auto digits = request.parameter(name);
  const auto prefix = digits ? from_hex(fmt::format("{:0<64}", *digits)) : std::nullopt;
  if (!digits || !prefix || prefix->size() != sizeof(Recipient))
    return wrong_field(std::string(name), "must be given, with at most 64 hex digits");
  PrefixQuery query{.list = list,
                    .prefix = load<Recipient>(*prefix, 0),
                    .bits = 4 * digits->size(),
                    .limit = list == Bulletin::List::kIds ? kMostIdsListed : kMostPaymentsListed};
  std::size_t seconds = 0;
  for (const auto& problem : {read_bounded(request, "bits", 0, query.bits, query.bits),
                              read_bounded(request, "limit", 1, query.limit, query.limit),
                              read_bounded(request, "wait", 0, kLongestWaitSeconds, seconds),
                              read_start(request.parameter("after"), query)}) {
    if (problem) return tl::unexpected(*problem);
  }
  query.wait = std::chrono::seconds(seconds);
  // With no wait at all, a wallet that asks again at once would soon be over its limit.
  if (request.crowded) query.wait = std::min(query.wait, publishing::kPeriod);
  return query;
}

HttpResponse PrefixQuery::answer(const Bulletin& bulletin) const {
  if (from == From::kOldest && bulletin.rereading())
    return HttpResponse::problem(503, "queue-full", "The gateway has just started, and is reading its pool.");
  return {.content_type = "application/json", .source = std::make_unique<PrefixSearch>(*this, bulletin)};
}

}  // namespace larkspur
