#include "lab/demo/commentary.hpp"

#include <fmt/format.h>

#include <ostream>

#include "lab/report/summary.hpp"

namespace larkspur::lab {
namespace {

// So that the page's address and the command to copy are never far up the screen.
constexpr std::size_t kRemindEveryLines = 20;

}  // namespace

Commentary::Commentary(const LiveNetwork& network, std::string page, std::ostream& out)
    : network_(network), page_(std::move(page)), out_(out), nodes_(network.plan().nodes.size()) {}

void Commentary::welcome() {
  const NodeIndex node = network_.wallet_node().value();
  pay_command_ = network_.pay_command();
  out_ << fmt::format(
              "Connected. Each node is a real process, with the delays of a worldwide network between them.\n"
              "Some nodes are spies. A copy of the network runs with the stem off, to show what that hides.\n"
              "\n"
              "  Live page   {0}\n"
              "  Node's API  http://127.0.0.1:{1}  (node {2}; try /v1/status or /openapi.json)\n"
              "\n"
              "A first payment, from another terminal:\n"
              "  {3}\n"
              "\n"
              "Trouble without a browser (then restore; or pause, or cut):\n"
              "  curl -X POST {0}/nodes/0/kill\n"
              "\n"
              "Ctrl-C ends the demo, and sums it up.\n\n",
              page_, network_.fault_panel().api_port(node), node, pay_command_)
       << std::flush;
}

void Commentary::step() {
  tell_nodes();
  tell_payments();
  const Result& whole = network_.standing().whole;
  if (std::exchange(violations_, whole.violations.total()) == 0 && violations_ > 0)
    out_ << '\n' << verdict(whole);
  // A node that starts again has a new port.
  const std::string before = std::exchange(pay_command_, network_.pay_command());
  if (lines_ >= kRemindEveryLines || before != pay_command_) {
    lines_ = 0;
    out_ << fmt::format("\n{}\nLive page {}{}{}\n\n", standing(), page_,
                        pay_command_.empty() ? "" : "  To pay:\n  ", pay_command_);
  }
  out_.flush();
}

void Commentary::tell_nodes() {
  if (const bool split = network_.fault_panel().is_split(); std::exchange(split_, split) != split)
    line(split ? "the network is split in two" : "the split has healed");
  const std::vector<std::size_t>& behind = network_.standing().behind;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    Told& told = nodes_[node];
    const Condition condition = network_.fault_panel().condition(node);
    if (std::exchange(told.condition, condition) != condition)
      line(fmt::format("node {} is {}", node, name(condition)));
    const bool lacks = !behind.empty() && behind[node] > 0;
    if (condition != Condition::kRunning) {
      told.behind = lacks;
    } else if (!lacks && std::exchange(told.behind, false)) {
      line(fmt::format("node {} has caught up", node));
    }
  }
}

void Commentary::tell_payments() {
  std::set<TxId> told;
  for (const Logbook::Traces* traces : {&network_.logbook().background(), &network_.logbook().yours()}) {
    for (const Trace* trace : *traces) {
      if (!payments_.contains(trace->id)) {
        if (trace->answer.refusal.empty() && !network_.fault_panel().has_spread(*trace)) continue;
        line(fmt::format("{:.8}  {}", trace->id.hex(), fate(*trace)));
      }
      told.insert(trace->id);
    }
  }
  payments_ = std::move(told);
}

std::string Commentary::fate(const Trace& trace) const {
  const std::string who = trace.origin == Origin::kOutside ? "YOUR PAYMENT"
                          : trace.origin == Origin::kPage
                              ? fmt::format("YOUR PAYMENT from node {}", trace.sender)
                              : fmt::format("from node {:<3}", trace.sender);
  if (!trace.answer.refusal.empty()) return fmt::format("{} was refused: {}", who, trace.answer.refusal);
  Duration last = trace.began();
  for (const Duration at : trace.arrivals) last = at == kForever ? last : std::max(last, at);
  const std::size_t pools = network_.logbook().pools();
  return fmt::format(
      "{} is in {} {} pools, {:.2f} s after it {}{}", who,
      trace.pools == pools ? "all" : fmt::format("{} of", trace.pools), pools,
      to_seconds(last - trace.began()), trace.origin == Origin::kOutside ? "left its stem" : "was sent",
      trace.suspect == kNoNode ? "" : fmt::format("; the spies suspect node {}", trace.suspect));
}

std::string Commentary::standing() const {
  const auto& [whole, recent, behind] = network_.standing();
  std::string text =
      fmt::format("{} payments judged, {} violations.", whole.submitted, whole.violations.total());
  if (recent.reach99_seconds && recent.overhead) {
    text += fmt::format(" In the last minute: at 99% of nodes in {:.2f} s (median), with {:.0f}% overhead.",
                        recent.reach99_seconds->p50,
                        100 * recent.overhead->home.value_or(recent.overhead->network));
  }
  return text + "\n" + spies_score();
}

std::string Commentary::spies_score() const {
  const auto with = network_.with_stem().spies.score(), without = network_.without_stem().spies.score();
  return fmt::format(
      "The spies guessed the sender of {} of the last {} payments, and of {} of {} with the stem off.",
      with.right, with.guesses, without.right, without.guesses);
}

void Commentary::line(std::string_view text) {
  out_ << fmt::format("{:7.1f} s  {}\n", to_seconds(network_.now()), text);
  ++lines_;
}

}  // namespace larkspur::lab
