// Every row of the table in docs/development/lost-disks.md.
#include "ledger/replica/lost_disks.h"

#include <gtest/gtest.h>

#include "ledger/homes/disk_record.h"
#include "ledger/query/losses.h"

namespace sidelink::ledger {
namespace {

// A letter for each site from 0 on: Sound, Empty, Lost, Absent, sUspect, Outdated.
std::vector<HomeDisk> homes(std::string_view letters) {
  std::vector<HomeDisk> disks;
  for (size_t i = 0; i < letters.size(); ++i) {
    disks.push_back({static_cast<SiteId>(i), static_cast<Disk>(std::string_view("SELAUO").find(letters[i]))});
  }
  return disks;
}

TEST(LostDisks, AreCountedAsTheTableSays) {
  struct Case {
    std::string_view now;
    bool begun;
    size_t beyond_cover;
    bool majority;
    size_t emptied;
  };
  for (const Case& each : std::initializer_list<Case>{
           {"SSSSS", false, 0, false, 0},
           {"EEEEE", false, 0, false, 0},
           {"EEEEE", true, 3, true, 5},
           {"SEEEE", true, 0, false, 0},
           {"SSSLL", false, 0, false, 2},
           {"SSLLL", false, 1, true, 3},
           {"SSSAA", false, 0, false, 0},
           {"SSLAA", false, 1, true, 1},
           {"SSEAA", false, 1, true, 1},
           {"SSOOA", true, 0, false, 0},
           {"SOOAA", true, 2, true, 2},
           {"UUOOA", true, 1, true, 2},
           {"SSLA", false, 1, false, 1},
           {"SEEA", false, 2, true, 2},
           {"SLA", false, 1, true, 1},
           {"SA", false, 1, false, 0},
           {"L", false, 1, true, 1},
       }) {
    const LostDisks lost = count_lost_disks(homes(each.now), each.begun);
    EXPECT_EQ(std::tuple(lost.beyond_cover, lost.majority, lost.emptied.size()),
              std::tuple(each.beyond_cover, each.majority, each.emptied))
        << each.now;
  }
}

TEST(LostDisks, ADiskIsLostIfAnEarlierLifeWasSeenWithMore) {
  const auto life = [](uint64_t count) { return Incarnation{count << kIncarnationRandomBits}; };
  const ShardSet one(1);
  const ShardSet both(3);
  Sightings seen;
  seen.add({{life(3), 20}, one});
  seen.add({{life(2), 9}, both});
  EXPECT_EQ(seen.lost_by(life(4), {both, {life(3), 20}}), ShardSet());
  EXPECT_EQ(seen.lost_by(life(4), {one, {life(3), 25}}), both & ~one);
  EXPECT_EQ(seen.lost_by(life(4), {}), both);
  EXPECT_EQ(seen.lost_by(life(4), {both, {life(3), 19}}), both);
  EXPECT_EQ(seen.lost_by(life(4), {both, {life(2), 99}, one}), both & ~one);
  EXPECT_EQ(seen.lost_by(life(4), {ShardSet(7), {life(3), 19}}), ShardSet(7));
  EXPECT_EQ(seen.lost_by(life(3), {both, {life(2), 9}}), ShardSet());
  EXPECT_EQ(seen.lost_by(life(2), {}), ShardSet());
}

TEST(LostDisks, OnlyTheFileThatWasWrittenOffMakesUpForIt) {
  const Incarnation lost = incarnation_after({}, 500);
  const Losses losses({accepted_row(0, SiteId{1}, kClockUnsetBefore, lost, 1)});
  const SiteIncarnation back{SiteId{1}, incarnation_after(lost, 0)};
  const auto outlived = [](const Loss&) { return true; };
  EXPECT_EQ(losses.returns(back, std::array{lost}, outlived).size(), 1);
  for (const uint64_t other : {499, 501})
    EXPECT_EQ(losses.returns(back, std::array{incarnation_after({}, other)}, outlived).size(), 0);
}

TEST(LostDisks, WhatFormat5KeptInTheRoomOfLaterFieldsIsLeftOut) {
  DiskRecord record{.site = SiteId{3}, .unproven = ShardSet(6)};
  record.seen[SiteId{1}].missed = true;
  Bytes bytes = encode(record);
  EXPECT_EQ(decode_disk_record(ByteReader(bytes)), record);
  std::fill_n(bytes.begin() + sizeof(SiteId) + kShards / 8, sizeof(uint64_t), 1);  // a clock's reading
  const DiskRecord old = decode_disk_record(ByteReader(bytes));
  EXPECT_TRUE(old.unproven.none());
  EXPECT_FALSE(old.seen.at(SiteId{1}).missed);
}

TEST(LostDisks, TheRecordIsReadAsItWasWritten) {
  DiskRecord record{SiteId{3}, ShardSet(5) << 200, Incarnation{8}};
  record.seen[SiteId{1}] = {{{Incarnation{4}, 5}, ShardSet(6)}, {{Incarnation{1}, 2}, ShardSet(3)}};
  record.unwitnessed = {{{Incarnation{5}, 6}, Incarnation{7}, ShardSet(1)}};
  record.lives = {Incarnation{7}, Incarnation{8}};
  for (const DiskRecord& each : {record, DiskRecord{}})
    EXPECT_EQ(decode_disk_record(ByteReader(encode(each))), each);
}

}  // namespace
}  // namespace sidelink::ledger
