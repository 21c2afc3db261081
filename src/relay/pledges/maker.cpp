#include "relay/pledges/maker.hpp"

#include "relay/pledges/drafter.hpp"

namespace larkspur {

Maker::Maker(Time now, Context context, const Spendable& spendable, Shared shared, MakerMemory memory)
    : context_(context),
      spendable_(spendable),
      shared_(shared),
      random_(context.random.about({}, 1)),
      synced_(memory.save),
      has_heard_peers_(memory.save == 0),
      marks_(std::move(memory), context.settings.spare_marks, random_.table_salt()),
      keys_(marks_.secret()),
      signer_(spendable_, marks_, shared.book),
      asking_since_(now),
      tick_at_(now + random_.draw(Delay::between({}, tuning::kSheetInterval))) {
  if (marks_.secret() == RandomSeed{}) take_new_key();
  marks_.set_secret(marks_.secret());
  marks_.save();
}

void Maker::take_new_key() {
  RandomSeed secret{};
  marks_.set_secret(random_.fill_if_blank(secret));
  keys_ = MakerKeys(secret);
  has_heard_peers_ = true;
  unsynced_.reset();
}

void Maker::roster_changed(Time now) {
  asking_since_ = now;
  unsynced_.reset();
  signer_.roster_changed();
  ledger_changed();
}

// A ledger with no block has been lost, and says nothing of the chain.
void Maker::head_changed() {
  if (shared_.head.height > 0) marks_.doubt_shelves_above(shared_.head.final_height);
  ledger_changed();
}

void Maker::blocks_dropped(std::uint64_t above) {
  marks_.reopen_above(above);
  marks_.doubt_shelves_above(above);
  ledger_changed();
}

void Maker::recalled(const RecalledShelf& shelf) {
  if (!shelf.marks) take_new_key();
  marks_.recalled(shelf);
  marks_.recall();
  ledger_changed();
}

void Maker::fetched(const wire::Sheet& sheet) {
  if (sheet.name.maker != shared_.sheets.index_of(key()) || sheet.name.number <= marks_.last_sheet()) return;
  take_new_key();
  marks_.save();
  ++keys_given_up_;
}

void Maker::hear_peers(Time now) {
  const auto own = shared_.sheets.index_of(key());
  if (has_heard_peers_ || !own) return;
  const Links& links = context_.links;
  const SheetFlood::Replies replies = shared_.flood.replies(*own, marks_.last_sheet());
  const bool has_nobody_to_dial = context_.settings.named_peers == 0 && links.outbound().empty();
  has_heard_peers_ = now - asking_since_ >= tuning::kAskingForOwnSheets
                         ? replies.none > 0 || (has_nobody_to_dial && !replies.some)
                         : !replies.some && links.has_met_expected_peers() &&
                               2 * replies.none_outbound > links.outbound().size();
}

void Maker::review(bool current) {
  if (reviewed_at_ && marks_.last_sheet() - *reviewed_at_ < tuning::kSheetsPerReview) return;
  signer_.review(shared_.head, current);
  reviewed_at_ = marks_.last_sheet();
}

void Maker::tick(Time now, bool whole, bool current) {
  if (now < tick_at_) return;
  // A block or a sync holds a sheet up for no longer than it takes.
  tick_at_ = now + tuning::kSheetRetry;
  if (!whole || unsynced_) return;
  tick_at_ = now + tuning::kSheetInterval;
  hear_peers(now);
  const bool has_marks = marks_.are_whole(shared_.head.final_height);
  review(current && has_marks);
  marks_.recall();
  const auto own = shared_.sheets.index_of(key());
  if (!own || !current || !has_marks || !has_heard_peers_ || !spendable_.policy.survey())
    return signer_.idle();

  auto contents = std::make_shared<wire::Sheet::Contents>();
  signer_.fill(now, shared_.head, *own, *contents);
  const bool is_empty = contents->outright.empty() && contents->followers.empty();
  if (is_empty && now - signed_at_ < tuning::kIdleSheetInterval) return;
  if (Signer::is_full(*contents)) tick_at_ = now + tuning::kFullSheetInterval;
  signed_at_ = now;
  unsynced_ = shared_.sheets.sign(keys_, marks_.take_sheet_number(), std::move(contents));
  save_of_sheet_ = marks_.save();
}

std::optional<wire::Sheet> Maker::synced(std::uint64_t save) {
  synced_ = std::max(synced_, save);
  return is_synced(save_of_sheet_) ? std::exchange(unsynced_, std::nullopt) : std::nullopt;
}

tl::expected<BlockDraft, NoDraft> Maker::draft(Time now, const BlockHash& parent,
                                               std::chrono::sys_seconds time, std::size_t max_bytes,
                                               bool whole) {
  if (!whole) return tl::unexpected(NoDraft::kNotYet);
  const bool has_roster = shared_.sheets.makers() > 0;
  if ((has_roster && !shared_.sheets.index_of(key())) || !spendable_.policy.next_key({}))
    return tl::unexpected(NoDraft::kNotAMaker);
  if (parent != shared_.head.hash) return tl::unexpected(NoDraft::kStaleParent);
  hear_peers(now);
  if ((has_roster && !has_heard_peers_ && now - asking_since_ < tuning::kAskingForOwnSheets) ||
      !marks_.are_whole(shared_.head.final_height) || !spendable_.policy.survey())
    return tl::unexpected(NoDraft::kNotYet);
  review(/*current=*/false);
  const auto not_before_parent = std::max(time, shared_.head.time.value_or(time));
  return Drafter(spendable_, marks_, not_before_parent, max_bytes, random_.table_salt()).fill(now);
}

void Maker::describe(PledgeStatus& status) const {
  status.own_key = key();
  status.pledged_bytes = marks_.pledged_bytes();
  status.marks = marks_.size();
  status.keys_given_up = keys_given_up_;
}

}  // namespace larkspur
