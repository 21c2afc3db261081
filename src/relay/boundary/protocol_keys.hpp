// Reads `Settings` from the [protocol] table of a node's configuration.
//
// No key turns the stem off. Values that would come to the same thing, such as an embargo of zero, are
// refused. The lab reads the same keys without those limits, and adds some of its own: lab/baselines.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <tl/expected.hpp>

#include "larkspur/settings.hpp"

namespace larkspur {

// Each value is plain text. The keys have the names of the fields of `Settings`. Times are seconds. A delay
// is "4", "0.3..1" (uniform), "exp(39)", "2+exp(3)" or, with a cap, "2+exp(3)..7".
using ProtocolKeys = std::map<std::string, std::string>;

struct BadSetting {
  std::string key;
  std::string problem;
};

// The default settings with these keys applied, unless they would weaken the stem too much.
tl::expected<Settings, BadSetting> make_settings(const ProtocolKeys& keys);
// `make_settings`, or the lab's replacement for it.
using SettingsMaker = decltype(&make_settings);
// Every key that `make_settings` takes.
std::vector<std::string> protocol_key_names();

// How one key is read: what it expects, and a function that stores the value or returns false.
struct SettingReader {
  std::string expects;
  std::function<bool(std::string_view)> store;
};
using SettingReaders = std::map<std::string, SettingReader>;

SettingReader reader_of(Delay& field);
SettingReader reader_of(Duration& field);
// Applies the keys with no limit on how weak the stem gets. `more` reads those that are not the node's.
tl::expected<void, BadSetting> apply_keys(Settings& settings, const ProtocolKeys& keys, SettingReaders more);

}  // namespace larkspur
