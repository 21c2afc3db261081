// What a chain's software asks of a maker's node. Each handler gets nothing if no such answer came.
#pragma once

#include "lab/testnet/chain/chain_feeder.hpp"

namespace larkspur::lab {

// What a node proposes for the next block, in order.
struct Proposal {
  std::vector<RawTx> payments{};
  bool complete = false;  // it is a draft, and all the maker's pledges are in it
};
using OnProposal = std::function<void(std::optional<Proposal>)>;

void ask_maker_key(ApiClient& client, const NodeDoor& node,
                   std::function<void(std::optional<MakerKey>)> done);
void ask_draft(ApiClient& client, const NodeDoor& node, const BlockHash& parent,
               std::chrono::sys_seconds time, std::size_t max_bytes, OnProposal done);
// For a chain that names no makers.
void ask_best(ApiClient& client, const NodeDoor& node, std::size_t max_bytes, OnProposal done);

}  // namespace larkspur::lab
