// The demo in a terminal: how to join in, and then a line for each thing that happens. It only ever appends
// plain lines, so it reads as well from a pipe or a file.
#pragma once

#include <iosfwd>
#include <set>

#include "lab/demo/live_network.hpp"

namespace larkspur::lab {

class Commentary {
 public:
  Commentary(const LiveNetwork& network, std::string page, std::ostream& out);

  void welcome();
  // Tells what has changed since the last call.
  void step();
  std::string spies_score() const;

 private:
  struct Told {
    Condition condition = Condition::kRunning;
    bool behind = false;
  };
  void tell_nodes();
  void tell_payments();
  std::string fate(const Trace& trace) const;
  std::string standing() const;
  void line(std::string_view text);

  const LiveNetwork& network_;
  std::string page_;
  std::ostream& out_;
  std::vector<Told> nodes_;
  std::set<TxId> payments_;  // told, and still featured in the logbook
  bool split_ = false;
  std::size_t violations_ = 0;
  std::string pay_command_;
  std::size_t lines_ = 0;  // since the last reminder
};

}  // namespace larkspur::lab
