#include "lab/baselines/designs.hpp"

#include <algorithm>

#include "lab/baselines/stem_design.hpp"

namespace larkspur::lab {
namespace {

using enum StemDesign::Routes;
using enum StemDesign::Ends;

// A protocol in the form that the keys change.
struct Design {
  Settings settings;
  StemDesign stem;
  bool one_offer_timer = true;
  Delay outbound_delay = settings.inbound_delay;  // without `one_offer_timer`
};

Design textbook() {
  Design design{
      .stem = {.routes = kTextbook, .ends = kDiffusers, .pinned_routes = true, .lasting_first_hop = false},
      .one_offer_timer = false,
      .outbound_delay = Delay::exponential(2s)};
  Settings& settings = design.settings;
  settings.fluff_chance = 0.2;
  settings.relay_embargo = settings.home_embargo = settings.origin_embargo = Delay::exponential(39s);
  settings.restems = 0;
  settings.variant.slices = settings.variant.short_ids = false;
  settings.inbound_delay = Delay::exponential(5s);
  settings.launch_pushes = 0;
  settings.quarantine_share = 0;
  return design;
}

Design without_stem(Design design) {
  design.stem.routes = kNone;
  return design;
}

template <typename T>
SettingReader one_of(T& field, const std::vector<std::pair<std::string, T>>& choices) {
  std::string names;
  for (const auto& choice : choices) names += (names.empty() ? "one of " : ", ") + choice.first;
  return {names, [&field, choices](std::string_view text) {
            const auto found = std::ranges::find(choices, text, &std::pair<std::string, T>::first);
            if (found != choices.end()) field = found->second;
            return found != choices.end();
          }};
}

SettingReader flag(bool& field) { return one_of<bool>(field, {{"true", true}, {"false", false}}); }

SettingReaders baseline_readers(Design& design) {
  StemDesign& stem = design.stem;
  Variant& variant = design.settings.variant;
  return {{"routes", one_of(stem.routes, {{"none", kNone}, {"textbook", kTextbook}, {"woven", kWoven}})},
          {"ends", one_of(stem.ends, {{"diffusers", kDiffusers}, {"turns", kTurns}})},
          {"pinned_routes", flag(stem.pinned_routes)},
          {"lasting_first_hop", flag(stem.lasting_first_hop)},
          {"fluff", one_of(variant.slices, {{"offers", false}, {"slices", true}})},
          {"short_ids", flag(variant.short_ids)},
          {"one_offer_timer", flag(design.one_offer_timer)},
          {"outbound_delay", reader_of(design.outbound_delay)}};
}

}  // namespace

tl::expected<Settings, BadSetting> make_lab_settings(const ProtocolKeys& keys) {
  Design design;
  const SettingReader named = one_of(design, {{"default", {}},
                                              {"textbook", textbook()},
                                              {"diffusion", without_stem(textbook())},
                                              {"no-stem", without_stem({})}});
  ProtocolKeys others = keys;
  if (const auto name = others.extract("design"); name && !named.store(name.mapped()))
    return tl::unexpected(BadSetting{"design", "must be " + named.expects + ", not " + name.mapped()});
  return apply_keys(design.settings, others, baseline_readers(design)).map([&] {
    plug_in(design.settings, design.stem);
    if (!design.one_offer_timer) design.settings.variant.outbound_delay = design.outbound_delay;
    return design.settings;
  });
}

}  // namespace larkspur::lab
