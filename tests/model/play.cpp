#include "tests/model/play.hpp"

#include "tests/model/stage.hpp"

namespace larkspur::model {
namespace {

class Player {
 public:
  Player(const Script& script, Transcript& transcript)
      : transcript_(transcript), stage_(transcript, script, disk_), left_(script.steps) {}

  void play() {
    while (true) {
      std::optional<Stop> stop;
      const auto refusal = TestedNode::run(disk_, stage_.network(), stage_.next_start(),
                                           [&](TestedNode& node) { stop = live(node); });
      if (refusal && !disk_.dead())
        return transcript_.wrong("node: it does not start, or its store fails", *refusal);
      if (!stop && !disk_.dead()) return;
      if (!stop) stop = {choice(3) == 0 ? Stop::How::kKilled : Stop::How::kPowerCut};
      if (disk_.dead() && stop->how == Stop::How::kOrderly) stop->how = Stop::How::kKilled;
      stage_.stopped(*stop);
      // A step that stops the node has its death during the next start.
      if (const std::size_t operations = std::exchange(dies_at_start_, 0)) disk_.die_after(operations);
    }
  }

 private:
  // Nothing if the node dies, or the script ends.
  std::optional<Stop> live(TestedNode& node) {
    try {
      stage_.started(node);
      while (true) {
        if (check_is_due_) stage_.check(node);
        check_is_due_ = false;
        disk_.spare();
        if (left_.empty()) return std::nullopt;
        if (auto stop = perform(node, left_.front())) return stop;
      }
    } catch (const Died&) {
      return std::nullopt;
    } catch (const std::exception& error) {
      transcript_.wrong("node: an exception", error.what());
    } catch (const Diverged&) {
      transcript_.note("the run ends early");
    }
    left_ = {};
    check_is_due_ = false;
    return std::nullopt;
  }

  std::optional<Stop> perform(TestedNode& node, const Step& step) {
    left_ = left_.subspan(1);
    seed_machine(step.dice);
    check_is_due_ = step.checked;
    if (step.dies_after != 0) disk_.die_after(step.dies_after);
    const auto stop = stage_.perform(node, step);
    if (!stop) return stop;
    disk_.spare();
    dies_at_start_ = 2 * step.dies_after;
    if (stop->how != Stop::How::kOrderly) disk_.die_after(0);
    return stop;
  }

  Transcript& transcript_;
  Disk disk_;
  Stage stage_;
  std::span<const Step> left_;
  bool check_is_due_ = false;
  std::size_t dies_at_start_ = 0;
};

}  // namespace

Transcript play(const Script& script, bool printed) {
  start_time(kFirstDate);
  seed_machine(0);
  Transcript transcript(printed);
  transcript.note("a new node starts");
  Player(script, transcript).play();
  return transcript;
}

}  // namespace larkspur::model
