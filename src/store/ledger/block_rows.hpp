// Writes, reads and sweeps the rows of one block: ledger_rows.hpp.
#pragma once

#include "larkspur/chain.hpp"
#include "store/ledger/ledger_rows.hpp"

namespace larkspur::store {

SpendHash spend_hash_of(const Header& header);

// Adds a block's ids, spends and bodies to the batch, and returns its row of the branch. The high half of its
// mark is yet to be set. `keeps_body` has a flag for each transaction and then each failed one, or else is
// empty and all are kept.
KeptBlock put_block(Batch& batch, const StepBlock& block, std::uint64_t serial,
                    const std::vector<bool>& keeps_body);
// An empty one, with room for the step's rows and some more. It has such flags for each block.
Batch batch_for(const Step& step, std::span<const std::vector<bool>> keeps_body, std::size_t more_bytes);
void put_later_flags(Batch& batch, const StepBlock& block, std::uint64_t serial,
                     const std::vector<bool>& keeps_body);
void put_ids(Batch& batch, std::uint64_t serial, const BlockIds& ids);
void put_changed_keys(Batch& batch, KeptBlock& block, std::span<const AccountUpdate> accounts);
void put_note(Batch& batch, std::uint64_t serial, ByteView note);
void erase_bodies(Batch& batch, KeptBlock& block);
// Erases every row with this serial, and returns the work that this took, in small rows.
std::size_t sweep_block(Batch& batch, const TableView& view, std::uint64_t serial);

Bytes read_note(const TableView& view, std::uint64_t serial);
// The block must have a serial.
BlockIds read_ids(const TableView& view, const KeptBlock& block);
void visit_bodies(const TableView& view, const Chain& chain, const KeptBlock& block,
                  const std::function<void(RawTx, BodyFlags)>& visit);
BlockBodies read_bodies(const TableView& view, const Chain& chain, const KeptBlock& block);
std::vector<Sender> read_changed_keys(const TableView& view, const KeptBlock& block);

}  // namespace larkspur::store
