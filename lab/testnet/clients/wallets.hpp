// Sends a plan's submissions through the nodes' HTTP APIs, each at its time, whatever became of the others.
// If its phase says so, one that gets a 503 or no answer is sent again each second, while its node is up.
#pragma once

#include <utility>
//
#include <boost/asio/steady_timer.hpp>

#include "lab/judge/record/record.hpp"
#include "lab/testnet/clients/api_client.hpp"
#include "lab/testnet/clients/payment_stock.hpp"
#include "lab/testnet/clients/sent_transactions.hpp"
#include "lab/testnet/clients/share.hpp"
#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {

// Empty for a proper acknowledgement. An answer that the API doesn't allow gets a code of the lab's own.
std::string refusal_in(const ApiClient::Reply& reply, const TxId& id);

// Any thread may call it. The workers must have stopped before it is destroyed.
class Wallets {
 public:
  Wallets(const Plan& plan, const Stopwatch& stopwatch, SentTransactions& sent, const Share& share,
          Workers& workers);

  // Signs all that the plan sends and makes the ids known, since other machines' wallets don't tell this one.
  // The stopwatch must have its time 0.
  void lay_in_stock(const std::filesystem::path& file);
  // Signs the first payments, for a stopwatch that is about to start. At 10,000 a second, signing would take
  // half of the wallets' threads. The bytes are the same either way.
  void sign_ahead();

  // Of a payment that some wallet has sent. Any thread may call it.
  RawTx body_of(TxIndex tx) const;
  Minute expiry_of(TxIndex tx) const;  // of a valid one

  // Where a node's API is. While that is 0, its wallet skips its turns.
  void set_port(NodeIndex node, std::uint16_t port) { wallets_[node].port = port; }
  std::uint16_t port(NodeIndex node) const { return wallets_[node].port; }
  // The last block that a node has taken. Its wallet also skips its turns while that is two behind the
  // timetable.
  void set_blocks_taken(NodeIndex node, BlockNumber blocks_taken) {
    wallets_[node].blocks_taken = blocks_taken;
  }
  // The stopwatch must be running. Turns that passed while the lab was not running are skipped.
  void start();

  // Every submission has been answered, skipped or cut off.
  bool finished() const { return all_dealt_ && outstanding_ == 0; }
  // One for each submission. Read them once `finished`, or once the workers have stopped.
  const std::vector<Answer>& answers() const { return answers_; }
  const Lateness& lateness() const { return lateness_; }

 private:
  struct Wallet {
    explicit Wallet(asio::io_context& loop) : client(loop) {}
    ApiClient client;
    std::atomic<std::uint16_t> port = 0;
    std::atomic<BlockNumber> blocks_taken = 0;
  };
  struct Signed {
    Minute minute = 0;
    std::optional<RawTx> raw;
  };
  static constexpr std::size_t kMostSignedAhead = 500'000;

  BlockNumber awaited_block(TxIndex submission) const;
  void deal();
  Minute minute_of(TxIndex tx, Duration unix_time_at_start) const;
  RawTx sign(TxIndex tx) const;
  void submit(std::size_t index, std::uint16_t port);
  void try_again(std::size_t index);

  const Plan& plan_;
  const Stopwatch& stopwatch_;
  SentTransactions& sent_;
  const Share& share_;
  std::deque<Wallet> wallets_;
  asio::steady_timer timer_;
  Duration started_at_{};
  std::size_t next_ = 0;
  std::vector<Signed> signed_ahead_;
  std::optional<PaymentStock> stock_;
  std::vector<bool> dealt_;
  std::vector<Answer> answers_;
  std::atomic<std::size_t> outstanding_ = 0;
  std::atomic<bool> all_dealt_ = false;
  Lateness lateness_;
};

}  // namespace larkspur::lab
