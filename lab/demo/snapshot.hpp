// All that the page shows, as one JSON object of a few kilobytes. docs/demo.md lists its keys.
#pragma once

#include <boost/json/object.hpp>

#include "lab/demo/live_network.hpp"

namespace larkspur::lab {

boost::json::object snapshot(const LiveNetwork& network);

}  // namespace larkspur::lab
