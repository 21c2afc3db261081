// Makes the parts of the fluff that the lab may replace, by overriding this and their virtual methods. See
// `Variant`.
#pragma once

#include "relay/fluff/exchange/subscriptions.hpp"
#include "relay/fluff/tallies/tally_checker.hpp"

namespace larkspur {

struct FluffMaker {
  static const FluffMaker& of(const Settings& settings) {
    static const FluffMaker kOurs;
    return settings.variant.fluff ? *settings.variant.fluff : kOurs;
  }
  virtual ~FluffMaker() = default;

  virtual std::unique_ptr<Feed> feed(Context context) const { return std::make_unique<Feed>(context); }
  virtual std::unique_ptr<Subscriptions> subscriptions(Context context, const Fetcher& fetcher) const {
    return std::make_unique<Subscriptions>(context, fetcher);
  }
  virtual std::unique_ptr<TallyChecker> checker(Context context, const Admission& admission, Fetcher& fetcher,
                                                Feed& feed) const {
    return std::make_unique<TallyChecker>(context, admission, fetcher, feed);
  }
};

}  // namespace larkspur
