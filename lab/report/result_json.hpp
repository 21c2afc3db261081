// A result as the JSON of docs/interfaces.md: infinite times are null, and what does not apply is left out.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

boost::json::object to_json(const Privacy& privacy);
boost::json::object to_json(const Result& result);
// The lab's release and commit.
void add_version(boost::json::object& out);
// How many payments had no deadline, and why.
void add_excuses(const Result& result, boost::json::object& out);
boost::json::object to_json(const ShopFigures& shops);
boost::json::value json_seconds(double time);

// Indented, with numbers in plain decimals.
std::string pretty(const boost::json::value& value);
// The file "-" is standard output.
tl::expected<void, std::string> write_json(const boost::json::value& value,
                                           const std::filesystem::path& file);

// `unexcused`, `by_block_only` and `by_block_only_share`.
void add_plain_counts(const Unexcused& unexcused, const ByBlockOnly& by_block, boost::json::object& out);

}  // namespace larkspur::lab
