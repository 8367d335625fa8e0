// The library on a maker's sockets, through the example, on a stand-in for the maker's SDK.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <set>
#include <thread>

#include "cv2x_car.h"
#include "support/scratch_folder.h"
#include "wire/format.h"

namespace sidelink {
namespace {

using telux::cv2x::ICv2xRadioManager;
using telux::cv2x::LoopbackSocket;
using testing::HasSubstr;

class Cv2xExample : public testing::Test {
 protected:
  void SetUp() override {
    const std::string init =
        fmt::format("{} init {} --sites 3 --cars 2 >/dev/null", SIDELINK_PROGRAM, fleet_);
    ASSERT_EQ(std::system(init.c_str()), 0);
  }

  std::string config(int car, int window_ms = 10) {
    std::string path = fmt::format("{}/car-{}.toml", fleet_, car);
    std::ofstream(path) << fmt::format(R"(
      city = 'city.toml'
      identity = 'car-{0}.key'
      data = 'data-{0}'
      direct.slots = {{slot_ms = 0.5, block_bytes = 5900, window_ms = {1}, short_window_ms = 5}}
      cellular.repair = false
      video = {{source = 'road', width = 320, height = 180}})",
                                       car, window_ms);
    return path;
  }

  void open(int window_ms) {
    for (const int car : {0, 1}) {
      telux::cv2x::Cv2xFactory::getInstance().manager = modules_.at(car) =
          std::make_shared<ICv2xRadioManager>();
      cars_.at(car) = std::make_unique<Cv2xCar>(config(car + 1, window_ms), 1, 9000);
    }
    cars_[1]->car().watch(1, {.on_frame = [this](const VideoFrame&) { ++shown_; }});
    cars_[0]->car().start_streaming();
  }

  static void carry(const LoopbackSocket& from, const LoopbackSocket& to, std::set<wire::Kind>& kinds) {
    std::array<uint8_t, 1500> bytes{};
    for (ssize_t size = 0; (size = recv(from.getSock(), bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;) {
      kinds.insert(wire::kind_of(ByteView(bytes).first(size)).value());
      send(to.getSock(), bytes.data(), size, 0);
    }
  }

  bool run_until(const std::function<bool()>& holds) {
    for (const auto end = std::chrono::steady_clock::now() + 30s; !holds();
         std::this_thread::sleep_for(1ms)) {
      if (std::chrono::steady_clock::now() > end) return false;
      for (const int car : {0, 1}) {
        cars_.at(car)->follow_radio();
        carry(modules_.at(car)->radio->reserved_air, modules_.at(1 - car)->radio->antenna, reserved_);
        carry(modules_.at(car)->radio->event_air, modules_.at(1 - car)->radio->antenna, events_);
      }
    }
    return true;
  }

  bool sender_says(const std::string& words) {
    const SidelinkStatus status = cars_[0]->car().status();
    return (std::string(status.radio_trouble) + status.source_trouble).find(words) != std::string::npos;
  }

  ScratchFolder folder_;
  std::string fleet_ = folder_ / "fleet";
  std::atomic<int> shown_ = 0;
  std::array<std::shared_ptr<ICv2xRadioManager>, 2> modules_;
  std::array<std::unique_ptr<Cv2xCar>, 2> cars_;
  std::set<wire::Kind> reserved_;
  std::set<wire::Kind> events_;
};

TEST_F(Cv2xExample, StreamsOnTheReservedFlowAndOutlastsASuspension) {
  open(10);
  ASSERT_TRUE(run_until([&] { return shown_ >= 10; }));
  EXPECT_THAT(reserved_, testing::ElementsAre(wire::Kind::kVideo));
  EXPECT_TRUE(events_.contains(wire::Kind::kFeedback) && !events_.contains(wire::Kind::kVideo));
  EXPECT_GT(modules_[0]->radio->reservation.nbytesReserved, 4e6 / 8 / 30);
  EXPECT_LT(modules_[0]->radio->reservation.periodicityMs, 100);
  EXPECT_EQ(modules_[1]->radio->reservation.nbytesReserved, 100);

  modules_[0]->status = {telux::cv2x::Cv2xStatusType::SUSPENDED, telux::cv2x::Cv2xCauseType::TIMING};
  ASSERT_TRUE(run_until([&] { return sender_says("suspended: no GNSS timing"); }));
  modules_[0]->status.txStatus = telux::cv2x::Cv2xStatusType::ACTIVE;
  shown_ = 0;
  EXPECT_TRUE(run_until([&] { return shown_ >= 10 && !sender_says("suspended"); }));
}

TEST_F(Cv2xExample, NamesAWindowThatLeavesNoTime) {
  open(100);
  EXPECT_TRUE(run_until([&] { return sender_says("the radio leaves no time for a frame"); }));
}

TEST_F(Cv2xExample, RefusesSocketsThatCannotServe) {
  LoopbackSocket bound;
  LoopbackSocket connected;
  ASSERT_TRUE(connected.lead_to(bound));
  const auto refusal = [&](const SidelinkRadio& radio) -> std::string {
    return sidelink_open_on_radio(config(1).c_str(), &radio) == nullptr ? sidelink_error() : "";
  };
  const int good = connected.getSock();
  EXPECT_THAT(refusal({good, good, bound.getSock(), 1000}), HasSubstr("need 1232"));
  EXPECT_THAT(refusal({good, bound.getSock(), good, 1452}), HasSubstr("message_socket has no destination"));
  EXPECT_THAT(refusal({good, good, -1, 1452}), HasSubstr("receive_socket is not a datagram socket"));
}

}  // namespace
}  // namespace sidelink
