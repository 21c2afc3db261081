// A block's JSON. What parses is taken by a ledger, which must then say the same before and after a restart.
#include "fuzz/input.hpp"
#include "node/api/block_json.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::fuzz {
namespace {

void require_taken(const Ledger& ledger, const Block& block) {
  require(ledger.height() == block.height, "the height is the block's");
  for (const TxId& id : block.confirmed) require(ledger.confirmed(id), "every id is confirmed");
  std::map<PublicKey, Account> last_word;
  for (const AccountUpdate& update : block.accounts) last_word[update.key] = update.account;
  for (const auto& [key, account] : last_word) {
    require(ledger.account(key).balance == account.balance &&
                ledger.account(key).next_nonce == account.next_nonce,
            "every account is as it was last listed");
  }
}

}  // namespace

void run(Input input) {
  const ByteView text = input.rest();
  const auto posted = parse_block({reinterpret_cast<const char*>(text.data()), text.size()});
  if (!posted) return require(!posted.error().empty(), "a refusal says why");
  require(posted->block.height > 0, "heights count from 1");
  store::FragileFolder folder;
  {
    store::RunningPool node(folder);
    require(node.take(posted->block), "what parses is taken");
    require_taken(node.ledger, posted->block);
  }
  require_taken(store::RunningPool(folder).ledger, posted->block);
}

}  // namespace larkspur::fuzz
