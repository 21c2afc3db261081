#include "relay/boundary/settings.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

Settings textbook() {
  Settings settings;
  settings.routes = Settings::Routes::kTextbook;
  settings.pinned_routes = true;
  settings.ends = Settings::Ends::kDiffusers;
  settings.fluff_chance = 0.2;
  settings.lasting_first_hop = false;
  settings.relay_embargo = settings.home_embargo = settings.origin_embargo = Delay::exponential(39s);
  settings.restems = 0;
  settings.fluff = Settings::Fluff::kOffers;
  settings.short_ids = false;
  settings.outbound_delay = Delay::exponential(2s);
  settings.inbound_delay = Delay::exponential(5s);
  settings.one_offer_timer = false;
  settings.launch_pushes = 0;
  settings.wary_share = 0;
  return settings;
}

Settings diffusion() {
  Settings settings = textbook();
  settings.routes = Settings::Routes::kNone;
  return settings;
}

std::optional<Duration> seconds(std::string_view text, double least = 0) {
  const auto value = parse_decimal<double>(text, least, 1e8);
  return value ? std::optional(Duration(std::llround(*value * 1e6))) : std::nullopt;
}

std::optional<Delay> delay(std::string_view text) {
  std::optional<Duration> most = Duration::max();
  if (const auto dots = text.find(".."); dots != std::string_view::npos) {
    most = seconds(text.substr(dots + 2));
    text = text.substr(0, dots);
  }
  std::optional<Duration> mean = Duration{};
  if (const auto word = text.find("exp("); word != std::string_view::npos && text.ends_with(')')) {
    if (word > 0 && text[word - 1] != '+') return std::nullopt;
    mean = seconds(text.substr(word + 4, text.size() - word - 5), 0.001);
    text = word == 0 ? "0" : text.substr(0, word - 1);
  }
  const auto least = seconds(text);
  if (!least || !mean || !most || *most < *least) return std::nullopt;
  if (*mean == Duration{} && *most != Duration::max()) return Delay::between(*least, *most);
  return Delay{*least, {}, *mean, *most};
}

// How one key is read: what it expects, and a function that stores the value or returns false.
struct Key {
  std::string expects;
  std::function<bool(std::string_view)> store;
};

template <typename T, typename Parse>
Key parsed(T& field, std::string expects, const Parse& parse) {
  return {std::move(expects), [&field, parse](std::string_view text) {
            const auto value = parse(text);
            if (value) field = static_cast<T>(*value);
            return value.has_value();
          }};
}

template <typename T>
Key one_of(T& field, const std::vector<std::pair<std::string, T>>& choices) {
  std::string names;
  for (const auto& choice : choices) names += (names.empty() ? "one of " : ", ") + choice.first;
  return parsed(field, names, [choices](std::string_view text) {
    const auto found = std::ranges::find(choices, text, &std::pair<std::string, T>::first);
    return found == choices.end() ? std::nullopt : std::optional<T>(found->second);
  });
}

Key key(bool& field) { return one_of<bool>(field, {{"true", true}, {"false", false}}); }
Key key(Delay& field) { return parsed(field, R"(a delay such as 4, "0.3..1" or "2+exp(3)..7")", delay); }
Key key(Duration& field) {
  return parsed(field, "seconds, 0.01 or more", [](std::string_view text) { return seconds(text, 0.01); });
}
Key key(double& field) {
  return parsed(field, "a chance from 0 to 1",
                [](std::string_view text) { return parse_decimal<double>(text, 0, 1); });
}
Key key(unsigned& field) {
  return parsed(field, "a whole number from 0 to 16", [](std::string_view text) {
    const auto value = parse_decimal<double>(text, 0, 16);
    return value && *value == std::floor(*value) ? value : std::nullopt;
  });
}

std::map<std::string, Key> keys_of(Settings& settings) {
  using enum Settings::Routes;
  using enum Settings::Ends;
  using enum Settings::Fluff;
  return {
      {"routes", one_of(settings.routes, {{"none", kNone}, {"textbook", kTextbook}, {"woven", kWoven}})},
      {"ends", one_of(settings.ends, {{"diffusers", kDiffusers}, {"turns", kTurns}})},
      {"pinned_routes", key(settings.pinned_routes)},
      {"epoch", key(settings.epoch)},
      {"fluff_chance", key(settings.fluff_chance)},
      {"home_stem_interval", key(settings.home_stem_interval)},
      {"lasting_first_hop", key(settings.lasting_first_hop)},
      {"relay_embargo", key(settings.relay_embargo)},
      {"home_embargo", key(settings.home_embargo)},
      {"origin_embargo", key(settings.origin_embargo)},
      {"restems", key(settings.restems)},
      {"fluff", one_of(settings.fluff, {{"offers", kOffers}, {"slices", kSlices}})},
      {"short_ids", key(settings.short_ids)},
      {"outbound_delay", key(settings.outbound_delay)},
      {"inbound_delay", key(settings.inbound_delay)},
      {"one_offer_timer", key(settings.one_offer_timer)},
      {"push_delay", key(settings.push_delay)},
      {"remote_margin", key(settings.remote_margin)},
      {"launch_pushes", key(settings.launch_pushes)},
      {"wary_share", key(settings.wary_share)},
      {"hearsay_wait", key(settings.hearsay_wait)},
      {"tally_period", key(settings.tally_period)},
      {"grace", key(settings.grace)},
      {"request_timeout", key(settings.request_timeout)},
      {"inbound_head_start", key(settings.inbound_head_start)},
      {"overload_per_second",
       parsed(settings.overload_per_second, "payments a second, 5,700 or more",
              [](std::string_view text) { return parse_decimal<double>(text, 5700, 1e9); })},
      {"payer_cap", parsed(settings.payer_cap, "bytes, 1,024 or more",
                           [](std::string_view text) { return parse_decimal<double>(text, 1024, 1e9); })},
      {"clock_probation", key(settings.clock_probation)},
      {"keep_alive", key(settings.keep_alive)},
      {"dead_after", key(settings.dead_after)},
  };
}

}  // namespace

std::vector<std::string> protocol_key_names() {
  Settings any;
  std::vector<std::string> names{"design"};
  for (const auto& key : keys_of(any)) names.push_back(key.first);
  return names;
}

tl::expected<Settings, BadSetting> make_settings(const ProtocolKeys& keys) {
  Settings settings;
  const auto apply = [](const std::string& name, const Key& reader, const std::string& text) {
    return reader.store(text)
               ? std::nullopt
               : std::optional(BadSetting{name, "must be " + reader.expects + ", not " + text});
  };
  if (const auto design = keys.find("design"); design != keys.end()) {
    const Key designs =
        one_of(settings, {{"default", settings}, {"textbook", textbook()}, {"diffusion", diffusion()}});
    if (const auto bad = apply(design->first, designs, design->second)) return tl::unexpected(*bad);
  }
  const auto known = keys_of(settings);
  for (const auto& [name, text] : keys) {
    if (name == "design") continue;
    const auto reader = known.find(name);
    if (reader == known.end()) return tl::unexpected(BadSetting{name, "is not a protocol setting"});
    if (const auto bad = apply(name, reader->second, text)) return tl::unexpected(*bad);
  }
  if (settings.dead_after <= settings.keep_alive) {
    return tl::unexpected(BadSetting{keys.contains("dead_after") ? "dead_after" : "keep_alive",
                                     "must leave dead_after above keep_alive"});
  }
  return settings;
}

}  // namespace larkspur
