#include "tests/model/checks/pool_reader.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBrief = "hex=false&terms=false";

std::string about(const Payment& payment) { return fmt::format("It is p{}.", payment.number); }

}  // namespace

void PoolReader::check(TestedNode& node) {
  const Answer news = node.get("/v1/pool", fmt::format("{}&settled=true&after={}", kBrief, cursor_));
  const Answer all = node.get("/v1/pool", fmt::format("{}&settled=true", kBrief));
  const Answer open = node.get("/v1/pool", kBrief);
  if (news.status != 200 || all.status != 200 || open.status != 200)
    return model_.transcript.wrong("pool: a page is refused");

  model_.observe();
  const PaymentSet is_news = entries_of(news), in_all = entries_of(all), in_open = entries_of(open);
  if ((is_news & read_).any()) model_.transcript.wrong("pool: a reader gets an entry twice");
  read_ |= is_news;
  cursor_ = news.body.at("next_after").to_number<std::uint64_t>();
  model_.observe();

  for (const auto& entry : all.body.at("entries").as_array()) check_entry(entry.as_object());
  for (const Payment& payment : model_.payments) {
    const std::size_t number = payment.number;
    const std::uint64_t seq = model_.of(payment).seq;
    if (in_all[number] && seq <= cursor_ && !read_[number])
      model_.transcript.wrong("pool: a reader has stepped over an entry", about(payment));
    // One that came between the requests is in the later pages only.
    if (seq != 0 && seq <= cursor_) check_listing(payment, in_all[number], in_open[number]);
  }
}

PaymentSet PoolReader::entries_of(const Answer& page) {
  PaymentSet listed;
  for (std::uint64_t last = 0; const auto& entry : page.body.at("entries").as_array()) {
    const Payment* payment = model_.find(entry.at("id"));
    if (payment == nullptr || !model_.of(*payment).given_at) {
      model_.transcript.wrong("pool: an entry that nobody gave it");
      continue;
    }
    const auto seq = entry.at("seq").to_number<std::uint64_t>();
    const bool taken = std::ranges::count(model_.histories, seq, &History::seq) > 0;
    const std::uint64_t before = std::exchange(model_.of(*payment).seq, seq);
    if (before == 0) model_.of(*payment).pooled_by = true_date();
    if (before != 0 && before != seq)
      model_.transcript.wrong("pool: an id is delivered twice", about(*payment));
    if (before != seq && taken) model_.transcript.wrong("pool: a seq changes its meaning", about(*payment));
    if (std::exchange(last, seq) >= seq) model_.transcript.wrong("pool: entries are out of order");
    listed.set(payment->number);
  }
  return listed;
}

// An entry's state does not tell of its expiry.
void PoolReader::check_entry(const boost::json::object& entry) {
  const Payment* payment = model_.find(entry.at("id"));
  if (payment == nullptr) return;
  States allowed = model_.states(*payment);
  if ((allowed & kExpired) != 0) allowed = (allowed & ~kExpired) | kSeen;
  if (const State state = parse_state(entry.at("state").as_string()); (allowed & state) == 0)
    model_.transcript.wrong(fmt::format("pool: {}, not {}", names_of(state), names_of(allowed)),
                            about(*payment));
}

void PoolReader::check_listing(const Payment& payment, bool in_all, bool in_open) {
  Transcript& transcript = model_.transcript;
  const bool spent = model_.ledger.verdict(payment) != ToldLedger::Verdict::kNone;
  if (in_open && spent) transcript.wrong("pool: an entry is open, though its nonce is spent", about(payment));
  // Excuse: until the wall clock and chain time agree, readers may see expired entries (operating.md).
  if (in_all && model_.dates.has_chain_time() && !model_.may_be_live(payment) &&
      model_.dates.wall() > payment.expiry + 3s)
    transcript.wrong("pool: an expired entry is listed", about(payment));
  if (model_.may_be_expired(payment)) return;
  if (!in_all) transcript.wrong("pool: an entry is lost", about(payment));
  // Excuse: one that its payer can't afford is set aside (api.md).
  if (in_all && !in_open && !spent && model_.must_be_admitted(payment))
    transcript.wrong("pool: an affordable entry is not open", about(payment));
}

}  // namespace larkspur::model
