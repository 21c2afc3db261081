#include "tests/model/checks/pool_reader.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kEverything = "hex=false&terms=false&settled=true";

std::string about(const Payment& payment) { return fmt::format("It is p{}.", payment.number); }

// The model's disk is not that of the epochs' file, so it judges the cursors itself.
std::string from(std::uint64_t after) {
  return fmt::format("{}&epoch={}&after={}", kEverything, std::string(16, '0'), after);
}

}  // namespace

void PoolReader::started(TestedNode& node) {
  if (!is_damaged_) return;
  if (pages_.after == 0 || node.get("/v1/pool", from(pages_.after)).code() == "unknown-cursor") {
    model_.transcript.note("    the pool's readers start again");
    pages_ = stream_ = {};
    for (History& history : model_.histories) {
      history.seq = 0;
      history.may_be_ruined = history.submitted;
    }
    model_.crashed_at = true_date();
  }
  is_damaged_ = false;
}

void PoolReader::check(TestedNode& node) {
  const Duration asked_at = true_date();
  const Answer all = node.get("/v1/pool", kEverything);
  const Answer open = node.get("/v1/pool");
  const Answer page = node.get("/v1/pool", from(pages_.after));
  const Answer stream = node.stream("/v1/pool", from(stream_.after));
  if (all.status != 200 || open.status != 200 || page.status != 200 || stream.status != 200)
    return model_.transcript.wrong("pool: a reader is refused");

  follow_changes(node);
  model_.observe();
  const PaymentSet in_all = entries_of(all), in_open = entries_of(open);
  read_on(pages_, page, in_all);
  read_on(stream_, stream, in_all);
  model_.observe();
  for (const auto& entry : all.body.at("entries").as_array()) check_entry(entry.as_object());
  for (const Payment& payment : model_.payments) {
    // One that came between the requests is in the later answers only.
    if (const std::uint64_t seq = model_.of(payment).seq;
        seq != 0 && (seq <= all.body.at("next_after").to_number<std::uint64_t>() ||
                     model_.of(payment).pooled_by < asked_at))
      check_listing(payment, in_all[payment.number], in_open[payment.number]);
  }
}

void PoolReader::read_on(Cursor& cursor, const Answer& news, const PaymentSet& listed) {
  cursor.read |= entries_of(news);
  for (const auto& entry : news.body.at("entries").as_array()) {
    const auto seq = entry.at("seq").to_number<std::uint64_t>();
    if (std::exchange(cursor.after, seq) >= seq)
      model_.transcript.wrong("pool: a reader gets an entry twice");
  }
  // Excuse: a page may step over what a wrong clock hides, if it says where to read again (O11).
  for (const char* name : {"next_after", "read_again_after"}) {
    if (const auto* after = news.body.if_contains(name)) cursor.after = after->to_number<std::uint64_t>();
  }
  for (const Payment& payment : model_.payments) {
    if (listed[payment.number] && !cursor.read[payment.number] && payment.expiry > true_date() + 3s)
      model_.transcript.wrong(
          fmt::format("pool: a {} steps over an entry", &cursor == &stream_ ? "stream" : "page"),
          about(payment));
  }
}

void PoolReader::follow_changes(TestedNode& node) {
  for (bool current = false; !current;) {
    const Answer page = node.get("/v1/pool/changes", "hex=false&terms=false&after=" + changes_after_);
    if (page.status != 200) return model_.transcript.wrong("pool: a reader is refused");
    for (const auto& change : page.body.at("changes").as_array()) {
      const std::string_view type = change.at("type").as_string();
      if (type == "reset") copy_.reset();
      if (type == "reset" || type == "current") continue;
      const Payment* payment = model_.find(change.at("id"));
      if (payment == nullptr) return model_.transcript.wrong("pool: a change to no payment");
      copy_[payment->number] = type != "removed";
    }
    changes_after_ = page.body.at("next_after").as_string();
    current = page.body.at("current").as_bool();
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

// Excuse: an entry that is hidden as expired may be shown as such, whatever else became of it (O11).
void PoolReader::check_entry(const boost::json::object& entry) {
  const Payment* payment = model_.find(entry.at("id"));
  if (payment == nullptr) return;
  States allowed = model_.states(*payment);
  if (model_.may_be_expired(*payment)) allowed |= kExpired;
  if (const State state = parse_state(entry.at("state").as_string()); (allowed & state) == 0)
    model_.transcript.wrong(fmt::format("pool: {}, not {}", names_of(state), names_of(allowed)),
                            about(*payment));
}

void PoolReader::check_listing(const Payment& payment, bool in_all, bool in_open) {
  Transcript& transcript = model_.transcript;
  const bool spent = model_.ledger.verdict(payment) != ToldLedger::Verdict::kNone;
  if (in_open && spent && !model_.may_be_expired(payment))
    transcript.wrong("pool: an entry is open, though its nonce is spent", about(payment));
  if (copy_[payment.number] && !model_.may_be_live(payment))
    transcript.wrong("pool: a copy keeps an expired entry", about(payment));
  if (model_.may_be_expired(payment)) return;
  if (copy_[payment.number] != in_open)
    transcript.wrong(in_open ? "pool: a copy lacks an entry" : "pool: a copy keeps an entry", about(payment));
  if (!in_all) transcript.wrong("pool: an entry is lost", about(payment));
  // Excuse: one that its payer can't afford is set aside (R16).
  if (in_all && !in_open && !spent && model_.must_be_admitted(payment))
    transcript.wrong("pool: an affordable entry is not open", about(payment));
}

}  // namespace larkspur::model
