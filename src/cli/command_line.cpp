#include "cli/command_line.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "chain/larkspur_node.hpp"
#include "cli/commands.hpp"
#include "cli/gateway_commands.hpp"
#include "cli/gateway_flags.hpp"
#include "cli/help_examples.hpp"
#include "cli/payment_request.hpp"
#include "cli/replace.hpp"
#include "node/service/config.hpp"
#include "program/fatal_signals.hpp"
#include "program/standard_streams.hpp"
#include "program/typed_path.hpp"
#include "program/version.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr int kDone = 0, kFailed = 1, kBadUsage = 2;

const CLI::Validator kHexKey(
    [](const std::string& text) { return TxId::parse(text) ? "" : "'" + text + "' is not 64 hex digits"; },
    "");

// CLI11 alone would wrap a negative number around, and read a leading zero as octal.
CLI::Validator whole_number(std::uint64_t least, std::uint64_t most = UINT64_MAX) {
  return {[=](std::string& text) {
            const auto number = parse_decimal(text, least, most);
            if (!number) {
              return fmt::format("'{}' is not a whole number from {} to {}", text, least, most);
            }
            text = std::to_string(*number);
            return std::string();
          },
          ""};
}

// What the command says beside a request must agree with that.
void read_payee(PayRequest& pay) {
  if (pay.payee.find(':') != std::string::npos) {
    const auto request = PaymentRequest::parse(pay.payee);
    if (!request) throw CLI::ValidationError("--to", request.error());
    if (pay.amount != 0 && request->amount.value_or(pay.amount) != pay.amount)
      throw CLI::ValidationError("--amount", fmt::format("the request is for {}", *request->amount));
    if (!pay.memo.empty() && !request->memo.empty() && request->memo != pay.memo)
      throw CLI::ValidationError("--memo", "the request has another");
    pay.payee = request->payee;
    pay.amount = request->amount.value_or(pay.amount);
    if (pay.memo.empty()) pay.memo = request->memo;
  }
  if (const std::string why = kHexKey(pay.payee); !why.empty()) throw CLI::ValidationError("--to", why);
  if (pay.amount == 0) throw CLI::RequiredError("--amount");
}

void add_examples(CLI::App& command) {
  const auto examples = kHelpExamples.find(command.get_name());
  if (examples != kHelpExamples.end()) command.footer("Examples:" + examples->second);
  for (CLI::App* below : command.get_subcommands({})) add_examples(*below);
}

int fail(int status, std::string_view message) {
  fmt::print(stderr, "larkspur: {}\n", message);
  return status;
}

int exit_status(const Outcome& outcome) {
  if (!outcome) return fail(kFailed, outcome.error());
  return std::ferror(stdout) != 0 ? fail(kFailed, "cannot print the result") : kDone;
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "larkspur " + release_and_commit());
    app_.get_formatter()->column_width(36);
    app_.require_subcommand(1);
    // Only for the help, since a node reads its own command line.
    app_.add_subcommand("node", "Run a node")->callback([this] {
      chosen_ = [] { return fail(kBadUsage, "`node` must come first"); };
    });
    CLI::App& wallet = *app_.add_subcommand("wallet", "Make a wallet, pay, and follow payments");
    wallet.require_subcommand(1);
    add_command(wallet, "new", "Make a wallet with a new key",
                [this] { return exit_status(new_wallet(context_)); });
    add_pay(wallet);
    add_replacement(wallet, "bump", "Raise the fee of a payment that waits for a block", bump);
    add_replacement(wallet, "cancel", "Try to take back a payment that waits for a block", cancel)
        .add_option("--timeout", replace_.timeout, "Seconds to wait for the chain (default 120)")
        ->transform(whole_number(0, UINT32_MAX));
    add_status(wallet);
    add_watch(wallet);
    for (CLI::App* command : wallet.get_subcommands({})) {
      command->add_option("--wallet", context_.wallet, "The wallet's file (default larkspur.wallet)")
          ->type_name("FILE")
          ->envname("LARKSPUR_WALLET");
    }
    add_node_flags(add_command(app_, "peers", "List a node's peers", [this] {
      return at_node([this](const ApiClient& node) { return show_peers(context_, node); });
    }));
    add_node_flags(add_command(app_, "drain", "Get a node ready to stop, which takes 15 s", [this] {
      return at_node([this](const ApiClient& node) { return drain_node(context_, node); });
    }));
    add_examples(app_);
    read_paths_as_typed(app_);
  }

  int run(int count, char** arguments) {
    try {
      app_.parse(count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? kDone : kBadUsage;
    }
    return chosen_();
  }

 private:
  CLI::App& add_command(CLI::App& parent, const char* name, const char* help,
                        const std::function<int()>& action) {
    CLI::App& command = *parent.add_subcommand(name, help);
    command.callback([this, action] { chosen_ = action; });
    command.add_flag("--json", context_.json, "Print JSON");
    return command;
  }

  int at_node(const std::function<Outcome(const ApiClient&)>& action) const {
    const auto node = ApiClient::locate(context_.node);
    if (!node) return fail(context_.node.data.empty() ? kBadUsage : kFailed, node.error());
    return exit_status(action(*node));
  }

  CLI::App& add_node_flags(CLI::App& command) {
    command
        .add_option("--api", context_.node.api,
                    "The node's API, or its URL (default " + kUsualApi.text() + ")")
        ->type_name("HOST:PORT")
        ->envname("LARKSPUR_API");
    command.add_option("--data", context_.node.data, "Or find the node by its folder")->type_name("DIR");
    command.add_option("--token-file", context_.node.token_file, "A copy of the node's api.token")
        ->type_name("FILE");
    return command;
  }

  // `action` is given a `NodeBackend` or a `GatewayBackend`.
  CLI::App& add_wallet_client(CLI::App& wallet, const char* name, const char* help, const auto& action) {
    const auto with_node = [action](const ApiClient& node) {
      NodeBackend backend(node);
      return action(backend);
    };
    const auto either_way = [this, action, with_node] {
      const auto options = gateway_flags_.read();
      if (!options) return fail(kBadUsage, options.error());
      if (!options->any()) return at_node(with_node);
      auto gateways = choose_gateways(*options, context_.wallet);
      return gateways ? exit_status(action(*gateways)) : fail(kFailed, gateways.error());
    };
    CLI::App& command = add_node_flags(add_command(wallet, name, help, either_way));
    gateway_flags_.add_to(command);
    return command;
  }

  static void add_fee_choice(CLI::App& command, FeeChoice& fee, const char* help) {
    command.add_option("--fee", fee.exactly, help)->transform(whole_number(0));
    command.add_option("--max-fee", fee.limit, "The most to pay without --fee (default: 256 for each byte)")
        ->envname("LARKSPUR_MAX_FEE")
        ->transform(whole_number(0));
  }

  CLI::App& add_replacement(CLI::App& wallet, const char* name, const char* help, decltype(&bump) action) {
    CLI::App& command = add_wallet_client(
        wallet, name, help, [this, action](auto& backend) { return action(context_, backend, replace_); });
    command.add_option("id", replace_.id, "The payment's id")->type_name("ID")->required()->check(kHexKey);
    add_fee_choice(command, replace_.fee,
                   "The new fee (default: the suggested one, and at least twice the old)");
    return command;
  }

  void add_pay(CLI::App& wallet) {
    CLI::App& command = add_wallet_client(wallet, "pay", "Sign a payment and send it",
                                          [this](auto& backend) { return pay(context_, backend, pay_); });
    command
        .add_option("payee,--to", pay_.payee, "Whom to pay, or a request such as 'larkspur:KEY?amount=25'")
        ->type_name("KEY")
        ->required();
    command.add_option("amount,--amount", pay_.amount, "How much, unless the request says")
        ->transform(whole_number(1));
    command.parse_complete_callback([this] { read_payee(pay_); });
    add_fee_choice(command, pay_.fee, "The fee (default: the suggested one)");
    command.add_option("--memo", pay_.memo, "A note that everyone can read")
        ->check([](const std::string& memo) {
          constexpr std::size_t kLongest = layout::kMaxSize - layout::kMinSize;
          return memo.size() <= kLongest ? "" : fmt::format("is longer than {} bytes", kLongest);
        });
    command.add_option("--order", pay_.order, "Your id for this order, which is paid only once")
        ->type_name("ID")
        ->required()
        ->check([](const std::string& id) {
          constexpr std::size_t kLongest = 200;
          return !id.empty() && id.size() <= kLongest ? "" : fmt::format("must have 1 to {} bytes", kLongest);
        });
    // One more than the node's least, since the minute may turn on the way.
    command.add_option("--expires-in", pay_.expires_in, "Minutes until it expires, 6 to 60 (default 20)")
        ->transform(whole_number(6, 60));
    command.add_option("--give-up", pay_.give_up, "Pay anew, if the node can't tell how this payment ended")
        ->type_name("ID")
        ->check(kHexKey);
    command.add_option("--was-paid", pay_.was_paid, "Or note that the payee has got that payment")
        ->type_name("ID")
        ->check(kHexKey)
        ->excludes("--give-up");
    command.add_flag("--wait", pay_.wait, "Then wait until it has reached a peer");
  }

  void add_status(CLI::App& wallet) {
    add_wallet_client(wallet, "status", "Show a payment's state, or the wallet's key and its node",
                      [this](auto& backend) { return show_status(context_, backend, id_); })
        .add_option("id", id_, "A payment's id")
        ->type_name("ID")
        ->check(kHexKey);
  }

  void add_watch(CLI::App& wallet) {
    CLI::App& command = add_wallet_client(
        wallet, "watch", "Print payments to this wallet as they reach the pool, and double-spend alerts",
        [this](auto& backend) { return watch(context_, backend, watch_); });
    auto* payee = command.add_option("--payee", watch_.payee, "Payments to this key instead");
    payee->type_name("KEY")->check(kHexKey);
    command.add_flag("--all", watch_.all, "Everyone's payments")->excludes(payee);
    command.add_option("--after", watch_.after, "Start after this seq")->transform(whole_number(0));
    command.add_option("--count", watch_.count, "Stop after this many")->transform(whole_number(1));
  }

  CLI::App app_{"Larkspur relays payments quickly, and hides where they came from.", "larkspur"};
  std::function<int()> chosen_;
  CommandContext context_;
  GatewayFlags gateway_flags_;
  PayRequest pay_;
  ReplaceRequest replace_;
  WatchRequest watch_;
  std::string id_;
};

}  // namespace

int run_command_line(int count, char** arguments, NodeRunner run) {
  if (count > 1 && std::string_view(arguments[1]) == "node")
    return run(count - 1, arguments + 1, larkspur_node());
  hold_standard_streams();
  keep_stop_signals_fatal();
  try {
    return CommandLine().run(count, arguments);
  } catch (const std::exception& error) {  // such as an answer that lacks a field
    return fail(kFailed, error.what());
  }
}

}  // namespace larkspur
