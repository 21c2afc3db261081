#include "node/api/chain_intake.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "node/service/logging.hpp"
#include "program/spare_text.hpp"

namespace larkspur {
namespace {

HttpResponse send_again(std::string_view why) {
  return HttpResponse::problem(503, "queue-full", fmt::format("{} Send it again.", why));
}

// A `std::function` must be copyable, and a response is not.
template <typename T>
std::shared_ptr<T> boxed(T value) {
  return std::make_shared<T>(std::move(value));
}

}  // namespace

ChainIntake::ChainIntake(boost::asio::io_context& io, StepJson json, Store& store, Watch& watch,
                         HearTime hear_time)
    : io_(io),
      json_(std::move(json)),
      store_(store),
      watch_(watch),
      hear_time_(std::move(hear_time)),
      alarm_(io, [&store] { store.wake(); }) {}

ChainIntake::~ChainIntake() {
  for (const Request& request : requests_) {
    if (request.stream) request.stream->break_off();
  }
}

PreparedRequest ChainIntake::prepare_step(const HttpRequest& request) {
  return [this, body = request.take_body()](const HttpRequest&, HttpReply reply) mutable {
    admit({Request::Kind::kStep, std::move(reply), std::move(body)});
  };
}

PreparedRequest ChainIntake::prepare_snapshot(const HttpRequest& request) {
  return [this, stream = request.stream ? request.stream : std::make_shared<BodyStream>(request.take_body())](
             const HttpRequest&, HttpReply reply) {
    admit({.kind = Request::Kind::kSnapshot, .reply = std::move(reply), .stream = stream});
  };
}

void ChainIntake::step_missed() {
  watch_.ledger_behind();
  for (Request& earlier : requests_) earlier.is_outdated = true;
}

void ChainIntake::admit(Request request) {
  if (closed_) return request.reply(closed_());
  if (requests_.size() == kMostWaiting || waiting_bytes_ + request.body.size() > kMostWaitingBytes) {
    if (request.kind != Request::Kind::kRead) step_missed();
    return request.reply(send_again("Too many of the chain's requests are waiting for the disk."));
  }
  request.came_at = monotonic_time();
  waiting_bytes_ += request.body.size();
  const auto place = requests_.insert(requests_.end(), std::move(request));
  if (place->kind != Request::Kind::kSnapshot) return await_turn(place);
  place->reader.emplace(json_, *place->stream);
  off_the_loop(place, [this, place] {
    return [this, place, head = boxed(place->reader->read_head())] {
      if (!*head) return finish(place, std::move(head->error()));
      place->head = std::move(**head);
      await_turn(place);
    };
  });
}

void ChainIntake::off_the_loop(Place request, std::function<std::function<void()>()> work) {
  const auto failed = [this, request](const std::exception& error) -> std::function<void()> {
    return [this, request, copy = std::runtime_error(error.what())] {
      log_exception("a step of the chain", copy);
      finish(request, send_again("The node failed to read this."));
    };
  };
  const auto go_on = [this, request](std::function<void()> next) {
    boost::asio::post(
        io_, [this, request, next = std::move(next)] { request->reply ? next() : finish(request, {}); });
  };
  const auto run = [failed, go_on, work = std::move(work)] {
    try {
      go_on(work());
    } catch (const std::exception& error) {
      go_on(failed(error));
    }
  };
  try {
    request->worker = std::jthread(run);
  } catch (const std::system_error& error) {
    // The system allows no more threads. Only a stream would keep the event loop waiting.
    request->stream ? go_on(failed(error)) : run();
  }
}

void ChainIntake::await_turn(Place request) {
  turns_.push_back(request);
  if (turns_.size() == 1) begin_turn();
}

void ChainIntake::begin_turn() {
  const Place request = turns_.front();
  waiting_bytes_ -= request->body.size();
  if (!request->reply) return finish(request, {});
  if (request->kind == Request::Kind::kRead)
    return finish(request, chain_answer(store_.steps().chain_state()));
  if (request->head) return begin_snapshot(request);
  watch_.block_waiting_since(request->came_at);
  if (request->sink) {
    request->is_at_store = true;
    return store_.steps().take(std::move(request->sink), std::bind_front(&ChainIntake::taken, this));
  }
  off_the_loop(request, [this, request] {
    const auto posted = boxed(json_.step(request->body));
    SpareText::give(std::move(request->body));
    return [this, request, posted] { take_step(request, std::move(*posted)); };
  });
}

void ChainIntake::end_turn() {
  watch_.block_waiting_since(kNever);
  turns_.pop_front();
  if (!turns_.empty()) begin_turn();
}

void ChainIntake::take_step(Place request, StepJson::Read<StepJson::Posted> posted) {
  if (!posted) return finish(request, posted.error().response());
  request->newest = posted->step.newest;
  request->has_blocks = !posted->step.blocks.empty();
  request->unlisted_sender = std::move(posted->unlisted_sender);
  request->drops = {posted->step.keep.height, store_.ledger().height()};
  if (!request->newest) watch_.ledger_behind();
  request->is_at_store = true;
  store_.steps().take(std::move(posted->step), std::bind_front(&ChainIntake::taken, this));
}

void ChainIntake::begin_snapshot(Place request) {
  Step head = *std::exchange(request->head, std::nullopt);
  if (head.version != store_.steps().chain_state().version)
    return finish(request, refusal_answer({StepRefusal::Kind::kStaleVersion}));
  for (Request& other : requests_) {
    if (!other.sink) continue;
    answer(other, send_again("A later snapshot has taken the place of this one."));
    other.worker = {};
    other.sink.reset();
  }
  request->newest = head.newest;
  request->drops = {head.keep.height, store_.ledger().height()};
  auto sink = store_.steps().begin_snapshot(std::move(head));
  if (!sink) return finish(request, refusal_answer(sink.error()));
  request->sink = std::move(*sink);
  watch_.ledger_behind();
  off_the_loop(request, [this, request, &filled = *request->sink] {
    return [this, request, rest = boxed(request->reader->read_rest(filled))] {
      if (!*rest) return finish(request, std::move(rest->error()));
      request->has_blocks = **rest;
      await_turn(request);
    };
  });
  end_turn();
}

void ChainIntake::taken(const StepOutcome& outcome) {
  const Place request = turns_.front();
  if (!outcome) {
    const bool is_unlisted = outcome.error().kind == StepRefusal::Kind::kUnlistedSender;
    return finish(request, is_unlisted && request->unlisted_sender ? request->unlisted_sender->response()
                                                                   : refusal_answer(outcome.error()));
  }
  if (const auto [kept, had] = request->drops; kept < had) {
    log_event(spdlog::level::info, "reorganisation", {{"from", had}, {"to", kept}},
              fmt::format("the chain has dropped blocks {} to {}", kept + 1, had));
  }
  is_taken_ = true;
  shows_by_.reset();
  events_end_.reset();
  store_.wake();
}

void ChainIntake::store_changed() {
  if (!is_taken_) return;
  const Place request = turns_.front();
  watch_.block_ended();
  if (!shows_by_) {
    shows_by_ = monotonic_time() + kLongestWaitForEvents;
    hear_time_(request->newest, request->has_blocks, monotonic_time() - request->came_at);
    if (request->newest && !request->is_outdated) watch_.block_taken(read_clocks(), request->came_at);
  }
  release_readers();
  if (store_.is_saving_clock()) return;
  if (request->newest && !events_show() && monotonic_time() < *shows_by_) return alarm_.ring_by(*shows_by_);
  is_taken_ = false;
  finish(request, chain_answer(store_.steps().chain_state()));
}

bool ChainIntake::events_show() {
  store::ShopEvents& events = store_.events();
  if (!events.follows_any()) return true;
  if (!events_end_ && events.has_followed_ledger()) events_end_ = events.queued();
  return events_end_ && events.has_done(*events_end_);
}

void ChainIntake::between_steps(std::function<void()> read) {
  watch_.half_applied() && !has_failed_ ? readers_.push_back(std::move(read)) : read();
}

void ChainIntake::release_readers() {
  for (const auto& read : std::exchange(readers_, {})) read();
}

void ChainIntake::answer(Request& request, HttpResponse response) {
  if (request.stream) request.stream->break_off();
  if (!request.reply) return;
  if (response.status != 200) watch_.ledger_behind();
  std::exchange(request.reply, nullptr)(std::move(response));
}

void ChainIntake::finish(Place request, HttpResponse response) {
  const bool has_turn = !turns_.empty() && turns_.front() == request;
  answer(*request, std::move(response));
  requests_.erase(request);
  if (has_turn) end_turn();
}

void ChainIntake::stop() {
  if (closed_) return;
  closed_ = [] { return send_again("The node is stopping."); };
  for (Request& request : requests_) {
    if (!request.is_at_store) answer(request, closed_());
  }
}

void ChainIntake::disk_failed() {
  has_failed_ = true;
  watch_.ledger_behind();
  closed_ = [] { return refusal_answer({StepRefusal::Kind::kDiskFailed}); };
  for (Request& request : requests_) answer(request, closed_());
  release_readers();
}

}  // namespace larkspur
