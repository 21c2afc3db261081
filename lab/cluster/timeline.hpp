// A cluster's run, second by second, for finding where a miss began. No verdict depends on it.
//
// A payment belongs to the second of its first try. It is timed at each node that had no fault from then
// until it came, and only if its sender had none either.
#pragma once

#include <boost/json/array.hpp>

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

// Reads every honest node's stream. docs/research/cluster.md names the members.
boost::json::array timeline_of(const Plan& plan, const Record& record);

}  // namespace larkspur::lab
