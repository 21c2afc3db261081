// The wallets that have no node. They act between windows, as docs/scenario-format.md describes.
//
// Their gateways are the real relays of the run. One that swallows stems swallows these payments too, and
// acknowledges them. A hostile one that is asked whether a payment is out says no, so that it is sent again.
#pragma once

#include <bitset>

#include "lab/scenario/plan/dice.hpp"
#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class LightWallets {
 public:
  LightWallets(Stage& stage, std::span<const std::unique_ptr<Host>> hosts);

  void advance(Duration now, Mailbag& mailbag);

 private:
  struct Errand {
    // A gateway lists what its pool held a while ago, so that is looked at first.
    enum class Step : std::uint8_t { kPost, kLook };
    TxIndex tx = 0;
    Duration first_check{};
    Step step = Step::kPost;
    std::size_t checks = 0;
    std::size_t posts = 0;
    std::bitset<16> listed_by{};  // those that it may yet be posted to, at the last look
  };

  void post(Duration now, Errand errand, Mailbag& mailbag);
  void plan_check(Errand errand);
  void look(Errand errand);
  NodeIndex checker(const Errand& errand) const;
  unsigned prefix_bits(Duration at) const;
  bool reaches(NodeIndex wallet, NodeIndex gateway, Duration at) const;

  Stage& stage_;
  std::span<const std::unique_ptr<Host>> hosts_;
  Dice dice_;
  Timers<Errand> errands_;
  std::uint32_t sequence_ = 0;
};

}  // namespace larkspur::lab
