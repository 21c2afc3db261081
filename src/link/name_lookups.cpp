#include "link/name_lookups.hpp"

#include <sys/auxv.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "link/clock.hpp"
#include "link/own_resolver.hpp"

namespace larkspur {

NameLookups::Endpoints NameLookups::ask_system(const Address& address) {
  if (address.is_onion()) return {};
  if (const auto literal = address.literal()) return {*literal};
  const bool is_static = ::getauxval(AT_BASE) == 0;  // no dynamic loader has started it
  if (is_static) return resolve_without_modules(address);
  boost::system::error_code ignored;
  try {
    boost::asio::io_context unused;
    const auto results = Tcp::resolver(unused).resolve(address.host, std::to_string(address.port),
                                                       Tcp::resolver::numeric_service, ignored);
    return {results.begin(), results.end()};
  } catch (const std::exception&) {
    return {};
  }
}

NameLookups& NameLookups::of(const boost::asio::any_io_executor& loop) {
  return boost::asio::use_service<NameLookups>(boost::asio::query(loop, boost::asio::execution::context));
}

void NameLookups::look_up(const boost::asio::any_io_executor& loop, const Address& address, Handler handler) {
  Name& name = names_[address.text()];
  if (name.kept.empty()) {
    name.waiting.push_back(std::move(handler));
  } else {
    boost::asio::post(loop, std::bind_front(std::move(handler), name.kept));
  }
  if (!std::exchange(name.under_way, true)) start(loop, address);
}

void NameLookups::start(const boost::asio::any_io_executor& loop, const Address& address) {
  const auto report = [this, loop, address, door = door_](Endpoints found, Duration took) {
    const std::lock_guard lock(door->mutex);
    if (door->open)
      boost::asio::post(loop, std::bind_front(&NameLookups::finish, this, address, std::move(found), took));
  };
  try {
    std::thread([report, address, resolver = resolver_, began = monotonic_time()] {
      Endpoints found = resolver(address);
      report(std::move(found), monotonic_time() - began);
    }).detach();
  } catch (const std::system_error&) {
    report({}, {});
  }
}

void NameLookups::finish(const Address& address, const Endpoints& found, Duration took) {
  Name& name = names_.at(address.text());
  name.under_way = false;
  if (took < kSlow) name.kept.clear();
  if (took >= kSlow && !found.empty()) name.kept = found;
  for (const Handler& handler : std::exchange(name.waiting, {})) handler(found);
}

void NameLookups::shutdown() {
  {
    const std::lock_guard lock(door_->mutex);
    door_->open = false;
  }
  names_.clear();
}

}  // namespace larkspur
