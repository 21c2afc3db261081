// Accounts that never pay, and only make a node's ledger as large as a nation's. Nobody keeps them: they are
// made as a snapshot is sent.
#pragma once

#include "lab/blocks/made_block.hpp"

namespace larkspur::lab {

// Gives `count` of them among the others, all by rising key.
ChainView::AccountCursor with_idle_accounts(ChainView::AccountCursor others, std::uint64_t count);

}  // namespace larkspur::lab
