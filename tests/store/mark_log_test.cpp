// A real maker on its real files, through power cuts and damage.
#include "store/marks/mark_log.hpp"

#include "tests/store/fragile_folder.hpp"
#include "tests/watch/pledging_world.hpp"

namespace larkspur::testing {
namespace {

class MakerOnDisk : public PledgingWorld {
 public:
  explicit MakerOnDisk(std::size_t spare_marks = tuning::kSpareMarks) : PledgingWorld(1) {
    maker().settings.spare_marks = spare_marks;
    maker().marks = {};
    start();
    serve();
    head.makers = Roster{1, {key_of(maker())}};
    confirm();
  }

  TestNode& maker() { return *makers[0]; }
  // Returns false if the disk failed.
  bool start() try {
    log_.reset();
    alarm_.emplace([] {});
    log_.emplace(
        larkspur_chain(), folder, *alarm_,
        store::MarkLog::Options{[] {}, [this](auto event, auto) { repairs.emplace_back(event); }, 700});
    maker().marks.saves = {MarksToSave{log_->take_memory()}};
    maker().disk_works = false;
    maker().pool = {};
    restart(0);
    set_cut_off(0, true);
    network.dial(maker(), shop_side_);
    return true;
  } catch (const store::DiskError&) {
    return false;
  }
  bool serve() {
    maker().take_actions();
    for (MarksToSave& save : std::exchange(maker().marks.unsynced, {})) log_->save(std::move(save));
    log_->flush();
    maker().relay->marks_synced(network.now(maker()), log_->synced());
    if (const auto shelf = log_->poll_recalled()) maker().relay->marks_recalled(*shelf);
    return !alarm_->raised();
  }
  bool run(Duration time) {
    bool works = true;
    for (const Time end = network.time() + time; works && network.time() < end; works = serve())
      network.run(50ms);
    return works;
  }
  // Only if it may leave the node.
  std::vector<RawTx> synced_draft() {
    const auto made = try_draft(maker());
    serve();
    return made && maker().relay->marks_are_synced(made->save) ? made->payments : std::vector<RawTx>{};
  }
  void stop() { log_.reset(); }
  bool has_signed(const RawTx& raw) const { return shop_side_.relay->pledged_since(raw.id()) != kNever; }

  store::FragileFolder folder;
  std::vector<std::string> repairs;

 private:
  // It hears the maker's sheets, and has no room for its payments. So only the marks can bring those back.
  TestNode& shop_side_ = [this]() -> TestNode& {
    TestNode& node = add(chained());
    node.pool.disk_is_full = true;
    node.relay->want_pledges(true);
    return node;
  }();
  std::optional<store::Alarm> alarm_;
  std::optional<store::MarkLog> log_;
};

// Too near its expiry to be signed, so only a draft marks it.
RawTx only_built(std::uint64_t payer) { return costing(1000, payer, 0, kToday + 2); }
RawTx dearer_rival(std::uint64_t payer) { return costing(9000, payer, 0, kToday + 30, 8000); }

TEST(MarkLog, NoRivalFollowsASheetOrADraftWhereverThePowerIsCut) {
  std::size_t promises = 0;
  bool was_cut = true;
  for (std::size_t operations = 0; was_cut; ++operations) {
    MakerOnDisk world;
    const MakerKey key = world.key_of(world.maker());
    world.folder.fail_after(operations);
    std::set<TxId> built;
    bool works = true;
    for (std::uint64_t payer = 0; works && payer < 6; payer += 2) {
      world.network.inject(world.maker(), {spend(payer, 0), only_built(payer + 1)});
      works = world.run(500ms);
      for (const RawTx& raw : world.synced_draft()) built.insert(raw.id());
      if (works && payer == 2) works = world.start();
    }
    was_cut = !works || !world.serve();
    world.network.run(100ms);

    std::mt19937_64 random(operations);
    world.stop();
    world.folder.repair();
    world.folder.lose_power(random);
    ASSERT_TRUE(world.start());
    std::vector<RawTx> promised;
    for (std::uint64_t payer = 0; payer < 6; ++payer) {
      const RawTx first = payer % 2 == 0 ? spend(payer, 0) : only_built(payer);
      if (world.has_signed(first) || built.contains(first.id())) promised.push_back(first);
      world.network.inject(world.maker(), {dearer_rival(payer)});
    }
    ASSERT_TRUE(world.run(600ms));
    const std::vector<TxId> block = ids_of(world.synced_draft());
    for (const RawTx& raw : promised) {
      EXPECT_EQ(std::ranges::count(block, raw.id()), 1) << operations;
      EXPECT_FALSE(world.has_signed(dearer_rival(load<std::uint64_t>(raw.header().sender, 0)))) << operations;
    }
    EXPECT_EQ(world.key_of(world.maker()), key) << operations;
    EXPECT_EQ(std::ranges::count(world.repairs, "marks-lost"), 0) << operations;
    promises += promised.size();
  }
  EXPECT_GT(promises, 100);
}

TEST(MarkLog, DamageToOneCopyCostsNothingAndDamageToBothIsNeverPassedOver) {
  std::size_t keys_given_up = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    MakerOnDisk world;
    const MakerKey key = world.key_of(world.maker());
    std::vector<RawTx> sales;
    for (std::uint64_t payer = 0; payer < 6; ++payer) {
      world.network.inject(world.maker(), {sales.emplace_back(spend(payer, 0))});
      world.run(300ms);
    }
    world.stop();
    std::mt19937_64 random(seed);
    const bool both = seed % 2 == 1;
    for (const std::string& name : world.folder.list()) {
      if (both ? random() % 3 != 0 : name.starts_with("marks-copy-") == (seed % 4 == 0))
        world.folder.ruin(name, random);
    }
    ASSERT_TRUE(world.start() && world.run(1s));
    const bool kept_key = world.key_of(world.maker()) == key;
    EXPECT_TRUE(kept_key || both) << seed;
    EXPECT_EQ(ids_of(world.synced_draft()), kept_key ? ids_of(sales) : std::vector<TxId>{}) << seed;
    keys_given_up += kept_key ? 0 : 1;
  }
  EXPECT_GT(keys_given_up, 5);
}

TEST(MarkLog, FilesGoOnceTheirMarksHaveEnded) {
  MakerOnDisk world;
  for (std::uint64_t payer = 0; payer < 20; ++payer) {
    world.network.inject(world.maker(), {spend(payer, 0)});
    world.run(200ms);
  }
  ASSERT_TRUE(world.start() && world.run(1s));
  const std::size_t with_marks = world.folder.total_size();
  world.ahead = 30min;
  for (std::uint64_t blocks = 0; blocks <= world.unfinal; ++blocks) world.confirm();
  world.run(2s);
  EXPECT_GT(with_marks, 2 * 20 * 300);
  EXPECT_LT(world.folder.total_size(), 2000);
  EXPECT_EQ(world.status(world.maker()).marks, 0);
}

// Its maker has signed six times as many payments as its memory keeps, and final blocks have confirmed them.
struct BusyMaker : MakerOnDisk {
  static constexpr std::size_t kSpare = 32;
  static constexpr std::uint64_t kBusyPayers = 16;

  BusyMaker() : MakerOnDisk(kSpare) {
    for (std::uint64_t blocks = 0; blocks < unfinal; ++blocks) confirm();
    before = head.height;
    for (std::uint64_t nonce = 0; nonce < 6 * kSpare / kBusyPayers; ++nonce) {
      std::vector<RawTx> block;
      for (std::uint64_t payer = 0; payer < kBusyPayers; ++payer) block.push_back(spend(payer, nonce));
      network.inject(maker(), block);
      run(400ms);
      confirm(block);
      std::ranges::copy(block, std::back_inserter(sales));
    }
    run(400ms);
  }

  // Each payer's first nonce gets a dearer rival, which a maker without its mark would prefer.
  void cheat() {
    for (std::uint64_t payer = 0; payer < kBusyPayers; ++payer)
      network.inject(maker(), {dearer_rival(payer)});
  }
  bool drafts_every_sale_and_signs_no_rival() {
    run(3s);
    const auto is_signed = [&](std::uint64_t payer) { return has_signed(dearer_rival(payer)); };
    return std::ranges::is_permutation(ids_of(synced_draft()), ids_of(sales)) &&
           std::ranges::none_of(std::views::iota(0U, unsigned{kBusyPayers}), is_signed);
  }
  std::size_t shelf_files() {
    return std::ranges::count_if(folder.list(),
                                 [](const std::string& name) { return name.starts_with("shelf-"); });
  }

  const MakerKey first_key = key_of(maker());
  std::uint64_t before = 0;
  std::vector<RawTx> sales;
};

TEST(Shelves, MemoryStaysBoundedThroughARestartAndTheFilesGoWhenAFinalBlockPassesTheirExpiry) {
  BusyMaker world;
  EXPECT_TRUE(std::ranges::all_of(world.sales, [&](const RawTx& raw) { return world.has_signed(raw); }));
  EXPECT_LE(world.status(world.maker()).marks, 2 * BusyMaker::kSpare);
  ASSERT_TRUE(world.start());
  EXPECT_LE(world.status(world.maker()).marks, 2 * BusyMaker::kSpare);
  EXPECT_GT(world.shelf_files(), 0);
  world.ahead = 30min;
  for (std::uint64_t blocks = 0; blocks <= world.unfinal; ++blocks) world.confirm();
  world.run(2s);
  EXPECT_EQ(world.shelf_files(), 0);
  EXPECT_LT(world.folder.total_size(), 4000);
}

TEST(Shelves, ASnapshotThatLowersFinalBringsEveryMarkBackWhereverARestartFalls) {
  for (const int restart_at : {0, 1, 2, 3}) {
    BusyMaker world;
    ASSERT_TRUE(restart_at != 1 || world.start());
    world.go_back_to(world.before);
    EXPECT_EQ(world.try_draft(world.maker()).error(), NoDraft::kNotYet);
    if (restart_at == 3) {
      // By the restart, another branch is final far above every shelf.
      for (int blocks = 0; blocks < 20; ++blocks) world.confirm();
      world.serve();
    }
    ASSERT_TRUE(restart_at < 2 || world.start());
    world.cheat();
    world.run(2s);
    EXPECT_TRUE(world.drafts_every_sale_and_signs_no_rival()) << restart_at;
    EXPECT_EQ(world.key_of(world.maker()), world.first_key);
  }
}

TEST(Shelves, NoMarkIsLostWhereverThePowerIsCutWhileTheyAreMadeOrRecalled) {
  bool was_cut = true;
  for (std::size_t operations = 0; was_cut; operations += 1 + (operations / 8)) {
    BusyMaker world;
    world.folder.fail_after(operations);
    for (std::uint64_t blocks = 0; blocks < world.unfinal; ++blocks) world.confirm();
    const bool works = world.run(400ms);
    world.go_back_to(world.before);
    was_cut = !works || !world.run(1s);
    std::mt19937_64 random(operations);
    world.stop();
    world.folder.repair();
    world.folder.lose_power(random);
    ASSERT_TRUE(world.start());
    world.cheat();
    world.run(2s);
    EXPECT_TRUE(world.drafts_every_sale_and_signs_no_rival()) << operations;
  }
}

TEST(Shelves, OneCopyIsEnoughAndAMakerThatLacksBothGivesUpItsKey) {
  for (const bool both : {false, true}) {
    BusyMaker world;
    for (const std::string& name : world.folder.list()) {
      if (name.starts_with(both ? "shelf-" : "shelf-0"))
        world.folder.tamper(name, [](Bytes& bytes) { bytes.resize(99); });
    }
    world.go_back_to(world.before);
    world.cheat();
    world.run(2s);
    EXPECT_EQ(world.drafts_every_sale_and_signs_no_rival(), !both);
    EXPECT_EQ(world.key_of(world.maker()) == world.first_key, !both);
    EXPECT_EQ(world.synced_draft().empty(), both);
  }
}

}  // namespace
}  // namespace larkspur::testing
