// The view round a corner, as a car's software asks for it.
#include <gmock/gmock.h>
#include <sidelink/vehicle.h>

#include <atomic>
#include <cmath>
#include <thread>

#include "base/file.h"
#include "base/position.h"
#include "base/time.h"
#include "support/scratch_folder.h"

namespace sidelink {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(CornerInterface, ACarOnTheCrossStreetComesLabelledOnceOurTurnVouchesForIt) {
  const ScratchFolder folder;
  const std::string fleet = folder / "fleet";
  ASSERT_EQ(
      std::system(fmt::format("{} init {} --sites 3 --cars 2 >/dev/null", SIDELINK_PROGRAM, fleet).c_str()),
      0);
  std::string config = read_file(fleet + "/car-2.toml").value();
  config.erase(config.find("[[outputs]]"));
  ASSERT_TRUE(write_file_atomically(fleet + "/car-2.toml", config));
  std::atomic<int> labelled = 0;
  Vehicle other(fleet + "/car-1.toml");
  Vehicle ours(fleet + "/car-2.toml");
  ours.watch_corner({.on_frame = [&](const VideoFrame& frame) {
    labelled +=
        frame.image.i420[static_cast<size_t>(frame.image.width) * frame.image.height] > 170;  // violet
  }});

  // We wait 15 m south of the corner, and it 10 m east.
  const auto stand = [&](double speed, double altitude) {
    const auto place = [&](Vehicle& car, Offset offset, double heading) {
      const Position at = moved({48, 11}, offset);
      car.set_location({at.latitude, at.longitude, heading}, speed, std::chrono::steady_clock::now(), 0.5,
                       std::chrono::system_clock::now().time_since_epoch(), altitude);
    };
    place(ours, {0, -15}, 0);
    place(other, {10, 0}, 270);
  };
  const auto until = [&](const std::function<bool()>& holds) {
    for (int look = 0; look < 300 && !holds(); ++look) {
      std::this_thread::sleep_for(100ms);
      stand(0, NAN);
    }
    return holds();
  };
  stand(9, NAN);
  ASSERT_TRUE(until([&] { return std::string(ours.corner().reason).find("bridge") != std::string::npos; }));
  EXPECT_EQ(labelled, 0);
  ours.set_turn(SIDELINK_TURN_RIGHT, 15);
  ASSERT_TRUE(until([&] { return labelled > 0; }));
  EXPECT_EQ(ours.corner().car, 1);
  EXPECT_NEAR(ours.corner().metres_right, 10, 3);
  EXPECT_NEAR(ours.corner().degrees_right, -90, 1);

  const std::array<SidelinkPoint, 2> route{{{48, 11}, {48, 200}}};
  EXPECT_THAT([&] { ours.set_route(route); },
              ThrowsMessage<VehicleError>(HasSubstr("point 2 of the route: longitude")));
  EXPECT_THAT([&] { stand(0, 1e5); }, ThrowsMessage<VehicleError>(HasSubstr("altitude must be")));
  ours.set_route({});
  ours.stop_watching_corner();
  EXPECT_EQ(ours.corner().car, -1);
}

}  // namespace
}  // namespace sidelink
