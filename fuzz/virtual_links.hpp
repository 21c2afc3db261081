// Endpoints joined by links in virtual time. It jumps from event to event, so an idle link costs nothing.
//
// A link delays each message by its latency, keeps their order, and has no limit on bandwidth.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "fuzz/question.hpp"
#include "fuzz/require.hpp"
#include "larkspur/protocol/codec.hpp"
#include "relay/containers/timers.hpp"
#include "relay/links/links.hpp"

namespace larkspur::fuzz {

class VirtualLinks {
 public:
  // What passed between two endpoints in one direction, over all their links.
  struct Traffic {
    std::size_t bytes = 0;
    std::size_t stem_bytes = 0;      // of those
    std::size_t question_bytes = 0;  // of those
    std::size_t first_copies = 0;    // of transactions on a link, if they are counted
    std::size_t first_copy_bytes = 0;
    std::optional<std::set<TxId>> copied;
    std::size_t hang_ups = 0;  // by the sender
    bool blamed = false;       // the sender ended the last link, for misbehaviour
    std::size_t links = 0;     // that the sender has dialled, and has not seen close
  };

  explicit VirtualLinks(Minute minute) : now_{Time{}, minute} {}

  Now now() const { return now_; }
  const Traffic& traffic(std::size_t from, std::size_t to) { return stations_[from].sent[to]; }
  // By which `from` knows `to`, while they are linked.
  std::optional<PeerId> peer_id(std::size_t from, std::size_t to) const {
    for (const std::optional<Port>& port : stations_[from].ports) {
      if (port && links_[port->link].ends[1 - port->side].station == to)
        return links_[port->link].ends[port->side].peer;
    }
    return std::nullopt;
  }
  void count_first_copies(std::size_t from, std::size_t to) { stations_[from].sent[to].copied.emplace(); }

  // Does the rest of a shell's work. It is told the sender, if the input was a message.
  using AfterInput = std::function<void(std::optional<std::size_t> from)>;
  // Endpoints are numbered in the order that they are added.
  void add(Endpoint& endpoint, AfterInput after_input) {
    stations_.push_back({&endpoint, std::move(after_input)});
    for (Station& station : stations_) station.sent.resize(stations_.size());
  }

  // The link is up after one latency. For the dialler, its `address` is the number of the other endpoint.
  void dial(std::size_t from, std::size_t to, Duration latency) {
    Traffic& traffic = stations_[from].sent[to];
    traffic.bytes += wire::kHandshakeSize;
    traffic.blamed = false;
    if (traffic.copied) traffic.copied->clear();
    ++traffic.links;
    links_.push_back({{End{from}, End{to}}, latency});
    events_.set(now_.time + latency, {Event::Kind::kConnect, links_.size() - 1});
  }

  void run_until(Time end) {
    for (std::size_t station = 0; station < stations_.size(); ++station) take_output(station);
    while (true) {
      const auto next = std::ranges::min_element(stations_, {}, &Station::deadline);
      const Time due = std::min(next->deadline, events_.deadline());
      if (due > end) break;
      now_.time = std::max(now_.time, due);
      if (auto event = events_.poll(now_.time)) {
        handle(std::move(*event));
        continue;
      }
      next->ticks = std::exchange(next->ticked_at, now_.time) == now_.time ? next->ticks + 1 : 0;
      require(next->ticks < kMostTicksAtOnce, "an endpoint's deadline advances");
      next->endpoint->tick(now_);
      take_output(static_cast<std::size_t>(next - stations_.begin()));
    }
    now_.time = end;
  }

 private:
  static constexpr std::size_t kMostTicksAtOnce = 1000;

  struct End {
    std::size_t station = 0;
    std::optional<PeerId> peer;  // while the link is open at this end
  };
  struct Wire {
    std::array<End, 2> ends;
    Duration latency;
  };
  struct Port {
    std::size_t link = 0;
    std::size_t side = 0;
  };
  struct Station {
    Endpoint* endpoint = nullptr;
    AfterInput after_input;
    Time deadline{};
    Time ticked_at = kLongAgo;
    std::size_t ticks = 0;
    std::vector<std::optional<Port>> ports;  // by PeerId
    std::vector<Traffic> sent;               // by receiver
  };
  struct Event {
    enum class Kind : std::uint8_t { kConnect, kMessage, kHangUp };
    Kind kind = Kind::kConnect;
    std::size_t link = 0;
    std::size_t side = 0;  // where it arrives
    wire::Message message;
  };

  void open(Port port) {
    auto& ends = links_[port.link].ends;
    End& end = ends[port.side];
    Station& station = stations_[end.station];
    auto free = std::ranges::find_if(station.ports, [](const auto& used) { return !used; });
    if (free == station.ports.end()) free = station.ports.emplace(free);
    *free = port;
    end.peer = static_cast<PeerId>(free - station.ports.begin());
    const LinkInfo outbound{Direction::kOutbound, AddressKey{ends[1].station}};
    const LinkInfo inbound{Direction::kInbound, AddressKey{stations_.size() + ends[0].station}};
    station.endpoint->connected(now_, *end.peer, port.side == 0 ? outbound : inbound);
  }

  void close(Port port) {
    auto& ends = links_[port.link].ends;
    End& end = ends[port.side];
    if (port.side == 0) --stations_[end.station].sent[ends[1].station].links;
    const PeerId peer = *std::exchange(end.peer, std::nullopt);
    stations_[end.station].ports[static_cast<std::size_t>(peer)].reset();
    stations_[end.station].endpoint->disconnected(now_, peer);
  }

  void handle(Event&& event) {
    auto& ends = links_[event.link].ends;
    if (event.kind == Event::Kind::kConnect) {
      for (const std::size_t side : {0, 1}) open({event.link, side});
      for (const End& end : ends) take_output(end.station);
      return;
    }
    End& end = ends[event.side];
    if (!end.peer) return;
    if (event.kind == Event::Kind::kHangUp) {
      close({event.link, event.side});
    } else {
      stations_[end.station].endpoint->receive(now_, *end.peer, std::move(event.message));
    }
    take_output(end.station, ends[1 - event.side].station);
  }

  // Sends an event to the far end, and returns the count of what has gone that way.
  Traffic& post(Port from, Event::Kind kind, wire::Message message = {}) {
    const Wire& link = links_[from.link];
    events_.set(now_.time + link.latency, {kind, from.link, 1 - from.side, std::move(message)});
    return traffic_from(from);
  }

  Traffic& traffic_from(Port from) {
    const Wire& link = links_[from.link];
    return stations_[link.ends[from.side].station].sent[link.ends[1 - from.side].station];
  }

  static void count_copies(Traffic& traffic, const wire::Bodies& bodies) {
    for (const RawTx& raw : bodies.transactions) {
      if (!traffic.copied || !traffic.copied->insert(raw.id()).second) continue;
      ++traffic.first_copies;
      traffic.first_copy_bytes += raw.size();
    }
  }

  void take_output(std::size_t index, std::optional<std::size_t> from = std::nullopt) {
    Station& station = stations_[index];
    while (const auto drop = station.endpoint->poll_drop()) {
      const std::optional<Port> port = station.ports[static_cast<std::size_t>(drop->peer)];
      if (!port) continue;
      Traffic& traffic = post(*port, Event::Kind::kHangUp);
      ++traffic.hang_ups;
      traffic.blamed = drop->why == Drop::Why::kMisbehaved;
      close(*port);
    }
    station.after_input(from);
    while (const auto peer = station.endpoint->poll_ready()) {
      const std::optional<Port> port = station.ports[static_cast<std::size_t>(*peer)];
      while (auto message = port ? station.endpoint->poll_transmit(now_, *peer) : std::nullopt) {
        const std::size_t size = wire::encoded_size(*message);
        require(size <= wire::kMaxMessageSize, "every message fits a frame");
        const bool stem = std::holds_alternative<wire::Stem>(*message);
        const bool question = is_question(*message);
        if (const auto* bodies = std::get_if<wire::Bodies>(&*message))
          count_copies(traffic_from(*port), *bodies);
        Traffic& traffic = post(*port, Event::Kind::kMessage, std::move(*message));
        traffic.bytes += size + wire::kFrameOverhead;
        traffic.stem_bytes += stem ? size : 0;
        traffic.question_bytes += question ? size : 0;
      }
    }
    station.deadline = station.endpoint->deadline();
  }

  Now now_;
  std::vector<Station> stations_;
  std::deque<Wire> links_;
  Timers<Event> events_;
};

}  // namespace larkspur::fuzz
