#include "node/car/disk/state_file.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

using ::testing::HasSubstr;

constexpr CarId kCar{7};
constexpr wire::PublicKey kFleet{1};

CarState some_state() {
  return {{{{kCar, StreamId{UINT64_MAX}, SiteId{3}, Side::kCar, WriterId{9}}, 1ULL << 40, 5},
           {{kCar, StreamId{1}, SiteId{0}, Side::kRelay, WriterId{11}}, 0, 400},
           {{kCar, StreamId{1}, SiteId{0}, Side::kCar, WriterId{10}}, 0, 300, {900, 800, 70, 1ULL << 33}}},
          {Bytes{1, 2, 3}, Bytes(190, 4)}};
}

TEST(StateFile, GivesBackWhatWasSaved) {
  const ScratchFolder folder;
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state(), CarState{});
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(some_state()));
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state(), some_state());
}

TEST(StateFile, KeepsEachFleetsEntriesForThatFleetAlone) {
  for (const CarId there : {kCar, CarId{8}}) {
    const ScratchFolder folder;
    const CarState other{{{{there, StreamId{5}, SiteId{1}, Side::kCar, WriterId{2}}, 70}}};
    ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(some_state()));
    EXPECT_EQ(StateFile::open(folder.path(), there, {2}).value().state(), CarState{});
    ASSERT_TRUE(StateFile::open(folder.path(), there, {2})->save(other));
    EXPECT_EQ(StateFile::open(folder.path(), there, {2})->state(), other);
    EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state().entries, some_state().entries);
  }
}

TEST(StateFile, OfAnEarlierReleaseBelongsToTheFirstFleetThatSavesIt) {
  const ScratchFolder folder;
  std::filesystem::copy(VERSION_1_FILES, folder.path());
  const CarState found = StateFile::open(folder.path(), kCar, kFleet)->state();
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(found));
  EXPECT_EQ(StateFile::open(folder.path(), kCar, {2})->state(), CarState{});
}

TEST(KnownBugOfStateFiles, OneOfAnEarlierReleaseIsTakenInByAnyFleet) {
  const ScratchFolder folder;
  std::filesystem::copy(VERSION_1_FILES, folder.path());
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state().entries.size(), 2);
  const CarState taken = StateFile::open(folder.path(), kCar, {2})->state();
  known_bug([&] { EXPECT_TRUE(taken.entries.empty()); });
}

TEST(StateFile, OpensTheFirstReleasesFileWhole) {
  const ScratchFolder folder;
  std::filesystem::copy(VERSION_1_FILES, folder.path());
  const CarState written{
      {{{kCar, StreamId{0x5157000000000abc}, SiteId{3}, Side::kCar, WriterId{9}}, 1ULL << 40, 5},
       {{kCar, StreamId{1}, SiteId{0}, Side::kCar, WriterId{10}}, 0, 300}},
      {Bytes{1, 2, 3}}};
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state(), written);
}

TEST(StateFile, OpensTheThirdReleasesFileWhole) {
  const ScratchFolder folder;
  std::filesystem::copy(std::filesystem::path(VERSION_1_FILES) / "../../ledger/version-3/car-with-a-backlog",
                        folder.path());
  const CarState state = StateFile::open(folder.path(), CarId{1}, kFleet)->state();
  uint64_t up = 0;
  for (const LedgerEntry& entry : state.entries) up += entry.up;
  EXPECT_EQ(up, 101'668 + 312 + 40'685 + 22'220) << "that drive's legs, and its adjustment";
}

TEST(StateFile, OpensTheFifthReleasesFileWhole) {
  const ScratchFolder folder;
  std::filesystem::copy(std::filesystem::path(VERSION_1_FILES) / "../version-5/state", folder.path());
  const CarState state = StateFile::open(folder.path(), CarId{2}, kFleet)->state();
  std::pair<uint64_t, uint64_t> counted;
  for (const LedgerEntry& entry : state.entries)
    if (entry.key.side == Side::kCar) counted = {counted.first + entry.up, counted.second + entry.down};
  EXPECT_THAT(counted, testing::Pair(1'393, 25'008));
}

TEST(StateFile, NeverBelievesADamagedFileAndKeepsIt) {
  const ScratchFolder folder;
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(some_state()));
  const std::string good = *read_file(folder.path() / "state");
  for (size_t at = 0; at < good.size(); at += 13) {
    std::string bad = at % 2 == 0 ? good.substr(0, at) : good;
    if (at < bad.size()) bad[at] ^= 1;
    ASSERT_TRUE(write_file_atomically(folder.path() / "state", bad));
    EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state(), CarState{});
    EXPECT_EQ(read_file(folder.path() / "state.damaged").value(), bad);
  }
}

TEST(StateFile, ClearsAwayTheDraftsOfKilledWrites) {
  const ScratchFolder folder;
  for (const char* name : {"state.draft-a1B2c3", "renewal.draft-000000", "state.backup"})
    ASSERT_TRUE(write_file_atomically(folder.path() / name, "x"));
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet));
  std::vector<std::string> left;
  for (const auto& entry : std::filesystem::directory_iterator(folder.path()))
    left.push_back(entry.path().filename());
  EXPECT_THAT(left, testing::UnorderedElementsAre("lock", "state.backup"));
}

TEST(StateFile, ManyRecordsAreWrittenOnceAndATornLineSpoilsNone) {
  const ScratchFolder folder;
  CarState state{some_state().entries};
  for (uint8_t round = 0; round < 2; ++round) {
    for (uint8_t i = 0; i < 100; ++i) state.revocations.emplace_back(190, 100 * round + i);
    ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(state));
    EXPECT_LT(std::filesystem::file_size(folder / "state"), 190);
    ASSERT_TRUE(write_file_atomically(folder / "revocations", *read_file(folder / "revocations") + "A"));
  }
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state(), state);
  EXPECT_EQ(stored_revocations(folder.path()), state.revocations);
}

TEST(StateFile, RecordsThatAnEarlierRunLeftUnsyncedAreWrittenAgain) {
  const ScratchFolder folder;
  CarState state{some_state().entries};
  for (uint8_t i = 0; i < 100; ++i) state.revocations.emplace_back(190, i);
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(state));
  Result<StateFile> file = StateFile::open(folder.path(), kCar, kFleet);
  std::filesystem::resize_file(folder / "revocations", 0);  // they were only in the kernel's cache
  ASSERT_TRUE(file->save(state));
  EXPECT_EQ(stored_revocations(folder.path()), state.revocations);
}

TEST(StateFile, WritingItsRecordsAgainNeedsNoRoomForACopy) {
  const ScratchFolder folder;
  CarState state{some_state().entries};
  for (uint8_t i = 0; i < 100; ++i) state.revocations.emplace_back(190, i);
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(state));
  std::filesystem::create_hard_link(folder / "revocations", folder / "first");
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(state));
  EXPECT_TRUE(std::filesystem::equivalent(folder / "revocations", folder / "first"));
}

TEST(StateFile, RefusesASecondUserAndAnotherCarsBytes) {
  const ScratchFolder folder;
  {
    Result<StateFile> first = StateFile::open(folder.path(), kCar, kFleet);
    ASSERT_TRUE(first->save(some_state()));
    EXPECT_THAT(StateFile::open(folder.path(), kCar, kFleet).error().message,
                HasSubstr("another car is using it"));
  }
  EXPECT_THAT(StateFile::open(folder.path(), CarId{8}, kFleet).error().message, HasSubstr("bytes of car 7"));
}

// To read this process's memory at address 0 gives EIO, as a failing disk does.
void make_unreadable(const std::filesystem::path& path) {
  std::filesystem::remove(path);
  std::filesystem::create_symlink("/proc/self/mem", path);
}

std::filesystem::path unread_file(const std::filesystem::path& folder) {
  for (const auto& entry : std::filesystem::directory_iterator(folder))
    if (entry.path().filename().string().starts_with("state.unread-")) return entry.path();
  return {};
}

TEST(StateFile, KeepsAFileThatCannotBeReadAndTakesItInOnceItCan) {
  for (const bool restarted : {false, true}) {
    const ScratchFolder folder;
    ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(some_state()));
    const std::string sound = *read_file(folder.path() / "state");
    make_unreadable(folder.path() / "state");
    std::optional file = StateFile::open(folder.path(), kCar, kFleet).value();
    CarState later{{{{kCar, StreamId{2}, SiteId{0}, Side::kCar, WriterId{12}}, 7, 8}}};
    ASSERT_TRUE(file->save(later));
    EXPECT_FALSE(file->recover());
    const std::filesystem::path kept = unread_file(folder.path());
    ASSERT_TRUE(std::filesystem::is_symlink(kept));

    ASSERT_TRUE(write_file_atomically(kept, sound));
    if (restarted) {
      file.reset();
      file = StateFile::open(folder.path(), kCar, kFleet).value();
    }
    const CarState found = restarted ? file->state() : file->recover().value();
    EXPECT_THAT(found.entries, testing::IsSupersetOf(some_state().entries));
    EXPECT_EQ(found.revocations, some_state().revocations);
    ++later.entries[0].up;
    ASSERT_TRUE(file->save(later));
    EXPECT_TRUE(std::filesystem::exists(kept)) << "no saved state has its entries yet";
    ASSERT_TRUE(file->save(found));
    EXPECT_FALSE(std::filesystem::exists(kept));
  }
}

TEST(StateFile, TakesInASoundFileThatAnEarlierReleaseCalledDamaged) {
  const ScratchFolder folder;
  ASSERT_TRUE(StateFile::open(folder.path(), kCar, kFleet)->save(some_state()));
  std::filesystem::rename(folder.path() / "state", folder.path() / "state.damaged");
  EXPECT_EQ(StateFile::open(folder.path(), kCar, kFleet)->state().entries, some_state().entries);
}

}  // namespace
}  // namespace sidelink::node
