#include "lab/testnet/machine/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

namespace larkspur::lab {
namespace {

[[noreturn]] void fail(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings, char** more) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  for (; more != nullptr && *more != nullptr; ++more) {
    const std::string_view name(*more, std::strcspn(*more, "=") + 1);
    if (std::ranges::none_of(strings, [&](const std::string& text) { return text.starts_with(name); })) {
      pointers.push_back(*more);
    }
  }
  pointers.push_back(nullptr);
  return pointers;
}

// posix_spawn can't ask for a parent-death signal, and fork would stall the emulator's threads while it
// copies their page tables. So: vfork, and nothing but system calls before the exec.
[[gnu::noinline]] pid_t spawn(char* const* arguments, char* const* environment, int input, const char* log,
                              bool dies_with_parent, NodeKind kind = NodeKind::kHome) {
  const pid_t parent = ::getpid();
  const pid_t child = ::vfork();  // NOLINT(*vfork,*unsafe-functions)
  if (child != 0) return child;
  // NOLINTBEGIN(*Vfork)
  if (dies_with_parent) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(1);
  ::setpgid(0, 0);
  give_way_to_the_lab(kind);
  ::dup2(input >= 0 ? input : ::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(::open(log, O_WRONLY | O_CREAT | O_APPEND, 0644), STDOUT_FILENO);
  ::dup2(STDOUT_FILENO, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  ::execve(arguments[0], arguments, environment);
  ::_exit(127);
  // NOLINTEND(*Vfork)
}

void reap(pid_t child) {
  while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace

void give_way_to_the_lab(NodeKind kind) {
  const int nicer_by = kind == NodeKind::kHome ? 6 : 2;  // four levels are a factor of 2.4
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + nicer_by);
}

ChildProcess::ChildProcess(const Command& command)
    : id_(spawn(pointers_to(command.arguments, nullptr).data(),
                pointers_to(command.environment, environ).data(), -1, command.log.c_str(), true,
                command.kind)) {
  if (id_ < 0) fail("can't start " + command.arguments.front());
}

ChildProcess::~ChildProcess() {
  if (ending_) return;
  signal(SIGKILL);
  reap(id_);
}

void ChildProcess::signal(int number) const {
  if (!ending_) ::kill(id_, number);
}

std::optional<std::string> ChildProcess::ending() {
  int status = 0;
  if (!ending_ && ::waitpid(id_, &status, WNOHANG) == id_) {
    ending_ = WIFSIGNALED(status) ? fmt::format("died of SIG{}", ::sigabbrev_np(WTERMSIG(status)))
                                  : fmt::format("exited with status {}", WEXITSTATUS(status));
  }
  return ending_;
}

ChildProcess::Usage ChildProcess::usage() const {
  Usage usage;
  clockid_t clock{};
  timespec used{};
  if (!ending_ && ::clock_getcpuclockid(id_, &clock) == 0 && ::clock_gettime(clock, &used) == 0) {
    usage.cpu_seconds = static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }
  std::ifstream scheduler(fmt::format("/proc/{}/schedstat", id_));
  if (double ran = 0, waited = 0; !ending_ && scheduler >> ran >> waited) {
    usage.main_thread_seconds = ran / 1e9;
    usage.waited_seconds = waited / 1e9;
  }
  std::ifstream status(fmt::format("/proc/{}/status", id_));
  for (std::string word; !ending_ && status >> word;) {
    if (word == "RssAnon:" && status >> usage.private_mib) usage.private_mib /= 1024;
  }
  std::ifstream io(fmt::format("/proc/{}/io", id_));
  for (std::string word; !ending_ && io >> word;) {
    if (word == "write_bytes:") io >> usage.written_bytes;
  }
  return usage;
}

std::size_t raise_open_files_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

ScratchFolder::ScratchFolder() {
  std::string name = std::filesystem::temp_directory_path() / "larkspur-testnet-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) fail("can't make " + name);
  path_ = name;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) fail("can't make a pipe");
  // A node that is still dying may add a file under the first attempt.
  const std::vector<std::string> sweep = {"/bin/sh", "-c",
                                          R"(read _; rm -rf "$0" || { sleep 1; rm -rf "$0"; })", name};
  sweeper_ = spawn(pointers_to(sweep, nullptr).data(), environ, ends[0], "/dev/null", false);
  ::close(ends[0]);
  lifeline_ = ends[1];
  if (sweeper_ < 0) fail("can't start /bin/sh");
}

ScratchFolder::~ScratchFolder() {
  ::close(lifeline_);
  reap(sweeper_);
}

}  // namespace larkspur::lab
