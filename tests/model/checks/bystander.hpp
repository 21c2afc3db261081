// Reads the node while it takes a step. Each answer must be of the ledger before that step, or after it.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

// The model has been told of the step already.
void read_during_step(TestedNode& node, Model& model, const ToldLedger& before);

}  // namespace larkspur::model
