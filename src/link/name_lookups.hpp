// Looks up host names, so that a name that gets no answer holds up no other, and not the node's exit.
//
// Each name has at most one look-up under way, on a thread of its own. Names come only from the operator.
// A look-up may take longer than the dial that waits for it. So a slow answer is kept, and later dials use
// it at once, while the name is looked up again.
#pragma once

#include "link/address.hpp"
//
#include <boost/asio/any_io_executor.hpp>
#include <functional>
#include <map>
#include <mutex>

namespace larkspur {

class NameLookups final : public boost::asio::execution_context::service {
 public:
  using Endpoints = std::vector<Tcp::endpoint>;  // none if the name does not resolve
  using Handler = std::function<void(const Endpoints&)>;
  using Resolver = std::function<Endpoints(const Address&)>;

  static constexpr Duration kSlow = std::chrono::seconds(1);
  static inline boost::asio::execution_context::id id;

  // Blocks until the system's resolver answers, or in a static program link/own_resolver.hpp. Every look-up
  // is made here, and none for an onion name.
  static Endpoints ask_system(const Address& address);
  // The event loop's own. It lives as long as that loop.
  static NameLookups& of(const boost::asio::any_io_executor& loop);

  explicit NameLookups(boost::asio::execution_context& loop, Resolver resolver = ask_system)
      : service(loop), resolver_(std::move(resolver)) {}

  // Calls the handler later, on the loop.
  void look_up(const boost::asio::any_io_executor& loop, const Address& address, Handler handler);

 private:
  struct Name {
    bool under_way = false;
    Endpoints kept;
    std::vector<Handler> waiting;
  };
  // What the threads share with the loop, which may end before they do.
  struct Door {
    std::mutex mutex;
    bool open = true;
  };

  void shutdown() override;
  void start(const boost::asio::any_io_executor& loop, const Address& address);
  void finish(const Address& address, const Endpoints& found, Duration took);

  Resolver resolver_;
  std::map<std::string, Name> names_;
  std::shared_ptr<Door> door_ = std::make_shared<Door>();
};

}  // namespace larkspur
