#include "lab/testnet/clients/wallets.hpp"

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

std::string refusal_in(const ApiClient::Reply& reply, const TxId& id) {
  ErrorCode error;
  const boost::json::value answer = boost::json::parse(reply.body, error);
  const bool accepted = reply.status == 202;
  const boost::json::value* field = answer.find_pointer(accepted ? "/id" : "/code", error);
  const std::string text = field != nullptr && field->is_string() ? std::string(field->get_string()) : "";
  if (accepted) return text == id.hex() ? "" : "acknowledged-another-id";
  return text.empty() ? "http-" + std::to_string(reply.status) : text;
}

Wallets::Wallets(const Plan& plan, const Stopwatch& stopwatch, SentTransactions& sent, const Share& share,
                 Workers& workers)
    : plan_(plan),
      stopwatch_(stopwatch),
      sent_(sent),
      share_(share),
      timer_(workers.next()),
      dealt_(plan.submissions.size()),
      answers_(plan.submissions.size()) {
  while (wallets_.size() < plan.nodes.size()) wallets_.emplace_back(workers.next());
}

void Wallets::lay_in_stock(const std::filesystem::path& file) {
  std::vector<std::pair<TxId, TxIndex>> ids;
  ids.reserve(plan_.submissions.size());
  stock_.emplace(
      plan_, file, share_.placement.run,
      [&](TxIndex tx) { return sign_planned(plan_, tx, minute_of(tx, stopwatch_.unix_time_at_start())); },
      [&](const TxId& id, TxIndex tx) { ids.emplace_back(id, tx); });
  sent_.add_all(std::move(ids));
}

void Wallets::sign_ahead() {
  signed_ahead_.resize(std::min(plan_.submissions.size(), kMostSignedAhead));
  on_all_cores(signed_ahead_.size(), [&](TxIndex tx) {
    const Minute minute = minute_of(tx, unix_time());
    if (plan_.submissions[tx].tx == tx) signed_ahead_[tx] = {minute, sign_planned(plan_, tx, minute)};
  });
}

void Wallets::start() {
  asio::post(timer_.get_executor(), [this] {
    const Duration now = stopwatch_.now();
    if (!share_.placement.alone() && (share_.rejoins || now > Stopwatch::kLongestStall)) started_at_ = now;
    deal();
  });
}

// A real node takes a while over each block. Only fresh funds have to wait for that.
BlockNumber Wallets::awaited_block(TxIndex submission) const {
  const BlockNumber due = Timetable(plan_).awaited_by(submission);
  return due == 1 || plan_.submissions[plan_.submissions[submission].tx].fresh_funds ? due : due - 1;
}

void Wallets::deal() {
  const auto& submissions = plan_.submissions;
  for (; next_ < submissions.size() && submissions[next_].at <= stopwatch_.now(); ++next_) {
    const Submission& submission = submissions[next_];
    Wallet& wallet = wallets_[submission.node];
    const std::uint16_t port = wallet.port;
    if (port == 0 || submission.at < std::max(started_at_, stopwatch_.awake_since())) continue;
    if (plan_.scenario.chain.exists() && wallet.blocks_taken < awaited_block(static_cast<TxIndex>(next_)))
      continue;
    const bool original_is_ours = share_.placement.here(submissions[submission.tx].node);
    if (submission.tx != next_ && original_is_ours && !dealt_[submission.tx]) continue;
    dealt_[next_] = true;
    ++outstanding_;
    asio::post(wallet.client.loop(), [this, index = next_, port] { submit(index, port); });
  }
  all_dealt_ = next_ == submissions.size();
  if (all_dealt_) return;
  timer_.expires_at(stopwatch_.when(submissions[next_].at));
  timer_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) deal();
  });
}

Minute Wallets::minute_of(TxIndex tx, Duration unix_time_at_start) const {
  // Signatures are deterministic, so signing by the original's planned time gives a duplicate the same bytes.
  const Submission& original = plan_.submissions[tx];
  const Duration wall = unix_time_at_start + original.at + plan_.nodes[original.node].clock_skew;
  return static_cast<Minute>(wall / std::chrono::minutes(1));
}

Minute Wallets::expiry_of(TxIndex tx) const {
  return minute_of(tx, stopwatch_.unix_time_at_start()) + spend_of(plan_, tx).lives;
}

RawTx Wallets::sign(TxIndex tx) const {
  if (stock_) return stock_->body_of(tx);
  const Minute minute = minute_of(tx, stopwatch_.unix_time_at_start());
  const bool is_ready = tx < signed_ahead_.size() && signed_ahead_[tx].minute == minute;
  RawTx raw = is_ready ? signed_ahead_[tx].raw.value() : sign_planned(plan_, tx, minute);
  if (plan_.scenario.chain.exists()) sent_.keep_body(tx, raw);
  return raw;
}

RawTx Wallets::body_of(TxIndex tx) const {
  const std::optional<RawTx> kept = sent_.body_of(tx);
  return kept ? *kept : sign(tx);
}

void Wallets::submit(std::size_t index, std::uint16_t port) {
  const Submission& submission = plan_.submissions[index];
  const RawTx raw = sign(submission.tx);
  sent_.add(raw.id(), submission.tx);

  Answer& answer = answers_[index];
  answer.send(stopwatch_.now());
  if (answer.earlier.empty()) lateness_.add(answer.sent - submission.at);
  if (share_.on_answer) share_.on_answer(index, answer);
  wallets_[submission.node].client.post(
      port, "/v1/transactions", {raw.bytes().begin(), raw.bytes().end()},
      [this, index, &answer, id = raw.id()](std::optional<ApiClient::Reply> reply) {
        if (reply) {
          answer.answered = stopwatch_.now();
          answer.refusal = refusal_in(*reply, id);
          if (share_.on_answer) share_.on_answer(index, answer);
        }
        !reply || reply->status == 503 ? try_again(index) : void(--outstanding_);
      });
}

void Wallets::try_again(std::size_t index) {
  const Submission& submission = plan_.submissions[index];
  const auto waited = std::chrono::floor<std::chrono::seconds>(stopwatch_.now() - submission.at) + 1s;
  if (waited.count() > plan_.scenario.retry_for(to_seconds(submission.at))) return void(--outstanding_);
  Wallet& wallet = wallets_[submission.node];
  auto timer =
      std::make_unique<asio::steady_timer>(wallet.client.loop(), stopwatch_.when(submission.at + waited));
  asio::steady_timer& next_second = *timer;
  next_second.async_wait([this, index, &wallet, timer = std::move(timer)](ErrorCode /*never cancelled*/) {
    const std::uint16_t port = wallet.port;
    port == 0 ? try_again(index) : submit(index, port);
  });
}

}  // namespace larkspur::lab
