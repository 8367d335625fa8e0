// A member takes a copy of the city file only as its fleet signed it.
#include <absl/strings/str_replace.h>

#include <regex>

#include "keys/key_commands.h"
#include "support/known_bug.h"

namespace sidelink::wire {
namespace {

using testing::HasSubstr;

struct SignedCity : KeyCommands {
  void SetUp() override {
    KeyCommands::SetUp();
    std::filesystem::create_directory(folder / "car");
    hand_key("car-1.key");
    hand("car", "city.toml");
  }

  void hand_key(const std::string& name) const {
    std::filesystem::copy(folder / name, folder / "car/car.key",
                          std::filesystem::copy_options::overwrite_existing);
  }

  void edit(const std::string& file, const std::string& pattern, const std::string& replacement) const {
    const std::string text = read_file(folder / file).value();
    const std::string edited =
        std::regex_replace(text, std::regex(pattern), replacement, std::regex_constants::format_first_only);
    ASSERT_NE(edited, text) << pattern;
    ASSERT_TRUE(write_file_atomically(folder / file, edited, FileAccess::kOwnerOnly));
  }

  std::string refusal() const {
    const Result<Identity> car = car_in("car");
    return car ? "" : car.error().message;
  }
};

TEST_F(SignedCity, ACopyThatWasAlteredIsRefused) {
  ASSERT_EQ(error_of("revoke car 3"), "");
  const std::vector<std::pair<std::string, std::string>> alterations{
      {"\nkey = .*", "\nkey = \"" + std::string(43, 'A') + "=\""},
      {"address = \"127.0.0.1", "address = \"127.0.0.2"},
      {"key_serial = \\d+", "key_serial = 4000000000"},
      {"neighbours = .*", "neighbours = []"},
      {"version = 2", "version = 9"},
      {"\n  \".*\",", ""},  // the revocation
      {"id = 0", "id = 0\ndomain = \"north\""},
      {"# signature: .*", "# signature: AAAA"}};
  for (const auto& [pattern, replacement] : alterations) {
    hand("car", "city.toml");
    ASSERT_EQ(refusal(), "");
    edit("car/city.toml", pattern, replacement);
    EXPECT_THAT(refusal(), HasSubstr("changed since it was signed")) << pattern;
  }
  edit("car/city.toml", "# signature: .*\n", "");
  EXPECT_THAT(refusal(), HasSubstr("it is not signed"));
}

TEST_F(SignedCity, ACopyMayBeSavedAnewAndLeadQueriesThroughATunnel) {
  edit("car/city.toml", "query = .*", "query = '127.0.0.9:1'  # a tunnel");
  const std::string text =
      absl::StrReplaceAll(read_file(folder / "car/city.toml").value(), {{"\n", " \r\n"}});
  ASSERT_TRUE(write_file_atomically(folder / "car/city.toml", "\xEF\xBB\xBF" + text));
  EXPECT_EQ(refusal(), "");
}

TEST_F(SignedCity, AnEditCountsBesideTheFleetsKeyOrOnceItIsSigned) {
  edit("city.toml", "address = \"127.0.0.1", "address = \"127.0.0.2");
  hand("car", "city.toml");
  ASSERT_EQ(error_of("init other"), "");
  std::filesystem::copy(folder / "other/fleet.key", folder / "car");
  EXPECT_THAT(refusal(), HasSubstr("sidelink sign-city"));
  hand("car", "fleet.key");
  EXPECT_EQ(refusal(), "");

  std::filesystem::remove(folder / "car/fleet.key");
  ASSERT_EQ(error_of("sign-city"), "");
  hand("car", "city.toml");
  EXPECT_EQ(refusal(), "");
}

TEST_F(SignedCity, AFleetKeyThatHasASuccessorCannotSign) {
  const Fleet old = load_fleet(folder / "fleet.key", city().trust).value();
  ASSERT_EQ(error_of("rotate fleet"), "");
  City rotated = city();
  EXPECT_TRUE(is_signed(rotated, rotated.trust));
  sign(rotated, old);
  EXPECT_FALSE(is_signed(rotated, rotated.trust));
}

TEST_F(SignedCity, AFleetThatHasNeverSignedGoesOnUntilItDoes) {
  edit("city.toml", "# signature: .*\n", "");
  hand("car", "city.toml");
  ASSERT_EQ(error_of("enrol car 5"), "");
  ASSERT_EQ(error_of("sign-city"), "");
  ASSERT_EQ(error_of("renew car-5.key"), "");
  hand_key("car-5.key");
  EXPECT_EQ(refusal(), "");

  ASSERT_EQ(error_of("enrol car 6"), "");
  ASSERT_EQ(error_of("renew car-6.key"), "");
  hand_key("car-6.key");
  EXPECT_THAT(refusal(), HasSubstr("it is not signed"));
}

TEST_F(SignedCity, AMemberThatHasUsedASignedFileTakesNoUnsignedOne) {
  edit("car/car.key", "# city-must-be-signed: yes\n", "");
  const node::MemberConfig config{folder / "car/city.toml", folder / "car/car.key", folder / "car/data"};
  const WallTime now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const node::MemberFiles running = node::load_member_files(config, Role::kCar, now).value();
  edit("car/city.toml", "# signature: .*\n", "");
  EXPECT_FALSE(node::load_member_files(config, Role::kCar, now, &running));
  ASSERT_TRUE(node::load_member_files(config, Role::kCar, now));
  node::note_signed_city(config.data, running);
  ASSERT_TRUE(std::filesystem::remove(folder / "car/car.key.city-must-be-signed"));
  EXPECT_FALSE(node::load_member_files(config, Role::kCar, now));
  node::note_signed_city(config.data, running);
  std::filesystem::remove_all(config.data);
  EXPECT_FALSE(node::load_member_files(config, Role::kCar, now));
}

using KnownBugOfSignedCities = SignedCity;

// Its files are then those of a member whose fleet has never signed, which must start.
TEST_F(KnownBugOfSignedCities, AMemberWithAnOldKeyFileThatLosesItsOnlyMarkTakesNoUnsignedFile) {
  edit("car/car.key", "# city-must-be-signed: yes\n", "");
  const node::MemberConfig config{folder / "car/city.toml", folder / "car/car.key", folder / "car/data"};
  const WallTime now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  node::note_signed_city(config.data, node::load_member_files(config, Role::kCar, now).value());
  ASSERT_TRUE(std::filesystem::remove(folder / "car/car.key.city-must-be-signed"));  // as if read-only
  std::filesystem::remove_all(config.data);
  edit("car/city.toml", "# signature: .*\n", "");
  known_bug([&] { EXPECT_FALSE(node::load_member_files(config, Role::kCar, now)); });
}

}  // namespace
}  // namespace sidelink::wire
