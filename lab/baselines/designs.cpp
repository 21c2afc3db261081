#include "lab/baselines/designs.hpp"

#include <algorithm>

#include "lab/baselines/diffusion.hpp"
#include "lab/baselines/stem_design.hpp"
#include "tx/decimal.hpp"

namespace larkspur::lab {
namespace {

using enum StemDesign::Routes;

// A protocol in the form that the keys change.
struct Design {
  Settings settings;
  StemDesign stem;
  std::optional<Delay> diffusion{};
};

Design textbook() {
  Design design{.stem = {.routes = kTextbook, .fluff_chance = 0.2}};
  design.stem.embargo = Delay::exponential(39s);
  design.diffusion = Delay::exponential(2s);
  design.settings.public_delay = Delay::exponential(5s);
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

SettingReader optional_delay(std::optional<Delay>& field) {
  Delay any;
  return {reader_of(any).expects,
          [&field](std::string_view text) { return reader_of(field.emplace()).store(text); }};
}

SettingReaders baseline_readers(Design& design) {
  StemDesign& stem = design.stem;
  const auto store_chance = [&stem](std::string_view text) {
    const auto chance = parse_decimal<double>(text, 0, 1);
    stem.fluff_chance = chance.value_or(0);
    return chance.has_value();
  };
  return {{"routes", one_of(stem.routes,
                            {{"none", kNone}, {"textbook", kTextbook}, {"keyed", kKeyed}, {"walk", kWalk}})},
          {"fluff_chance", {"a chance from 0 to 1", store_chance}},
          {"epoch", reader_of(stem.epoch)},
          {"embargo", optional_delay(stem.embargo)},
          {"diffusion", optional_delay(design.diffusion)}};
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
    if (design.diffusion) plug_in_diffusion(design.settings, *design.diffusion);
    plug_in(design.settings, design.stem);
    return design.settings;
  });
}

}  // namespace larkspur::lab
