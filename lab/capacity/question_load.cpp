#include "lab/capacity/question_load.hpp"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>

#include "lab/scenario/plan/dice.hpp"
#include "lab/testnet/clients/api_client.hpp"
#include "tx/decimal.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kMostWaitingQuestions = 2048;

// What follows `name`, up to the first of `ends`. Parsing a whole list would make the lab the limit.
std::string_view text_after(std::string_view text, std::string_view name, std::string_view ends) {
  const std::size_t at = text.find(name);
  text.remove_prefix(at == std::string_view::npos ? text.size() : at + name.size());
  return text.substr(0, text.find_first_of(ends));
}

class AskingWallets {
 public:
  AskingWallets(Workload& workload, const QuestionLoad& load) : workload_(workload), load_(load) {
    client_.allow_connections(kMostWaitingQuestions);
  }

  QuestionFigures run() {
    Dice dice(workload_.options().seed, "questions");
    auto keeps_running = asio::make_work_guard(loop_);
    const auto count = static_cast<std::size_t>(load_.rate * workload_.options().seconds);
    for (std::size_t number = 0; number < count; ++number) {
      const double due = workload_.start() + (static_cast<double>(number) / load_.rate);
      while (wall_seconds() < due) loop_.run_for(std::chrono::milliseconds(1));
      const Workload::Index oldest = workload_.due_by(due - kAskedAboutSeconds);
      const Workload::Index newest = workload_.due_by(due);
      if (newest > oldest) ask(oldest + dice.below(newest - oldest), due);
    }
    keeps_running.reset();
    loop_.run();
    if (!seconds_.empty()) result_.seconds = Percentiles::of(std::move(seconds_));
    return result_;
  }

 private:
  void ask(Workload::Index index, double due) {
    const Workload::Entry& entry = workload_[index];
    if (entry.stage != Workload::Stage::kAcknowledged) return;
    ++result_.asked;
    const std::string id = entry.id.hex();
    const bool was_confirmed = workload_.is_confirmed_everywhere(index);
    client_.get(load_.port,
                load_.of_gateway ? fmt::format("/v1/ids?prefix={}&bits={}", id.substr(0, 8), prefix_bits_)
                                 : "/v1/transactions/" + id,
                [this, index, due, was_confirmed](const auto& reply) {
                  seconds_.push_back(wall_seconds() - due);
                  reply ? judge(index, was_confirmed, *reply) : void(++result_.wrong);
                });
  }

  void judge(Workload::Index index, bool was_confirmed, const ApiClient::Reply& reply) {
    if (reply.status == 503 || reply.status == 429) return void(++result_.refused);
    if (reply.status != 200) return void(++result_.wrong);
    const std::string item = fmt::format(R"("id":"{}")", workload_[index].id.hex());
    const std::string_view state = text_after(text_after(reply.body, item, "}"), R"("state":")", "\"");
    if (load_.of_gateway) {
      const std::string_view end = std::string_view(reply.body).substr(reply.body.rfind(']') + 1);
      prefix_bits_ = parse_decimal<unsigned>(text_after(end, R"("prefix_bits":)", ",}")).value_or(0);
      if (state.empty()) return void(++result_.unlisted);
    }
    const bool is_right = state == "confirmed" ? workload_[index].confirmed_in != 0
                                               : !was_confirmed && (state == "seen" || state == "relaying");
    result_.wrong += is_right ? 0 : 1;
  }

  Workload& workload_;
  QuestionLoad load_;
  asio::io_context loop_{1};
  ApiClient client_{loop_};
  unsigned prefix_bits_ = 0;
  std::vector<double> seconds_;
  QuestionFigures result_;
};

}  // namespace

QuestionFigures ask_from_wallets(Workload& workload, const QuestionLoad& load) {
  return AskingWallets(workload, load).run();
}

}  // namespace larkspur::lab
