// Says which addresses a node should dial now, and takes the outcome back to whoever wanted each dial: the
// `Dialer` of a fixed list, or `Discovery`. It opens no socket itself.
#pragma once

#include "link/peer_socket.hpp"
#include "peers/dialer.hpp"
#include "peers/discovery.hpp"

namespace larkspur {

// Why discovery dialled, if it did. A listed hop is `kQuiet` too.
enum class DialPurpose : std::uint8_t { kNone, kSeed, kVisit, kFound, kQuiet };

struct DialRequest {
  enum class Origin : std::uint8_t { kFirstHop, kConnectList, kInboundList, kQuietList, kDiscovery };

  Origin origin = Origin::kConnectList;
  std::size_t candidate = 0;  // a place in the list, or discovery's ticket
  Address address;
  unsigned attempt = 0;  // picks one of a name's addresses
  DialPurpose purpose = DialPurpose::kNone;

  bool discovered() const { return origin == Origin::kDiscovery; }
  DialTicket ticket() const { return static_cast<DialTicket>(candidate); }
};

class LinkDialer {
 public:
  // `LinkOptions` explains these. `discovery` may be null.
  LinkDialer(const std::optional<Address>& first_hop, std::vector<Address> connect, std::size_t outbound,
             const std::vector<Address>& dial_as_inbound, const std::vector<Address>& quiet_hops,
             Discovery* discovery, std::vector<Address> seeds);

  // As `Dialer`'s, for the list of peers. Discovery asks the relay itself.
  void set_replaceable(std::size_t links) {
    list(DialRequest::Origin::kConnectList).dialer.set_replaceable(links);
  }
  bool needs_a_slot(const DialRequest& dial) {
    return dial.origin == DialRequest::Origin::kConnectList && list(dial.origin).dialer.full();
  }

  std::optional<DialRequest> poll(Time now);
  // When a list may have a dial again. Discovery's deadline is the endpoint's.
  Time deadline() const;

  // False if the slots have filled in the meantime. The caller then closes the link, and reports nothing
  // more.
  [[nodiscard]] bool connected(Time now, const DialRequest& dial);
  // After `connected`: a candidate of the same list that has lost its slot to this one.
  std::optional<std::size_t> poll_surplus(const DialRequest& dial);
  // `established` says whether the endpoint was shown the link.
  void closed(Time now, const DialRequest& dial, bool established, CloseReason why);

 private:
  struct List {
    List(const std::vector<Address>& listed, std::size_t slots);
    std::vector<Address> addresses;
    std::vector<unsigned> attempts;
    Dialer dialer;
  };

  List& list(DialRequest::Origin origin) { return lists_.at(static_cast<std::size_t>(origin)); }

  std::array<List, 4> lists_;  // by `Origin`
  Discovery* discovery_;
  std::vector<Address> seeds_;
};

}  // namespace larkspur
