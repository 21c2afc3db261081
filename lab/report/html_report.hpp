// One self-contained page about a run or a sweep. The page's code is in page/, and draws everything from the
// runs' data, which is built into it as JSON.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <filesystem>
#include <set>

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

class HtmlReport {
 public:
  // A replay takes 50 bytes a node. So a setting has one for its first run and its first broken one, up to
  // this many in all.
  static constexpr std::size_t kMostReplays = 8;

  // The result must have its details. `figures` is what --json writes for it, with the sweep's "sweep".
  void add(const Plan& plan, const Result& result, boost::json::object figures);

  std::string page() const;
  tl::expected<void, std::string> write(const std::filesystem::path& file) const;

 private:
  boost::json::array runs_;
  std::set<std::pair<std::string, bool>> replayed_;  // a setting, and whether the run was broken
};

}  // namespace larkspur::lab
