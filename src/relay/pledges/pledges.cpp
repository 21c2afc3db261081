#include "relay/pledges/pledges.hpp"

#include "larkspur/protocol/codec.hpp"

namespace larkspur {

std::string_view code(WaitingFor what) {
  switch (what) {
    case WaitingFor::kNoMakers:
      return "no-makers";
    case WaitingFor::kNoWatch:
      return "no-watch";
    case WaitingFor::kLedger:
      return "ledger";
    case WaitingFor::kRival:
      return "rival";
    case WaitingFor::kExpiry:
      return "expiry";
    case WaitingFor::kAbsentMaker:
      return "absent-maker";
    case WaitingFor::kEarlierPayment:
      return "earlier-payment";
    case WaitingFor::kMakers:
      break;
  }
  return "makers";
}

Pledges::Pledges(Time now, Context context, const Chain& chain, const Ledger& ledger, Policy& policy,
                 MakerMemory memory)
    : context_(context),
      spendable_{context.settings, context.pool, ledger, policy},
      sheets_(chain.traits().network),
      flood_(context, sheets_),
      book_(context.pool, context.random.table_salt(),
            {.named =
                 [this](Fingerprint id) {
                   if (maker_) maker_->heard_of(id);
                 },
             .pledged =
                 [this](Fingerprint id) {
                   if (wanted_) newly_pledged_.push(id);
                 }}) {
  if (context.settings.block_bytes > 0) {
    maker_ = std::make_unique<Maker>(now, context, spendable_, Maker::Shared{sheets_, flood_, book_, head_},
                                     std::move(memory));
  }
  follow_ledger(now);
}

void Pledges::ledger_changed(Time now, bool partial, std::optional<std::uint64_t> dropped_above) {
  is_whole_ = !partial;
  if (maker_) dropped_above ? maker_->blocks_dropped(*dropped_above) : maker_->ledger_changed();
  follow_ledger(now);
}

void Pledges::follow_ledger(Time now) {
  const bool takes_part = reads() || context_.settings.listens;
  if (!is_whole_ || (!takes_part && sheets_.tag() == 0)) return;
  ChainHead head = spendable_.ledger.chain_head();
  std::swap(head_, head);
  if (maker_ && head != head_) maker_->head_changed();
  if (sheets_.set_roster(takes_part ? head_.makers : std::nullopt)) {
    flood_.roster_changed();
    book_.start_over();
    if (maker_) maker_->roster_changed(now);
  }
  read_sheets(now);
}

void Pledges::read_sheets(Time now) {
  if (reads() && is_current(now)) book_.read(now, sheets_);
}

bool Pledges::receive(Time now, PeerId peer, const wire::Message& message) {
  if ((context_.links[peer].features & wire::kSheets) == 0) return false;
  const auto* sheet = std::get_if<wire::Sheet>(&message);
  if (sheet != nullptr) {
    if (!flood_.receive(now, peer, *sheet)) return true;
    if (maker_) maker_->fetched(*sheet);
    read_sheets(now);
    return true;
  }
  if (const auto* offer = std::get_if<wire::SheetOffer>(&message)) {
    flood_.receive(now, peer, *offer);
  } else if (const auto* request = std::get_if<wire::GetSheet>(&message)) {
    flood_.receive(peer, *request);
  } else if (const auto* want = std::get_if<wire::WantSheets>(&message)) {
    flood_.receive(peer, *want);
  } else {
    return false;
  }
  context_.budgets.charge(peer, Flow::kTaken, wire::kFrameOverhead + wire::encoded_size(message));
  return true;
}

void Pledges::review(Time now) {
  follow_ledger(now);
  flood_.review(now);
  book_.review();
}

void Pledges::tick(Time now) {
  if (now < deadline()) return;
  follow_ledger(now);
  maker_->tick(now, is_whole_, is_current(now));
}

void Pledges::synced(Time now, std::uint64_t save) {
  const auto sheet = maker_ ? maker_->synced(save) : std::nullopt;
  if (!sheet) return;
  flood_.publish(now, *sheet);
  read_sheets(now);
}

tl::expected<BlockDraft, NoDraft> Pledges::draft(Time now, const BlockHash& parent,
                                                 std::chrono::sys_seconds time, std::size_t max_bytes) {
  if (!maker_) return tl::unexpected(NoDraft::kNotAMaker);
  follow_ledger(now);
  return maker_->draft(now, parent, time, max_bytes, is_whole_);
}

bool Pledges::awaits_earlier(const Header& header) const {
  if (header.conflict_key <= spendable_.next_key(spendable_.account(header.sender))) return false;
  return std::ranges::none_of(
      spendable_.entries_in({header.sender, header.conflict_key - 1}),
      [&](Position each) { return book_.is_pledged(entry_at(context_.pool, each).id); });
}

WaitingFor Pledges::waiting_for(Time now, const TxId& id) const {
  const auto makers = spendable_.ledger.chain_head().makers;
  if (!makers || makers->keys.empty()) return WaitingFor::kNoMakers;
  if (!reads()) return WaitingFor::kNoWatch;
  if (!is_current(now)) return WaitingFor::kLedger;
  const auto position = context_.pool.find(id);
  const auto raw = position ? context_.pool.body(*position) : std::nullopt;
  if (raw && !context_.pool.conflicts(raw->header()).empty()) return WaitingFor::kRival;
  if (raw && !expires_late_enough(raw->header().expiry, head_.time)) return WaitingFor::kExpiry;
  for (MakerIndex maker = 0; maker < sheets_.makers(); ++maker) {
    if (!book_.has_named(maker, id.fingerprint()) &&
        sheets_.age(now, maker).value_or(Duration::max()) > tuning::kMakerIsAbsent)
      return WaitingFor::kAbsentMaker;
  }
  return raw && awaits_earlier(raw->header()) ? WaitingFor::kEarlierPayment : WaitingFor::kMakers;
}

std::vector<MakerKey> Pledges::signed_by(const TxId& id) const {
  std::vector<MakerKey> keys;
  for (MakerIndex maker = 0; maker < sheets_.makers(); ++maker) {
    if (book_.has_named(maker, id.fingerprint())) keys.push_back(sheets_.key_of(maker));
  }
  return keys;
}

PledgeStatus Pledges::status(Time now) const {
  PledgeStatus status;
  for (const MakerKey& key : spendable_.ledger.chain_head().makers.value_or(Roster{}).keys) {
    const auto index = sheets_.index_of(key);
    status.makers.push_back({key, index ? sheets_.age(now, *index) : std::nullopt});
  }
  if (maker_) maker_->describe(status);
  return status;
}

}  // namespace larkspur
