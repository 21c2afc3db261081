// Where one thread's hosts put what they send.
//
// A packet is packed at once, end to end with the others that arrive in the same window, and only a small
// notice of it is handed on and sorted. So no allocation is made on one thread and freed on another, and the
// receiver can fetch a packet ahead of time. Messages are packed by the real codec, except that a
// transaction in the catalogue is packed as its number.
#pragma once

#include "lab/sim/stage/catalogue.hpp"
#include "lab/sim/stage/packet.hpp"
#include "lab/sim/stage/windows.hpp"

namespace larkspur::lab {

struct Notice {
  Duration at;
  HostIndex to;
  HostIndex from;
  std::uint32_t sequence;
  std::uint32_t offset;  // among the bytes that arrive in its window
  std::uint32_t length;
  std::uint32_t mailbag;

  bool operator<(const Notice& other) const {
    return std::tie(at, from, sequence) < std::tie(other.at, other.from, other.sequence);
  }
};

class alignas(64) Mailbag {
 public:
  // Host `h` belongs to group `h % groups`. The first window begins at `start`, after the first `turn`.
  Mailbag(const Catalogue& catalogue, std::uint32_t number, std::size_t groups, Duration start,
          Duration window);

  // It must arrive in a later window than the present one.
  void post(const Packet& packet);
  // Begins the next window. No other thread may be using the mailbag.
  void turn();

  // The rest is for the threads that run the groups, while the owner goes on posting.

  // Of what was posted to this group in the last window.
  std::span<const Notice> notices(std::size_t group) const { return posted_[group]; }
  // These take the notice of a packet that arrives in the present window.
  ByteView packed(const Notice& notice) const { return {&arriving_[notice.offset], notice.length}; }
  Packet unpack(const Notice& notice) const;

 private:
  bool pack_numbers(const wire::Message& message, Bytes& out) const;

  const Catalogue& catalogue_;
  std::uint32_t number_;
  std::vector<std::vector<Notice>> posted_;
  Bytes arriving_;
  alignas(64) std::vector<std::vector<Notice>> posting_;
  bool stale_ = false;  // `posting_` still holds what has been collected
  Windows<Bytes> later_;
};

}  // namespace larkspur::lab
