// What happened in a run, for people, and the wrong answers among it.
#pragma once

#include <fmt/format.h>

#include <map>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {

// The true date at which every run begins.
inline constexpr Duration kFirstDate = std::chrono::minutes(30'000'000);

inline std::string time_text(Duration date) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(date - kFirstDate).count();
  return fmt::format("{}{}:{:02}:{:02}", seconds < 0 ? "-" : "", std::abs(seconds) / 3600,
                     std::abs(seconds) / 60 % 60, std::abs(seconds) % 60);
}

class Transcript {
 public:
  // Unless it is `printed`, it costs almost nothing.
  explicit Transcript(bool printed) : printed_(printed) {}

  bool printed() const { return printed_; }
  template <typename... Values>
  void note(fmt::format_string<Values...> format, Values&&... values) const {
    if (printed_)
      fmt::print("{}  {}\n", time_text(true_date()), fmt::format(format, std::forward<Values>(values)...));
  }
  // A `kind` names nothing that is particular to one run.
  void wrong(const std::string& kind, std::string_view about = {}) {
    if (++kinds_[kind] == 1) note("WRONG: {}. {}", kind, about);
  }
  const std::map<std::string, std::size_t>& kinds() const { return kinds_; }

 private:
  bool printed_;
  std::map<std::string, std::size_t> kinds_;
};

}  // namespace larkspur::model
