// Every command means what was typed, or refuses.
#include "keys/key_commands.h"

namespace sidelink::wire {
namespace {

using testing::HasSubstr;
using TypedValues = KeyCommands;

TEST_F(TypedValues, ALeadingZeroChangesNothing) {
  ASSERT_EQ(error_of("keygen car 021 own.key"), "");
  EXPECT_EQ(member("own").credential.id, 21);
  ASSERT_EQ(error_of("init large --sites 011 --cars 010 --days 010"), "");
  EXPECT_GT(member("large/car-10").credential.expiry,
            std::chrono::system_clock::now() + std::chrono::days(9));
  ASSERT_EQ(error_of("site retire 010 --fleet large"), "");
  EXPECT_EQ(load_city(folder / "large/city.toml").value().sites.back().id, SiteId{9});
  ASSERT_EQ(error_of("site add 020 --address 127.0.0.1:9 --position '0, 0' --neighbours 08,09 --fleet large"),
            "");
  EXPECT_THAT(load_city(folder / "large/city.toml").value().find(SiteId{20})->neighbours,
              testing::ElementsAre(SiteId{8}, SiteId{9}));
}

TEST_F(TypedValues, ANumberInAnotherFormIsRefusedByName) {
  EXPECT_THAT(error_of("keygen car 0x10 own.key"), HasSubstr("id: '0x10' is not a whole number"));
  EXPECT_THAT(error_of("sim s.toml --seed -1"), HasSubstr("--seed: '-1' is not a whole number of 0 or more"));
  EXPECT_THAT(error_of("status --timeout nan"), HasSubstr("--timeout: 'nan' is not a decimal number"));
}

TEST_F(TypedValues, AnEmptyValueIsRefusedByName) {
  for (const std::string option : {"--month", "--car", "--stream", "--price-per-gb", "--backup", "--by"})
    EXPECT_THAT(error_of("ledger " + option + " ''"), HasSubstr(": the value is empty")) << option;
  for (const char* words : {"ledger --stream= --video", "recover --without ''", "revoke car 1 --fleet ''",
                            "revoke car 1 ''", "ledger restore city.toml --data new --site ''"})
    EXPECT_THAT(error_of(words), HasSubstr(": the value is empty")) << words;
  EXPECT_THAT(error_of("recover --without 1,"), HasSubstr("--without: '1,' has an empty item"));
  EXPECT_FALSE(city().trust.revoked(Role::kCar, 1, 0));
}

TEST_F(TypedValues, AMessageThatCannotBeWrittenAbortsNothing) {
  EXPECT_THAT(error_of("renew absent.key 2>/dev/full #"), HasSubstr("failed"));
}

}  // namespace
}  // namespace sidelink::wire
