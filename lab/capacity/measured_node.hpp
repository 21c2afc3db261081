// A real node of a capacity run, with a chain's ledger and otherwise default settings. It throws if it fails.
#pragma once

#include <sched.h>

#include <boost/json/value.hpp>

#include "lab/testnet/chain/chain_feeder.hpp"
#include "lab/testnet/machine/child_process.hpp"

namespace larkspur::lab {

class MeasuredNode {
 public:
  // Starts it. With `cores`, it runs only on those.
  MeasuredNode(const std::filesystem::path& program, std::filesystem::path folder,
               std::vector<std::string> flags, std::optional<cpu_set_t> cores);

  void kill() { process_.reset(); }
  // Kills it, starts it again, and returns once it answers.
  void restart();

  std::uint16_t api_port() const { return api_port_; }
  std::uint16_t gateway_port() const;
  std::string listen_address() const;
  ChildProcess::Usage usage() const { return process_->usage(); }
  std::uintmax_t disk_bytes() const;
  // Has the kernel forget the pages of its files. Returns how many bytes those were.
  std::uintmax_t drop_cached_files() const;

  // These wait for the answer, and any thread may call them.
  boost::json::value get(const std::string& target) const;
  // Brings it to the chain's newest block. False if the node asks to be told again later.
  bool feed(const ChainView& chain, bool newest = true, NextStep written = {}) const;

 private:
  void start();
  ApiClient::Reply ask(const std::function<void(ApiClient&, ApiClient::Handler)>& request) const;
  [[noreturn]] void fail(const std::string& what) const;

  std::filesystem::path folder_;
  ChildProcess::Command command_;
  std::optional<cpu_set_t> cores_;
  std::optional<ChildProcess> process_;
  std::uint16_t api_port_ = 0;
};

// Takes `count` cores away from the calling thread, and from the threads that it starts later.
cpu_set_t take_cores(std::size_t count);

}  // namespace larkspur::lab
