// Carries every sheet to every node that wants them. A node fetches all, so no request shows a sale.
//
// The dialler says `WantSheets` first, and the far end answers in kind. So a home node with no shop neither
// sends nor gets a byte of this. While both name one roster, each offers the other what it holds.
//
// Offers and requests would cost a shop at home more packets than the sheets do. So it has its nearest peer
// *push* them. The others' offers, like its own, come once a second, and replace a pusher that falls behind.
// While its line is full it takes no sheet at all, since payments have deadlines, and a shop can await
// blocks.
//
// Numbers can be foreseen, so a peer can offer a sheet that it will never send. Hence three ranks. A request
// to a peer that has been *prompt* keeps all others waiting, for one timeout. One to a late outbound peer
// keeps only its like waiting. A stranger that is late, or has yet to bring a sheet, keeps nobody waiting.
//
// A peer is given each sheet once a link, and pays for those that are older than the link. It pays for its
// offers and requests, and for any sheet that it was not asked for or to push, which is not read. A bad
// signature ends the link. What is kept for a peer is of a fixed size.
#pragma once

#include "relay/links/context.hpp"
#include "relay/pledges/sheets.hpp"

namespace larkspur {

class SheetFlood {
 public:
  // What the peers have said of one maker's sheets above some number.
  struct Replies {
    std::size_t none = 0;  // the peers that have listed all that they hold, and have no such sheet
    std::size_t none_outbound = 0;
    bool some = false;  // a peer claims to have one
  };

  SheetFlood(Context context, Sheets& sheets) : context_(context), sheets_(sheets) {}

  void greeted(PeerId peer);
  void disconnected(PeerId peer);
  void roster_changed();
  // Adds a sheet that this node has signed.
  void publish(Time now, const wire::Sheet& sheet);

  // These are for a link with `wire::kSheets`.
  void receive(PeerId peer, const wire::WantSheets& want);
  void receive(Time now, PeerId peer, const wire::SheetOffer& offer);
  void receive(PeerId peer, const wire::GetSheet& request);
  // Returns whether it was new, and is now held.
  bool receive(Time now, PeerId peer, const wire::Sheet& sheet);

  void review(Time now);
  std::optional<wire::Message> poll_offer(PeerId peer);
  std::optional<wire::Message> poll_sheet(PeerId peer);

  Replies replies(MakerIndex maker, std::uint64_t above) const;

 private:
  using Pace = wire::WantSheets::Pace;
  using Name = std::pair<MakerIndex, std::uint64_t>;
  enum class Rank : std::uint8_t { kLateStranger, kLateOutbound, kPrompt };
  struct Request {
    Name name;
    Time overdue_at;
  };
  struct Hold {
    Rank rank = Rank::kLateStranger;
    Time until = kLongAgo;
  };
  struct OfMaker {
    SheetNumbers told;     // by us
    SheetNumbers offered;  // by the peer
    SheetNumbers asked;
    SheetNumbers brought;
    SheetNumbers given;
  };
  struct Peer {
    wire::WantSheets theirs;
    wire::WantSheets ours;
    bool proven = false;  // it has been the first to bring a sheet, since it was last late
    Time late_until = kLongAgo;
    Time pushes_until = kLongAgo;  // it may be a while before it reads that it should stop
    Time asked_from = kLongAgo;    // until then, what it has offered is left to the pusher
    // The rest is about the present roster.
    bool listed = false;  // it has sent an offer
    bool owed_list = false;
    bool owed_offer = false;
    std::vector<OfMaker> makers;
    std::vector<Request> requests;
    std::vector<Name> owed;
  };

  bool is_shop_at_home() const { return !context_.settings.listens && context_.settings.block_bytes == 0; }
  // Null unless the peer has this link's state, and the tag is that of our roster.
  Peer* find(PeerId peer, wire::RosterTag tag);
  Peer& enrol(PeerId peer);
  void start_over(PeerId id, Peer& peer);
  void say_want(PeerId id, Peer& peer, Pace pace);
  bool is_line_full() const;
  void choose_pusher(Time now);
  void pass_on(Time now, const wire::Sheet& sheet);
  void give(PeerId id, Peer& peer, Name name);
  void offer_to(PeerId id, Peer& peer);
  Rank rank_of(Time now, PeerId id, const Peer& peer) const;
  bool is_asked_at_once(Time now, PeerId id, const Peer& peer) const;
  void ask(Time now, PeerId id, Peer& peer);

  Context context_;
  Sheets& sheets_;
  std::map<PeerId, Peer> peers_;  // the outbound ones with the feature, and strangers that have asked
  std::map<Name, Hold> holds_;
  std::optional<MakerIndex> own_;
  std::optional<PeerId> pusher_;
  Time pusher_since_ = kLongAgo;
  Time full_until_ = kLongAgo;
  Time lazy_offers_at_ = kLongAgo;
};

}  // namespace larkspur
