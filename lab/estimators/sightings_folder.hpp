// The folder that `--sightings` writes, and that `larkspur-lab score` reads. It holds all that the estimators
// here are given, so that an outsider's can compete on equal terms. docs/interfaces.md describes its files.
#pragma once

#include <filesystem>

#include "lab/estimators/blinding.hpp"

namespace larkspur::lab {

// Makes the folder if need be.
tl::expected<void, std::string> export_sightings(const Blinded& run, const Lessons& lessons,
                                                 const std::filesystem::path& folder);

// Each file of guesses is one estimator, named after the file. Its columns are `tx`, `source` and, if it
// likes, `confidence`. A transaction that it leaves out counts as a wrong guess, and as the least sure.
tl::expected<Privacy, std::string> score_guesses(const std::filesystem::path& folder,
                                                 std::span<const std::filesystem::path> files);

}  // namespace larkspur::lab
