// The internet between the nodes of lib.py. Each argument is the descriptor of one machine's TUN device, and
// machine i has the address 11.i.0.1. Packets wait in the sender's upload queue, travel, and wait in the
// receiver's download queue, so the kernel's real TCP meets the caps, the delays and the cuts. Commands come
// on standard input:
//
//   line I DOWN UP DELAY QUEUE LOSS   bits a second (0: no cap), seconds one way, seconds of queue, share of
//   packets drop I J 0|1                      drop what I sends to J lag                               print
//   the longest time by which this process has been late
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <map>
#include <string>
#include <vector>

struct Line {
  double down = 0, up = 0, delay = 0.01, queue = 0.1, loss = 0, down_free = 0, up_free = 0;
};
struct Packet {
  int from, to;
  bool queued;
  std::string bytes;
};

double now() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}

// Moves `at` to when the packet has passed, or returns false if the queue is full.
bool pass(double rate, double queue, double& free, double& at, size_t size) {
  if (rate == 0) return true;
  if (free - at > std::max(queue, 6 * 12000 / rate)) return false;
  at = free = std::max(free, at) + (size + 14) * 8 / rate;
  return true;
}

int main(int argc, char** argv) {
  const int count = argc - 1;
  std::vector<pollfd> polled;
  for (int i = 1; i < argc; ++i) polled.push_back({std::atoi(argv[i]), POLLIN, 0});
  polled.push_back({0, POLLIN, 0});
  std::vector<Line> lines(count);
  std::vector<char> dropped(count * count);
  std::multimap<double, Packet> flying;
  std::string commands;
  double lag = 0;
  char buffer[65536];
  for (;;) {
    poll(polled.data(), polled.size(), flying.empty() ? 50 : 1);
    if (polled[count].revents) {
      const ssize_t size = read(0, buffer, sizeof buffer);
      if (size <= 0) return 0;
      commands.append(buffer, size);
      for (size_t end; (end = commands.find('\n')) != std::string::npos; commands.erase(0, end + 1)) {
        int i, j, on;
        Line l;
        if (std::sscanf(commands.c_str(), "line %d %lf %lf %lf %lf %lf", &i, &l.down, &l.up, &l.delay,
                        &l.queue, &l.loss) == 6)
          lines[i] = l;
        if (std::sscanf(commands.c_str(), "drop %d %d %d", &i, &j, &on) == 3) dropped[i * count + j] = on;
        if (commands.starts_with("lag")) std::printf("%f\n", lag), std::fflush(stdout);
      }
    }
    for (int from = 0; from < count; ++from) {
      if (!polled[from].revents) continue;
      for (ssize_t size; (size = read(polled[from].fd, buffer, sizeof buffer)) > 0;) {
        const int to = static_cast<unsigned char>(buffer[17]);
        if (size < 20 || (buffer[0] >> 4) != 4 || buffer[16] != 11 || to >= count) continue;
        Line& line = lines[from];
        double at = now();
        if (!pass(line.up, line.queue, line.up_free, at, size) || drand48() < line.loss + lines[to].loss)
          continue;
        flying.emplace(at + line.delay + lines[to].delay, Packet{from, to, false, std::string(buffer, size)});
      }
    }
    for (const double time = now(); !flying.empty() && flying.begin()->first <= time;) {
      auto entry = flying.extract(flying.begin());
      Packet& packet = entry.mapped();
      Line& line = lines[packet.to];
      lag = std::max(lag, time - entry.key());
      if (dropped[packet.from * count + packet.to]) continue;
      if (packet.queued || line.down == 0) {
        (void)!write(polled[packet.to].fd, packet.bytes.data(), packet.bytes.size());
      } else if (pass(line.down, line.queue, line.down_free, entry.key(), packet.bytes.size())) {
        packet.queued = true;
        flying.insert(std::move(entry));
      }
    }
  }
}
