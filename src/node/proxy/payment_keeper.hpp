// Whoever keeps the node's own payments: the relay, or else `SendProxy`. With a send proxy, this is what
// keeps wallets and the outbox away from the relay. A gateway has one of its own, which only submits.
#pragma once

#include "node/proxy/send_proxy.hpp"

namespace larkspur {

class PaymentKeeper {
 public:
  // `proxy` is null if there is none. Both must outlive it.
  PaymentKeeper(Relay& relay, SendProxy* proxy) : relay_(relay), proxy_(proxy) {}
  static PaymentKeeper of_guests(Relay& relay) {
    PaymentKeeper keeper(relay, nullptr);
    keeper.serves_guests_ = true;
    return keeper;
  }

  bool serves_guests() const { return serves_guests_; }
  const SendProxy* proxy() const { return proxy_; }
  Now agreed(Now now) const { return relay_.agreed(now); }
  bool is_synced(Position position) const { return relay_.is_synced(position); }
  const Policy& policy() const { return relay_.policy(); }

  // From now on it takes no payment.
  void drain() { draining_ = true; }

  // larkspur/relay.hpp says what these mean.
  tl::expected<Accepted, Refusal> submit(Now now, RawTx raw, Intent intent = Intent::kPay) {
    if (draining_) return tl::unexpected(Busy::kDraining);
    if (serves_guests_) {
      if (const auto refusal = relay_.submit_for_guest(now, std::move(raw), intent))
        return tl::unexpected(*refusal);
      return Accepted::kAfterSync;
    }
    return proxy_ ? proxy_->payments().submit(now, std::move(raw), intent)
                  : relay_.submit(now, std::move(raw), intent);
  }
  std::optional<Time> holds(Time now, Time arrived, std::size_t ahead) const {
    return proxy_ ? std::nullopt : relay_.holds(now, arrived, ahead, serves_guests_);
  }
  bool sheds(Time now, const RawTx& raw, std::size_t ahead) {
    return proxy_ == nullptr && !draining_ && relay_.sheds(now, raw, ahead, serves_guests_);
  }
  const InFlight& in_flight(const Sender& sender) const {
    return proxy_ ? proxy_->payments().in_flight(sender) : relay_.in_flight(sender);
  }
  void outbox_synced(Now now, const TxId& id) {
    proxy_ ? proxy_->payments().outbox_synced(now, id) : relay_.outbox_synced(now, id);
  }
  void restore(Now now, const Transaction& payment) {
    proxy_ ? proxy_->payments().restore(now, payment) : relay_.restore(now, payment);
  }
  // The relay may itself have launched one that is `hosted` for a guest.
  bool witnessed(const TxId& id, bool hosted) const {
    return proxy_ && !hosted ? proxy_->payments().witnessed(id) : relay_.witnessed(id);
  }
  std::optional<OwnTrace> trace(const TxId& id) const {
    return proxy_ ? proxy_->payments().trace(id) : relay_.trace(id);
  }

  // These concern both.
  void pool_synced(Position end) {
    relay_.pool_synced(end);
    if (proxy_) proxy_->payments().pool_synced(end);
  }
  void give_up(std::span<const TxId> ids) {
    relay_.give_up(ids);
    if (proxy_) proxy_->payments().give_up(ids);
  }
  void disk_failed() {
    relay_.disk_failed();
    if (proxy_) proxy_->payments().disk_failed();
  }
  std::optional<Action> poll_action() {
    auto action = relay_.poll_action();
    return action || !proxy_ ? std::move(action) : proxy_->payments().poll_action();
  }

 private:
  Relay& relay_;
  SendProxy* proxy_;
  bool serves_guests_ = false;
  bool draining_ = false;
};

}  // namespace larkspur
