// The node's two outbound peers, and the network behind them.
//
// Their tallies are empty, so the node gets a payment only when the script has it pushed, or by asking for
// it. That way the model knows all that the node has been given.
#pragma once

#include <deque>

#include "tests/model/machine/tested_node.hpp"
#include "tests/model/world/payment.hpp"

namespace larkspur::model {

class Peers final : public Network {
 public:
  static constexpr std::size_t kCount = 2;
  enum class Mode : std::uint8_t {
    kHonest,      // a stem comes back as fluff
    kSwallowing,  // it does not
    kAway,
  };

  explicit Peers(const Payments& payments) : payments_(payments) {}

  Mode mode() const { return mode_; }
  void set_mode(Mode mode) { mode_ = mode; }
  // The node has slept, so its links are dead; or it has stopped, and has none.
  void break_links(bool node_stopped);
  // The network gets it, and keeps it until it expires.
  void publish(const Payment& payment) { held.set(payment.number); }
  // Each peer pushes or offers it, as soon as the node has subscribed to that.
  void announce(const Payment& payment);
  void request(const SignedPayment& payment);

  bool exchange(Endpoint& relay, Now now) override;
  Time next_message_at() const override;

  PaymentSet held;
  PaymentSet given;  // to the node, ever
  PaymentSet shown;  // given or offered
  PaymentSet heard;  // from the node, since the script last cleared this

 private:
  struct Sending {
    Time arrives_at;
    PeerId from;
    wire::Message message;
  };

  struct Link {
    wire::Subscribe subscription;
    PaymentSet to_announce;
  };

  void send_announcements(PeerId peer);
  void say(PeerId peer, wire::Message message);
  void hear(PeerId peer, const wire::Message& message);
  void answer(PeerId peer, const wire::Request& request);
  const SignedPayment& payment_of(const RawTx& raw) const;

  const Payments& payments_;
  Mode mode_ = Mode::kHonest;
  std::array<Link, kCount> links_;
  bool linked_ = false;
  bool links_are_dead_ = false;
  Time keep_alive_at_{};
  std::deque<Sending> on_the_way_;
};

}  // namespace larkspur::model
