#include "lab/capacity/wallet_load.hpp"

#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/json.hpp>

#include "lab/testnet/clients/api_client.hpp"
#include "tx/hex.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kLargestBatch = 1000;

class BusyWallets {
 public:
  BusyWallets(Workload& workload, const WalletLoad& load) : workload_(workload), load_(load) {
    client_.allow_connections(
        std::min<std::size_t>(load.connections, ::sysconf(_SC_OPEN_MAX) / 4 * 3 / load.nodes));
  }

  std::map<std::string, std::size_t> run() {
    const Duration gathered = std::chrono::milliseconds(load_.batches ? 20 : 1);
    auto keeps_running = asio::make_work_guard(loop_);
    for (Workload::Index next = 0; next < workload_.size(); loop_.run_for(gathered)) {
      for (const Workload::Index due = workload_.due_by(wall_seconds()); next < due; ++next) {
        if (workload_[next].payer % load_.nodes != load_.number) continue;
        load_.batches ? batch_.push_back(next) : post_alone(next);
        if (batch_.size() == kLargestBatch) post_batch();
      }
      if (!batch_.empty()) post_batch();
    }
    keeps_running.reset();
    loop_.run();
    return std::move(refusals_);
  }

 private:
  static boost::json::value body_of(const std::optional<ApiClient::Reply>& reply) {
    ErrorCode null_then;
    return reply ? boost::json::parse(reply->body, null_then) : nullptr;
  }

  void post_alone(Workload::Index index) {
    const ByteView bytes = workload_.bytes(index);
    client_.post(load_.api_port, "/v1/transactions", {bytes.begin(), bytes.end()},
                 [this, index](const auto& reply) { take_answer(index, body_of(reply)); });
  }

  void post_batch() {
    std::string body = R"({"transactions":[)";
    for (const Workload::Index index : batch_) append_hex(workload_.bytes(index), body += '"') += "\",";
    body.back() = ']';
    client_.post_json(load_.api_port, "/v1/transactions/batch", "", std::move(body += '}'),
                      [this, batch = std::exchange(batch_, {})](const auto& reply) {
                        take_answers(batch, body_of(reply));
                      });
  }

  // A batch may be refused as a whole.
  void take_answers(const std::vector<Workload::Index>& batch, const boost::json::value& body) {
    ErrorCode absent;
    const auto* results = body.find_pointer("/results", absent);
    const bool each =
        results != nullptr && results->is_array() && results->get_array().size() == batch.size();
    for (std::size_t place = 0; place < batch.size(); ++place)
      take_answer(batch[place], each ? results->get_array()[place] : body);
  }

  void take_answer(Workload::Index index, const boost::json::value& answer) {
    ErrorCode absent;
    const auto* code = answer.find_pointer("/code", absent);
    const auto* id = answer.find_pointer("/id", absent);
    const bool taken = code == nullptr && id != nullptr && *id == workload_[index].id.hex().c_str();
    workload_.answer(index, taken ? Workload::Stage::kAcknowledged : Workload::Stage::kRefused);
    if (!taken) ++refusals_[code != nullptr && code->is_string() ? code->get_string().c_str() : kWrongAnswer];
  }

  Workload& workload_;
  WalletLoad load_;
  asio::io_context loop_{1};
  ApiClient client_{loop_};
  std::vector<Workload::Index> batch_;
  std::map<std::string, std::size_t> refusals_;
};

}  // namespace

std::map<std::string, std::size_t> send_from_wallets(Workload& workload, const WalletLoad& wallets) {
  return BusyWallets(workload, wallets).run();
}

}  // namespace larkspur::lab
