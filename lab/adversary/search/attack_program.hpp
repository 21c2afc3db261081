// A small program for a hostile peer: rules of the form "when this happens, do that on those links".
//
// Every string of bytes is a program, so a fuzzer or a seed can make one. The vocabulary is the wire's own,
// and names no particular attack. Each field comes from one byte, so a small change to the bytes is a small
// change to the program.
//
// The peer has one of two seats. As a stranger it dials its victims, and does nothing but what the rules say.
// As a traitor it is dialled, and an honest relay serves the victims as far as the program's sabotage allows.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <string>

#include "lab/adversary/search/sabotage.hpp"
#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur::lab {

// A place in `wire::Message`. A message that is added there joins the vocabulary by itself.
using MessageType = std::size_t;
template <typename M>
inline constexpr MessageType kTypeOf = boost::mp11::mp_find<wire::Message, M>::value;

// What goes into one message.
struct AttackContents {
  enum class Source : std::uint8_t {
    kNamed,  // in the message that fired the rule
    kNewestHeard,
    kOldestHeard,
    kRandomHeard,
    kInvented,      // new ones each time
    kSameInvented,  // the same ones each time, and on every link
    kNewOwn,        // transactions that the peer signs now
    kEarlierOwn,
  };

  Source source = Source::kNamed;
  std::size_t count = 1;
  bool repeated = false;     // the first id, `count` times over
  bool colliding = false;    // long ids and tallies are made under a wrong salt
  std::uint8_t variant = 0;  // sets the other fields, such as a stem's hops
};

struct AttackStep {
  enum class Action : std::uint8_t {
    kSend,
    kReply,  // send the type that answers the message that fired the rule, if any does
    kReconnect,
  };
  enum class Links : std::uint8_t {
    kSame,        // the link that fired the rule; on a timer, the first link to each node
    kNextToSame,  // the next link in turn to that node; on a timer, to each node
    kNextToEach,
    kAllToSame,  // on a timer, to the first node
    kAll,
  };

  Action action = Action::kSend;
  Links links = Links::kSame;
  MessageType type = 0;
  AttackContents contents;
  std::size_t times = 1;
};

struct AttackRule {
  enum class Trigger : std::uint8_t {
    kOnce,
    kPeriod,
    kConnected,
    kNewId,  // a message names a transaction that the peer had not heard of
    kMessage,
    kAnyMessage,
  };

  Trigger trigger = Trigger::kOnce;
  MessageType type = 0;  // for kMessage
  Duration wait{};       // the period, or the delay after the trigger
  std::vector<AttackStep> steps;
};

struct AttackProgram {
  static constexpr std::size_t kHeaderBytes = 16, kStepBytes = 12, kMostSteps = 10;
  static constexpr std::size_t kMostBytes = kHeaderBytes + kMostSteps * kStepBytes;

  // Missing bytes of the header count as zeros. An incomplete step is ignored.
  static AttackProgram decode(ByteView bytes);
  // A line for each rule, for whoever must understand a finding.
  std::string describe() const;

  bool traitor = false;
  Sabotage sabotage;
  bool discreet = false;  // it never hangs up, and leaves out whatever would prove it false

  // These four are a stranger's.
  std::size_t links_to_first = 1;  // the first node is the main victim
  std::size_t links_to_others = 0;
  bool claims_to_listen = false;
  std::optional<wire::Subscribe> subscription;  // sent on each new link

  std::size_t bytes_per_second = 0;  // for each rule
  std::uint8_t seed = 0;
  std::vector<AttackRule> rules;
  std::array<std::uint8_t, 2> network{};  // a fuzz target chooses its honest network by these
};

}  // namespace larkspur::lab
