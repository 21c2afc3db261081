// Prometheus's text format. A name that ends in `_total` is a counter, and any other a gauge.
#pragma once

#include <array>
#include <map>
#include <string>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

// Waits, up to the second within which every wallet is promised an answer.
struct WaitHistogram {
  static constexpr std::array kBoundSeconds{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0};

  void observe(Duration wait);

  double scale = 1;                                              // of the bounds, for longer waits
  std::array<std::uint64_t, kBoundSeconds.size() + 1> counts{};  // the last is of those beyond every bound
  double sum_seconds = 0;
};

// Names get the prefix `larkspur_`. Labels are the program's own words, so they are not escaped.
class Exposition {
 public:
  using Series = std::map<std::string_view, std::uint64_t>;
  using Labels = std::map<std::string_view, std::string_view>;

  void add(std::string_view name, std::string_view help, std::uint64_t value);
  void add(std::string_view name, std::string_view help, std::string_view label, const Series& series);
  void add_seconds(std::string_view name, std::string_view help, std::string_view label,
                   const std::map<std::string, Duration>& series);
  void add(std::string_view name, std::string_view help, const WaitHistogram& histogram);
  // Facts in words: the labels of a metric that is always 1.
  void add_info(std::string_view name, std::string_view help, const Labels& labels);
  // This process's CPU time, memory and start, under the names that every Prometheus client gives them.
  void add_process();

  const std::string& text() const { return text_; }

 private:
  // Returns the full name.
  std::string describe(std::string_view prefix, std::string_view name, std::string_view help,
                       std::string_view type = "");

  std::string text_;
};

}  // namespace larkspur
