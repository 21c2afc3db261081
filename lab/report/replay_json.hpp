// The nodes of a run and its showpiece journeys, as page/story.js reads them. Times are in whole milliseconds
// since the payment's acknowledgement, and null is never. Lists by node end with the supernode and censor, if
// any.
#pragma once

#include <boost/json/object.hpp>

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// The result must have its details.
boost::json::object replay_json(const Plan& plan, const Result& result);

// As a scenario file spells it, or "dropping-spy".
std::string role_of(const NodePlan& node);

}  // namespace larkspur::lab
