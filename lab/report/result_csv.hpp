// Runs as a table for a spreadsheet: a row for each run, and a column for each swept key and each figure.
#pragma once

#include <boost/json/array.hpp>
#include <string>

namespace larkspur::lab {

// Of what --json writes. A figure's column has its path there, and is empty for a run that lacks it. A time
// that never came is `inf`. Lists are left out.
std::string to_csv(const boost::json::array& runs);

}  // namespace larkspur::lab
