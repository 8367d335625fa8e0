// A new fleet's folder, in which the real program is run.
#pragma once

#include <gmock/gmock.h>

#include "base/file.h"
#include "node/service/member_config.h"
#include "support/scratch_folder.h"
#include "wire/city_file.h"
#include "wire/noise.h"

namespace sidelink::wire {

struct KeyCommands : testing::Test {
  void SetUp() override { ASSERT_EQ(error_of("init ."), ""); }

  // Runs the program in the fleet's folder. Empty if it succeeds.
  std::string error_of(std::string_view arguments) const {
    const std::string command =
        fmt::format("cd '{}' && '{}' {} 2>&1", folder.path().string(), SIDELINK_PROGRAM, arguments);
    FILE* pipe = popen(command.c_str(), "r");
    std::string output;
    for (int letter = 0; (letter = fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
    const int status = pclose(pipe);
    EXPECT_TRUE(WIFEXITED(status) && (WEXITSTATUS(status) == 0 || WEXITSTATUS(status) == 2)) << output;
    return status == 0 ? "" : "failed: " + output;
  }

  City city() const { return load_city(folder / "city.toml").value(); }
  Identity member(const std::string& name) const { return load_identity(folder / (name + ".key")).value(); }

  // Whether relay 0, as its files now stand, admits a member that has that copy of the city.
  bool admits(const Identity& caller, const City& callers_city, int days_later = 0) const {
    SystemEntropy entropy;
    Bytes first;
    Initiator(caller, callers_city.sites[0].key, entropy).write_first({}, {}, first);
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    return Responder::read_first(member("relay-0"), city().trust, now + std::chrono::days(days_later), {},
                                 first)
        .has_value();
  }

  // As a car loads itself, from a folder that has its key file, the city file and perhaps a list.
  Result<Identity> car_in(const std::string& home, int days_later = 0) const {
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    const node::MemberConfig config{folder / home / "city.toml", folder / home / "car.key", folder / home};
    return node::load_member_files(config, Role::kCar, now + std::chrono::days(days_later))
        .map([](const node::MemberFiles& files) { return files.identity; });
  }

  void make_own_keys(const std::string& home, int car) const {
    std::filesystem::create_directory(folder / home);
    hand(home, "city.toml");
    ASSERT_EQ(error_of(fmt::format("keygen car {1} {0}/car.key > {0}.csv", home, car)), "");
  }

  void hand(const std::string& home, const std::string& file) const {
    std::filesystem::copy(folder / file, folder / home / file,
                          std::filesystem::copy_options::overwrite_existing);
  }

  ScratchFolder folder;
};

}  // namespace sidelink::wire
