// An adversary's answer to every request for addresses: its accomplices, and as many false addresses as fit.
//
// False addresses cost it credit with the asker, and crowd out its own accomplices, so every other answer
// has none. It also uses up all the news that it may send. It stands between a `Discovery` and the links.
#pragma once

#include <functional>

#include "relay/links/links.hpp"

namespace larkspur::lab {

class Poisoner final : public Endpoint {
 public:
  using MakeFalse = std::function<NetAddress(std::uint64_t bits)>;

  // If it `insists`, each of its own requests for a link is urgent.
  Poisoner(Endpoint& inner, std::vector<NetAddress> accomplices, MakeFalse make_false, const RandomSeed& seed,
           bool insists = false)
      : inner_(inner),
        accomplices_(std::move(accomplices)),
        make_false_(std::move(make_false)),
        random_(seed),
        insists_(insists) {}

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;

  void disconnected(Now now, PeerId peer) override { inner_.disconnected(now, peer); }
  bool receive_visit(Now now, const wire::Stem& stem) override { return inner_.receive_visit(now, stem); }
  void tick(Now now) override { inner_.tick(now); }
  Time deadline() const override { return inner_.deadline(); }
  std::optional<PeerId> poll_ready() override { return inner_.poll_ready(); }
  std::optional<Drop> poll_drop() override { return inner_.poll_drop(); }

 private:
  struct Victim {
    std::size_t wanted = 0;
    bool owed_news = false;
  };
  std::vector<NetAddress> poison(std::size_t count);

  Endpoint& inner_;
  std::vector<NetAddress> accomplices_;
  MakeFalse make_false_;
  Random random_;
  bool insists_;
  PerPeer<Victim> victims_;
};

}  // namespace larkspur::lab
