// What a set of peer links drives: the relay, or in the lab a hostile peer. The node's sockets and the
// simulator's links both speak to this and to nothing behind it.
//
// After any input (or a batch of them) the shell drains `poll_drop` and `poll_ready`, and sets one timer to
// `deadline`. Output is pulled: the shell calls `poll_transmit` only while that peer's link has room, so a
// slow peer slows its own feed and nothing piles up.
#pragma once

#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

// A small number chosen by the shell, which may use it again after `disconnected`.
enum class PeerId : std::uint16_t {};

enum class Direction : std::uint8_t { kOutbound, kInbound };

// Stands for the address that an outbound link was dialled at, and is the same after a restart.
enum class AddressKey : std::uint64_t {};

// Names one of discovery's dials.
enum class DialTicket : std::uint16_t {};

struct LinkInfo {
  Direction direction = Direction::kOutbound;
  AddressKey address{};  // of an inbound link, it stands for the machine, and is zero if that is unknown

  // For peers/discovery.hpp.
  NetAddress remote;
  std::optional<DialTicket> ticket;  // if it asked for the link
  bool invited = false;              // an inbound link that takes no slot

  wire::Version version = wire::kVersions.highest;  // what the handshake agreed on
  // It carries only its dialler's own stems, and keep-alives. An ordinary link may have the same `address`.
  bool quiet = false;
  bool reserve = false;  // an outbound quiet link that answers `wants_reserve`
  // The far end has only shaken hands, and may yet turn us away. The link counts for nothing until its
  // `Hello`.
  bool awaits_admission = false;
};

// Asks the shell to close a link. The endpoint has already forgotten the peer; `disconnected` is harmless.
struct Drop {
  enum class Why : std::uint8_t {
    kSilent,      // nothing heard for too long
    kMisbehaved,  // sent what no honest node sends
    kUnwanted,    // a visit is over, or another peer has its slot
  };
  PeerId peer{};
  Why why = Why::kSilent;
};

class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // How old a peer the machine at this address was when it left, or zero. A flood pushes it out last.
  virtual Duration standing_of(Time /*now*/, const NetAddress& /*remote*/) const { return {}; }
  // A link has finished its handshake.
  virtual void connected(Now now, PeerId peer, LinkInfo link) = 0;
  virtual void disconnected(Now now, PeerId peer) = 0;
  virtual void receive(Now now, PeerId peer, wire::Message&& message) = 0;
  // A stem from a visitor, which is no peer and has no link here. False if no honest visitor would send it.
  virtual bool receive_visit(Now /*now*/, const wire::Stem& /*stem*/) { return true; }
  // Discovery has heard of enough public nodes to fill this many outbound slots.
  virtual void expect_peers(std::size_t /*count*/) {}
  // The shell keeps, or is finding, this many outbound quiet links. With none, peers serve as first hops.
  virtual void expect_hops(std::size_t /*count*/) {}
  // Whether those are failing it. A shell that can then keeps one more quiet link, which spares the peers.
  virtual bool wants_reserve(Time /*now*/) const { return false; }
  // Call at `deadline`; earlier is harmless.
  virtual void tick(Now now) = 0;
  virtual Time deadline() const = 0;

  // A peer that may have something new to be sent. The shell then calls `poll_transmit` until it returns
  // nothing; if the link fills first, the shell itself carries on once there is room.
  virtual std::optional<PeerId> poll_ready() = 0;
  virtual std::optional<wire::Message> poll_transmit(Now now, PeerId peer) = 0;
  virtual std::optional<Drop> poll_drop() = 0;

  // Ask after each write: a run of `poll_transmit` for one peer that gave a message. If the answer is yes,
  // the shell owes a *receipt* once the far kernel has acknowledged all of it. A shell that can't tell never
  // asks. The endpoint then can't keep that link's bytes from filling the upload.
  virtual bool wants_receipt(Time /*now*/, PeerId /*peer*/) { return false; }
  // The link's oldest receipt. It `took` at least that long from the write, without the shell's own delays.
  virtual void acknowledged(Time /*now*/, PeerId /*peer*/, Duration /*took*/) {}

  // Whether much of what the peer has lately sent was of no use. The shell then limits its TCP window.
  virtual bool wasteful(PeerId /*peer*/) const { return false; }

  // Outbound links that seem to be dead, or can bring nothing. The shell dials as if their slots were free.
  // It closes one only to make room for a link that has come up, since the fault may be that of our own line.
  virtual std::span<const PeerId> replaceable() const { return {}; }
};

}  // namespace larkspur
