#include "car/common/config.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "node/car/common/car_config.h"
#include "node/car/links/site_choice.h"
#include "node/relay/relay_config.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

using ::testing::HasSubstr;

Result<CarConfig> car_with(const std::string& rest) {
  const ScratchFolder folder;
  const auto path = folder.path() / "car.toml";
  EXPECT_TRUE(write_file_atomically(path, "city = 'c'\nidentity = 'i'\ndata = 'd'\n" + rest));
  return load_car_config(path, true);
}

TEST(CarConfig, DefaultsToMulticastTheUsualCapAndLoopbackHttp) {
  const Result<CarConfig> config = car_with("[direct]\ninterface = 'ocb0'\n");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(to_string(config->direct_to.at(0)), "[ff02::5344]:7401");
  EXPECT_EQ(to_string(*config->member.http), "127.0.0.1:9741");
  EXPECT_DOUBLE_EQ(config->policy->budget_share, 0.08);
  EXPECT_FALSE(config->policy->direct_resend);
  EXPECT_TRUE(config->member.city.is_absolute());
}

TEST(CarConfig, OnlyOurOwnEncoderIsCountedOnForTheHigherFloor) {
  const std::string video = "[direct]\ninterface = 'ocb0'\n[video]\nsource = 'road'\n";
  const VideoConfig usual = car_with(video).value().video;
  EXPECT_DOUBLE_EQ(usual.encoder.floor_share, 0.4);
  EXPECT_DOUBLE_EQ(usual.outside_encoder().floor_share, 0.25);
  const VideoConfig declared = car_with(video + "floor_percent = 60\n").value().video;
  EXPECT_DOUBLE_EQ(declared.encoder.floor_share, 0.6);
  EXPECT_DOUBLE_EQ(declared.outside_encoder().floor_share, 0.6);
}

TEST(CarConfig, ALocalCameraNeedsItsDelay) {
  for (const std::string camera :
       {"source = '/dev/video0'", "source = '/dev/null'", "rtp = '127.0.0.1:5004'", "rtp = '[::1]:5004'"})
    EXPECT_THAT(car_with("[direct]\ninterface = 'ocb0'\n[video]\n" + camera).error().message,
                HasSubstr("needs capture_delay_ms"));
}

TEST(CarConfig, ANetworkCameraNeedsItsDelayHoweverItsAddressIsSpelt) {
  const Result<CarConfig> config =
      car_with("[direct]\ninterface = 'ocb0'\n[video]\nsource = 'RTSP://camera/a'");
  EXPECT_THAT(config.error().message, HasSubstr("needs capture_delay_ms"));
}

TEST(CarConfig, NamesTheLineAndTheCause) {
  const std::string radio = "[direct]\ninterface = 'ocb0'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "needs the radio's interface"},
      {"http = 'localhost'\n" + radio, "car.toml:4: http"},
      {"[direct]\npeers = ['10.0.0.1']\n", "car.toml:5: "},
      {radio + "group = '10.0.0.1:7401'\n", "not a multicast address"},
      {radio + "[video]\nwidth = 641\n", "car.toml:7: "},
      {radio + "[video]\nsource = 'road'\nrtp = '127.0.0.1:5004'\n", "either source or rtp"},
      {radio + "[video]\nsource = 'rtsp://camera/main'\n", "needs capture_delay_ms"},
      {radio + "[video]\nsensor_count_bytes = [1.5]\n", "one to four offsets"},
      {radio + "[video]\nrtp = '[::1]:5004'\ncapture_delay_ms = 5\ndirect_sensor = true\n",
       "not for a network camera"},
      {radio + "[video]\nrtp = '0.0.0.0:5004'\n", "needs capture_delay_ms"},
      {radio + "[video]\nautostart = true\n", "needs source or rtp"},
      {radio + "[video]\nsensor_count_bytes = [1]\n", "goes with a V4L2 source"},
      {radio + "[video]\nrequire_reports = true\n", "goes with rtp or an rtsp:// source"},
      {radio + "[video]\nsource = 'road'\ninterface = 'eth0'\n", "goes with rtp or an rtsp:// source"},
      {radio + "[[outputs]]\nname = 'a'\nrtp = '127.0.0.1:6004'\nwidth = 640\n", "goes with raw"},
      {"gpsd_interface = 'eth0'\n" + radio, "goes with gpsd"},
      {radio + "[video]\nrtp = '[ff02::7]:5004'\ncapture_delay_ms = 5\n", "wider than one link"},
      {radio + "[cellular]\nbudget_percnt = 4\n", "budget_percnt"},
      {radio + "[[outputs]]\nname = 'a'\n[[outputs]]\nname = 'a'\n", "car.toml:9: "}};
  for (const auto& [text, cause] : cases) {
    const Result<CarConfig> config = car_with(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, HasSubstr(cause));
  }
}

TEST(ExampleConfigs, Load) {
  const std::filesystem::path folder = SIDELINK_EXAMPLES "/config";
  EXPECT_TRUE(load_car_config(folder / "car.toml", true));
  EXPECT_TRUE(load_relay_config(folder / "relay.toml"));
}

TEST(SiteChoice, ACarParkedOnABorderStaysAndOneThatDrivesOnMoves) {
  const wire::City city{.sites = wire::grid_sites(4)};
  const double border = city.sites[1].position->longitude / 2;
  SiteChoice choice(CarId{1}, SiteId{3});
  EXPECT_EQ(choice.site(city), SiteId{3});
  for (int fix = 0; fix < 10; ++fix) {
    choice.move_to({0, border + (fix % 2 == 0 ? -1e-4 : 1e-4)}, city);
    EXPECT_EQ(choice.site(city), SiteId{0});
  }
  choice.move_to({0, border + 1e-3}, city);
  EXPECT_EQ(choice.site(city), SiteId{1});
  choice.name(SiteId{2});
  EXPECT_EQ(choice.site(city), SiteId{2});
}

}  // namespace
}  // namespace sidelink::node
