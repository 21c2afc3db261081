#include "lab/baselines/designs.hpp"
#include "lab/baselines/diffusion.hpp"

#include <gtest/gtest.h>

#include "lab/baselines/stem_design.hpp"

namespace larkspur::lab {
namespace {

using enum StemDesign::Routes;

Settings design(const char* name) { return make_lab_settings({{"design", name}}).value(); }

TEST(Designs, TheDefaultIsTheReleasedNodeWithNothingPluggedIn) {
  EXPECT_EQ(design("default"), make_settings({}).value());
  EXPECT_EQ(make_lab_settings({{"routes", "keyed"}}).value(), Settings{});
}

TEST(Designs, KeysApplyOnTopOfTheDesign) {
  const Settings settings =
      make_lab_settings({{"design", "textbook"}, {"restems", "2"}, {"embargo", "4"}, {"epoch", "1.5"}})
          .value();
  EXPECT_EQ(stem_design(settings).routes, kTextbook);
  EXPECT_EQ(settings.restems, 2);
  EXPECT_EQ(stem_design(settings).embargo, Delay{4s});
  EXPECT_EQ(stem_design(settings).epoch, 1500ms);
}

TEST(Designs, TheBaselinesAreThePapers) {
  const Settings textbook = design("textbook");
  EXPECT_EQ(stem_design(textbook).fluff_chance, 0.2);
  EXPECT_EQ(stem_design(textbook).embargo, Delay::exponential(39s));
  EXPECT_EQ(diffusion_delay(textbook), Delay::exponential(2s));
  EXPECT_EQ(textbook.public_delay, Delay::exponential(5s));
  EXPECT_EQ(stem_design(textbook).routes, kTextbook);
  EXPECT_EQ(stem_design(design("diffusion")).routes, kNone);
}

TEST(Designs, NoStemDiffersFromTheDefaultOnlyInItsRoutes) {
  Settings settings = design("no-stem");
  EXPECT_EQ(stem_design(settings).routes, kNone);
  plug_in(settings, {});
  EXPECT_EQ(settings, Settings{});
}

}  // namespace
}  // namespace larkspur::lab
