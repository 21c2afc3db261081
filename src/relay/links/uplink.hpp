// What the node's upload has room for, by the receipts of `Endpoint::acknowledged`. journal/upload-window.md
//
// There is one `SendWindow` for the whole line. A receipt from any source clears all that was written before
// it on every link, since it has been through the same queue. One that a later write has overtaken is
// ignored. So the promptest peer *judges* the line, and no number of others can feign a queue.
//
// The first late receipt may be a lost packet, so the rate falls only once a second link has been late too.
// A queue builds up. So a long delay that comes all at once and then stays the same is taken for a longer
// route, and a drain soon checks that. A queue also keeps its order. So where writes overtake each other on a
// very long path, as by satellite, some delay is taken for jitter. Or the window would shrink in every round
// trip.
//
// Each link has a wider window of its own. Without it a socket would hide seconds of a backlog from the
// line's receipts. On a full line, a link that has yet to prove a rate gets an equal share. On any other,
// fresh payments need no room in it. Control messages count for neither window, and never wait. Nor does a
// trickle of `Lane::kOwn`.
//
// Receipts wait in a full download's queue too. Own stems then have a fixed room besides, and pass their
// link's.
//
// A hostile kernel or a proxy can acknowledge what has yet to cross the line. Its program can't answer that.
// So a link ceases to judge if its answers show the queue that most links' receipts do, and its own receipts
// don't. If all links go through a proxy, their own windows close once its buffers are full.
// Anybody may judge while the sources are silent, or an outage would shut the window for all.
//
// A line with room to spare asks for a few receipts for each window's worth. If the sources' links carry too
// little for that, the promptest is sent a keep-alive as a *probe*. A home node sends none unless its line
// has shown a delay, since a probe would tell that it has a burst of its own payments.
#pragma once

#include "relay/containers/token_bucket.hpp"
#include "relay/links/links.hpp"
#include "relay/links/send_window.hpp"

namespace larkspur {

class Uplink {
 public:
  Uplink(const Settings& settings, Links& links) : settings_(settings), links_(links) {}

  void reset(PeerId peer);
  void sent(Time now, PeerId peer, Lane lane, std::size_t bytes);
  bool wants_receipt(Time now, PeerId peer);
  void acknowledged(Time now, PeerId peer, Duration took);

  // Whether the lane may begin a message, once `promised` more bytes have gone.
  bool has_room(Time now, Lane lane, std::size_t promised) const;
  bool link_has_room(Time now, PeerId peer, Lane lane) const;
  // How large a message of bodies may be.
  std::size_t message_bytes(Time now, PeerId peer, Lane lane) const;
  // Call while output waits for that window. They see to it that a receipt will come.
  void await_line(Time now);
  void await_link(Time now, PeerId peer);

  const SendWindow& line() const { return line_; }
  const SendWindow& link(PeerId peer) const { return peers_[peer].window; }

 private:
  struct Write {
    SendWindow::Stamp line;
    SendWindow::Stamp link;
    std::size_t bytes = 0;  // since the link's last stamp
  };
  struct LateReceipt {
    PeerId peer{};
    Time written_at{};
    Duration trip{};
  };
  struct Peer {
    bool gives_receipts = false;
    bool probed = false;
    bool writing = false;  // the shell is about to ask whether that wants a receipt
    Time stamped_at = kLongAgo;
    SendWindow window{tuning::kSocketQueue};
    Duration least_trip = Duration::max();
    Duration trip{};          // the latest
    Time slow_at = kLongAgo;  // a receipt last showed a queue
    Time doubted_until = kLongAgo;
    Fifo<Write> writes;
  };

  bool is_full(Time now) const { return !line_.is_free(now); }
  bool is_trickle(Time now, Lane lane) const {
    return lane == Lane::kOwn && !trickle_.exceeds(now, tuning::kBackedUp);
  }
  bool in_doubt(Time now) const { return first_late_ || is_full(now); }
  std::size_t link_size(Time now, PeerId peer, Lane lane) const;
  bool judges_are_silent(Time now) const {
    return unjudged_since_ < now - line_.path() - (is_full(now) ? tuning::kUsualSpread : tuning::kBackedUp);
  }
  bool may_judge(Time now, PeerId peer) const { return links_.is_source(peer) || judges_are_silent(now); }
  bool is_credible(Time now, PeerId peer) const { return now >= peers_[peer].doubted_until; }
  bool acknowledges_early(PeerId peer) const;
  void follow_jitter(Time now, Time written_at, Duration delay);
  void judge(Time now, PeerId peer, SendWindow::Stamp stamp);
  void probe_line(Time now);
  void probe(PeerId peer);

  const Settings& settings_;
  Links& links_;
  PerPeer<Peer> peers_;
  SendWindow line_;
  std::size_t unacknowledged_ = 0;  // of all stamped writes
  TokenBucket trickle_;
  Time checks_path_at_ = kNever;
  Duration path_before_{};  // it leapt
  Time leapt_at_ = kLongAgo;
  std::pair<Time, Duration> last_delay_{};  // of a write to a source, and when that was made
  Time overtaken_at_ = kLongAgo;
  Time probed_at_ = kLongAgo;
  bool probe_waits_ = false;               // to be written
  Time newest_judged_ = kLongAgo;          // when that write was made
  Time unjudged_since_ = kNever;           // by an outbound link that is credible
  std::optional<LateReceipt> first_late_;  // since the last prompt receipt
};

}  // namespace larkspur
