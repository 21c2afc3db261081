// Blocks' JSON, one to a line. What parses is placed on a ledger, as the node does it. The ledger must then
// say what the blocks of its branch say, before and after a restart.
#include <set>
#include <sstream>

#include "chain/larkspur_node.hpp"
#include "fuzz/input.hpp"
#include "node/api/block_json.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::fuzz {
namespace {

void require_branch(const Ledger& ledger, const std::vector<Block>& branch, const std::vector<Block>& all) {
  require(ledger.height() == (branch.empty() ? 0 : branch.back().height), "the height is the last block's");
  std::set<Fingerprint> confirmed;
  std::map<PublicKey, PolicyData> last_word;
  for (const Block& block : branch) {
    for (const TxId& id : block.confirmed) confirmed.insert(id.fingerprint());
    for (const AccountUpdate& update : block.accounts) last_word[update.key] = update.account;
  }
  for (const Block& block : all) {
    for (const TxId& id : block.confirmed)
      require(ledger.confirmed(id) == confirmed.contains(id.fingerprint()), "only the branch confirms ids");
    for (const AccountUpdate& update : block.accounts)
      require(ledger.account(update.key) == last_word[update.key],
              "every account is as the branch last listed it");
  }
}

// Without their repeats.
std::vector<Block> earlier_parts(const std::vector<Block>& parts, const Block& last) {
  std::vector<Block> found;
  std::set<std::pair<BlockHash, std::uint64_t>> seen;
  for (const Block& part : parts) {
    const BlockHash hash = part.hash.value_or(BlockHash{});
    const bool belongs =
        part.height == last.height && (!last.hash || hash == BlockHash{} || hash == last.hash);
    if (belongs && seen.emplace(hash, store::checksum_of(part)).second) found.push_back(part);
  }
  return found;
}

}  // namespace

void run(Input input) {
  using Kind = store::Placement::Kind;
  const ByteView text = input.rest();
  std::istringstream lines(std::string(text.begin(), text.end()));
  store::FragileFolder folder;
  std::optional<store::RunningPool> node;
  std::vector<Block> branch;
  std::vector<Block> all;
  std::vector<Block> parts;
  for (std::string line; std::getline(lines, line);) {
    const auto posted = parse_block(larkspur_node(), line);
    require(posted || !posted.error().complaint.empty(), "a refusal says why");
    if (!posted) continue;
    const Block& block = all.emplace_back(posted->block);
    require(block.height > 0, "heights count from 1");
    if (!node) node.emplace(folder);
    const store::Placement placement = node->ledger.place(block);
    if (placement.kind == Kind::kNew && block.partial) {
      node->ledger.save_part(parts.emplace_back(block));
    } else if (placement.kind == Kind::kNew) {
      require(placement.after == node->ledger.height() || block.hash,
              "only a block with a hash drops others");
      require(node->take(block, placement.after), "a new block is taken");
      std::erase_if(branch, [&](const Block& earlier) { return earlier.height > placement.after; });
      if (block.since) std::ranges::copy(earlier_parts(parts, block), std::back_inserter(branch));
      branch.push_back(block);
      require(node->ledger.place(block).kind == Kind::kRepeat, "posting it again is safe");
    }
    require_branch(node->ledger, branch, all);
  }
  if (!node) return;
  node.reset();
  require_branch(store::RunningPool(folder).ledger, branch, all);
}

}  // namespace larkspur::fuzz
