// The commands that make a city: which numbers they give out, and what they say of one that is weak.
#include "keys/key_commands.h"

namespace sidelink::wire {
namespace {

using testing::HasSubstr;

struct SiteCommands : KeyCommands {
  std::string set_sites(int port_of_site_0) const {
    EXPECT_TRUE(write_file_atomically(
        folder / "sites.csv",
        fmt::format("id,address,latitude,longitude\n0,127.0.0.1:{},0,0\n1,127.0.0.1:7401,0,0.01\n",
                    port_of_site_0)));
    return error_of("site set sites.csv");
  }
};

TEST_F(SiteCommands, ARetiredSitesNumberIsFreeOnlyOnceItsKeyIsRevoked) {
  const std::string add = "site add 0 --address 127.0.0.1:9 --position 0,0";
  ASSERT_EQ(error_of("site retire 0"), "");
  const City before = city();
  EXPECT_THAT(error_of(add), HasSubstr("may still hold a part of the ledger"));
  EXPECT_THAT(set_sites(9), HasSubstr("may still hold a part of the ledger"));
  EXPECT_EQ(city().retired, before.retired);
  ASSERT_EQ(error_of("revoke relay 0"), "");
  EXPECT_EQ(error_of(add), "");
}

TEST_F(SiteCommands, ASiteThatIsTakenBackKeepsItsKeyUnlessThatWasRevoked) {
  const Site first = city().sites[0];
  ASSERT_EQ(error_of("site retire 0"), "");
  ASSERT_EQ(set_sites(first.address.port), "");
  EXPECT_EQ(city().sites[0].key, first.key);
  ASSERT_EQ(error_of("site retire 0"), "");
  ASSERT_EQ(error_of("revoke relay 0"), "");
  ASSERT_EQ(set_sites(9), "");
  EXPECT_FALSE(city().trust.revoked(Role::kRelay, 0, city().sites[0].key_serial));
}

TEST_F(SiteCommands, MetrosThatAreNamedByHandAreCheckedToo) {
  City edited = city();
  for (Site& site : edited.sites) site.metro = raw(site.id) == 0 ? "North" : "South";
  ASSERT_TRUE(save_city(folder / "city.toml", edited));
  for (const char* command : {"sign-city > said", "apply --dry-run > said; true"}) {
    ASSERT_EQ(error_of(command), "");
    EXPECT_THAT(read_file(folder / "said").value(), HasSubstr("would not survive the loss of all of South"));
  }
}

}  // namespace
}  // namespace sidelink::wire
