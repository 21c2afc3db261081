#include "lab/report/privacy_table.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

using Cells = std::vector<std::string>;  // one for each of `kPrivacyFigures`

std::string row(std::string_view label, const Cells& cells) {
  return fmt::format("  {:<18}{:>9}{:>8}{:>8}{:>11}{:>8}{:>8}{:>11}{:>10}{:>9}\n", label, cells[0], cells[1],
                     cells[2], cells[3], cells[4], cells[5], cells[6], cells[7], cells[8]);
}

// Of the figures, or of one end of their intervals.
std::string row(std::string_view label, const PrivacyFigures& figures, double Interval::* end = nullptr) {
  Cells cells;
  for (const NamedFigure& named : kPrivacyFigures) {
    std::optional<double> share = end == nullptr ? figures.*named.figure : std::nullopt;
    if (end != nullptr && figures.intervals.contains(named.name))
      share = figures.intervals.at(named.name).*end;
    cells.push_back(share ? fmt::format("{:.1f}%", 100 * *share) : "-");
  }
  return row(fmt::format("  {}", label), cells);
}

std::string with_interval(std::string_view label, const PrivacyFigures& figures) {
  return row(label, figures) + row("  95% sure, from", figures, &Interval::low) +
         row("  up to", figures, &Interval::high);
}

}  // namespace

std::string privacy_table(const Privacy& privacy) {
  std::string table = row("estimator", Cells{"hit rate", "home", "public", "precision", "home", "public",
                                             "surest 5%", "unmasked", "proxied"});
  for (const auto& [name, figures] : privacy.estimators) table += row(name, figures);
  table += with_interval("best", privacy.best);
  if (const auto& split = privacy.by_uptime)
    table +=
        with_interval("node stayed up", split->stayed_up) + with_interval("node went down", split->went_down);
  if (privacy.floor.hit_rate) table += row("first hop a spy", privacy.floor);
  return table;
}

}  // namespace larkspur::lab
