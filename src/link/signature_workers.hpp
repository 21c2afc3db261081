// Checks signatures on several cores, before the relay is given the transactions.
//
// A check leaves its verdict in the `RawTx`, where the relay finds it. The relay itself checks whatever has
// no verdict. So nothing here can change what the relay decides, only how soon.
//
// Work comes in *jobs* of a few transactions, from *clients* such as a link. Wallets, outbound links and
// inbound links are three *parties*, which get equal time from the workers while all have work. So do the
// clients of one party. However many strangers there are, together they get no more than the outbound links.
//
// Handing a job to a thread costs two context switches. So under a light load the event loop does each job
// at once. Under a heavy one it does none. Threads start when they are first needed.
//
// Everything here is called from the event loop's thread, and so are the callbacks.
#pragma once

#include <condition_variable>
#include <thread>

#include "larkspur/chain.hpp"
#include "link/clock.hpp"
#include "link/fair_queue.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class SignatureWorkers {
 public:
  // The most transactions that a job should have. Their checks take 2 ms.
  static constexpr std::size_t kJobSize = 32;
  // The event loop can't keep more threads than this busy.
  static constexpr std::size_t kMostUsefulThreads = 8;

  enum class Party : std::uint8_t { kWallets, kOutbound, kInbound };
  struct Job {
    std::vector<RawTx> transactions;
    bool done = false;
  };
  struct Client {
    Party party;
    std::function<void()> job_done;  // jobs may finish in any order
    Fifo<std::shared_ptr<Job>> waiting;
  };

  // One for each core that the process may use, within reason. None if there is only one core.
  static std::size_t usual_threads();

  // With no threads, every job is done at once. `chain` must outlive this, and so must `io`.
  SignatureWorkers(boost::asio::io_context& io, const Chain& chain, std::size_t most_threads);
  ~SignatureWorkers();

  // Returns nothing if the job is done already. A link's job ends at its first forgery, since the link will.
  std::shared_ptr<const Job> start(const std::shared_ptr<Client>& client, std::vector<RawTx> transactions);
  // Forgets the client's jobs. It is not called again.
  void dismiss(const std::shared_ptr<Client>& client);
  bool idle() const { return unfinished_ == 0; }

 private:
  using ClientPtr = std::shared_ptr<Client>;
  struct Taken {
    ClientPtr client;
    std::shared_ptr<Job> job;
    Duration cost{};
  };

  // Returns the CPU time that it took.
  Duration check(Party party, const std::vector<RawTx>& transactions) const;
  bool loop_has_time(Time now, std::size_t transactions) const;
  void add_load(Time now, Duration cost);
  void add_thread();
  FairQueue<ClientPtr>& clients_of(Party party) { return clients_[static_cast<std::size_t>(party)]; }
  // These three run on the workers.
  void work();
  std::optional<Taken> take();
  void finish(Taken taken);
  void report_finished();

  boost::asio::io_context& io_;
  const Chain& chain_;
  std::size_t most_threads_;
  std::size_t unfinished_ = 0;  // jobs
  TokenBucket load_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // for reports that are posted and have not run
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // guards the rest, and each client's `waiting`
  std::condition_variable has_work_;
  FairQueue<Party> parties_;
  std::array<FairQueue<ClientPtr>, 3> clients_;
  std::vector<Taken> finished_;
  bool stopping_ = false;
};

}  // namespace larkspur
