// A program that the lab started, and that can't outlive it.
//
// The kernel kills it, even while it is stopped, when the thread that started it ends for any reason. It has
// a group of its own, so a Ctrl-C reaches only the lab, which can then read the pools before it stops them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// Lowers the calling thread's priority, as every child's is. Hundreds of nodes wake in bursts, and the few
// threads that carry all their links must not queue behind them. A public node gives way less,
// in proportion to its work: with equal shares of a full machine, it alone can't keep up.
void give_way_to_the_lab(NodeKind kind);

class ChildProcess {
 public:
  struct Command {
    std::vector<std::string> arguments;    // the first is the program's path
    std::vector<std::string> environment;  // NAME=VALUE, before the lab's own
    std::filesystem::path log;             // its output is appended here
    NodeKind kind = NodeKind::kHome;       // for its priority
  };
  struct Usage {
    double cpu_seconds = 0;
    double main_thread_seconds = 0;
    double waited_seconds = 0;  // by its main thread, for a core
    double private_mib = 0;     // resident memory that no file backs
    double written_bytes = 0;   // to a disk, in whole pages; none to a folder in memory
  };

  explicit ChildProcess(const Command& command);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  void signal(int number) const;
  // How it ended, in words, once it has.
  std::optional<std::string> ending();
  Usage usage() const;

 private:
  pid_t id_ = 0;
  std::optional<std::string> ending_;
};

// As far as it may go. Returns the new limit.
std::size_t raise_open_files_limit();

// A temporary folder that goes when the lab does, even by SIGKILL: a small shell waits for that and removes
// it.
class ScratchFolder {
 public:
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  pid_t sweeper_ = 0;
  int lifeline_ = -1;  // the sweeper acts when this pipe closes
};

}  // namespace larkspur::lab
