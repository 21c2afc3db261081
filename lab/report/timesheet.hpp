// Where one payment's time went, from the wallet's first try until the honest nodes had it.
//
// Each node got it by one path: the wallet, the stem of one launcher, and a chain of peers. Every microsecond
// of that path is booked once, to a phase and a use. docs/research/simulator.md lists the fields.
#pragma once

#include <boost/json/object.hpp>

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

boost::json::object timesheet(const Plan& plan, const Journey& journey, const Answer& answer);

}  // namespace larkspur::lab
