// The small files in the data folder by which programs on this machine find a running node.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

namespace larkspur {

// These three exist only while the node serves, or after it was killed. The API's is written last,
// and is held. Another node may have the port of one that was killed.
inline constexpr const char* kApiAddressFile = "api.address";
inline constexpr const char* kListenAddressFile = "listen.address";
inline constexpr const char* kPublicApiAddressFile = "public-api.address";
inline constexpr const char* kApiTokenFile = "api.token";
inline constexpr const char* kChainTokenFile = "chain.token";
inline constexpr const char* kLinkSecretFile = "link.secret";
inline constexpr const char* kLinkKeyFile = "link.pub";

// Each holds one line. It appears whole or not at all, and only its owner may read it.
tl::expected<void, std::string> write_line(const std::filesystem::path& file, std::string_view line);
std::optional<std::string> read_line(const std::filesystem::path& file);

// A line that is true only while its writer runs. The writer holds a lock on the file for as long as it keeps
// the `LineHold`, and the kernel lets go however the process ends. A reader can't be in the writer's way,
// since the file is locked before it gets its name.
class LineHold;
tl::expected<std::shared_ptr<LineHold>, std::string> write_held_line(const std::filesystem::path& file,
                                                                     std::string_view line);
// Nothing if nobody holds it.
std::optional<std::string> read_held_line(const std::filesystem::path& file);

// An operator may have written or copied it with any editor. The error never shows the token.
tl::expected<std::string, std::string> read_token(const std::filesystem::path& file);
// The token in `file`, or a new one that is written there and synced.
tl::expected<std::string, std::string> load_or_make_token(const std::filesystem::path& file);

}  // namespace larkspur
