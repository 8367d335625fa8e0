// A copy of the fleet's folder from before a rotation goes on being used after the rotation has finished.
#include "keys/key_commands.h"

namespace sidelink::wire {
namespace {

struct RetiredKeys : KeyCommands {
  void SetUp() override {
    KeyCommands::SetUp();
    for (const char* home : {"old", "relay"}) std::filesystem::create_directory(folder / home);
    for (const char* file : {"city.toml", "fleet.key", "credentials.csv"}) hand("old", file);
    for (const char* step : {"rotate fleet", "renew", "rotate fleet --finish"}) ASSERT_EQ(error_of(step), "");
    for (const char* file : {"city.toml", "credentials.csv"}) hand("relay", file);
    running = load().value();
    node::keep_city(config, *running.city);
  }

  Result<node::MemberFiles> load(const node::MemberFiles* in_use = nullptr) const {
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    return node::load_member_files(config, Role::kRelay, now, in_use);
  }

  City of_both_folders() const {
    City both = city();
    both.trust.catch_up_with(load_city(folder / "old/city.toml").value().trust);
    return both;
  }

  node::MemberConfig config{folder / "relay/city.toml", folder / "relay-0.key", folder / "relay"};
  node::MemberFiles running;
};

TEST_F(RetiredKeys, ARelayTakesNothingFromAFileThatOneHasSignedAndSaysWhy) {
  for (const char* step : {"revoke car 1 --fleet old", "rotate fleet --fleet old"}) {
    ASSERT_EQ(error_of(step), "");
    ASSERT_TRUE(save_city(config.city, load_city(folder / "old/city.toml").value()));
    EXPECT_EQ(node::with_records_on_disk(config, *running.city)->trust.records(), city().trust.records());
    for (const Result<node::MemberFiles>& loaded : {load(&running), load()}) {
      ASSERT_FALSE(loaded);
      EXPECT_THAT(loaded.error().message, testing::HasSubstr("a retired fleet key has signed"));
    }
  }
}

TEST_F(RetiredKeys, WhatOneHasRevokedCountsOnceTheKeyInForceSignsTheFile) {
  ASSERT_EQ(error_of("revoke car 1 --fleet old"), "");
  ASSERT_TRUE(save_city(folder / "city.toml", of_both_folders()));
  ASSERT_EQ(error_of("sign-city"), "");
  hand("relay", "city.toml");
  for (const Result<node::MemberFiles>& loaded : {load(&running), load()})
    EXPECT_TRUE(loaded.value().city->trust.revoked(Role::kCar, 1, member("car-1").credential.serial));
}

}  // namespace
}  // namespace sidelink::wire
