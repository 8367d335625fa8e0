// The library as a car's software calls it, between two cars on loopback.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <sidelink/sidelink.h>
#include <sidelink/vehicle.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <map>
#include <numbers>
#include <span>
#include <thread>

#include "base/descriptor.h"
#include "base/time.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink {
namespace {

using testing::HasSubstr;

uint16_t free_port() {
  const int probe = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  auto* any = reinterpret_cast<sockaddr*>(&address);
  SIDELINK_ASSERT(bind(probe, any, length) == 0 && getsockname(probe, any, &length) == 0);
  close(probe);
  return ntohs(address.sin_port);
}

// A decoder for a made-up codec, whose frames say which they are and which they need.
struct Decoder {
  std::vector<bool> decoded = std::vector<bool>(256);
  std::atomic<int> shown = 0;
  std::atomic<int> keys = 0;
  std::atomic<int> wrong = 0;
  std::atomic<bool> fail_next = false;

  SidelinkViewer viewer(uint32_t codecs) {
    return {
        .user = this,
        .codecs = codecs,
        .on_decode = [](void* user,
                        const SidelinkFrame* frame) { return static_cast<Decoder*>(user)->decode(*frame); },
        .on_show = [](void* user, const SidelinkFrame*) { ++static_cast<Decoder*>(user)->shown; }};
  }

  bool decode(const SidelinkFrame& frame) {
    if (fail_next.exchange(false)) return false;
    const bool sound = frame.codec == SIDELINK_CODEC_AV1 && frame.image == nullptr &&
                       (frame.key || decoded[frame.bytes[1]]) &&
                       frame.deadline_ns <= sidelink_now_ns() + 50'000'000;
    wrong += sound ? 0 : 1;
    keys += frame.key ? 1 : 0;
    decoded[frame.bytes[0]] = true;
    decoded[(frame.bytes[0] + 128) % 256] = false;
    return true;
  }
};

class CInterface : public testing::Test {
 protected:
  void SetUp() override {
    const std::string fleet = folder_ / "fleet";
    ASSERT_EQ(
        std::system(fmt::format("{} init {} --sites 3 --cars 2 >/dev/null", SIDELINK_PROGRAM, fleet).c_str()),
        0);
    const std::array ports{free_port(), free_port()};
    for (const int car : {1, 2}) {
      const std::string config = fmt::format("{}/car-{}.toml", fleet, car);
      std::ofstream(config) << fmt::format(
          "city = 'city.toml'\nidentity = 'car-{0}.key'\ndata = 'data-{0}'\n"
          "[direct]\nlisten = '127.0.0.1:{1}'\npeers = ['127.0.0.1:{2}']\n[cellular]\nrepair = false\n",
          car, ports[car - 1], ports[2 - car]);
      SidelinkVehicle*& vehicle = car == 1 ? sender_ : receiver_;
      vehicle = sidelink_open(config.c_str());
      ASSERT_NE(vehicle, nullptr) << sidelink_error();
    }
  }

  void TearDown() override {
    sidelink_close(sender_);
    sidelink_close(receiver_);
  }

  // Encodes as advised, 30 times a second.
  template <typename Done>
  testing::AssertionResult stream_until(Done done) {
    for (int picture = 0; picture < 900 && !done(); ++picture) {
      std::this_thread::sleep_for(33ms);
      const int64_t capture = sidelink_now_ns();
      if ((counts_ && !sidelink_set_sensor_count(sender_, capture, ++exposures_, 32)) ||
          !sidelink_advise(sender_, capture, &advice_))
        return testing::AssertionFailure() << sidelink_error();
      if (!advice_.watched) continue;
      const uint32_t distance = advice_.safe == 0 ? 0 : std::countr_zero(advice_.safe) + 1;
      std::vector<uint8_t> frame(advice_.bytes);
      frame[0] = sent_;
      frame[1] = sent_++ - distance;
      before_sending_(capture, frame[0]);
      if (!sidelink_send_encoded(sender_, frame.data(), frame.size(), capture, distance))
        return testing::AssertionFailure() << sidelink_error();
    }
    return done() ? testing::AssertionSuccess() : testing::AssertionFailure() << "gave up waiting";
  }

  static SidelinkStatus status_of(SidelinkVehicle* vehicle) {
    SidelinkStatus status{};
    EXPECT_TRUE(sidelink_status(vehicle, &status));
    return status;
  }

  static std::string refusal(bool succeeded) { return succeeded ? "it succeeded" : sidelink_error(); }

  const SidelinkEncoder encoder_{.codec = SIDELINK_CODEC_AV1};
  ScratchFolder folder_;
  Decoder decoder_;
  SidelinkVehicle* sender_ = nullptr;
  SidelinkVehicle* receiver_ = nullptr;
  SidelinkAdvice advice_{};
  bool counts_ = true;
  uint32_t exposures_ = 0;
  uint8_t sent_ = 0;
  std::function<void(int64_t capture, uint8_t number)> before_sending_ = [](int64_t, uint8_t) {};
};

TEST_F(CInterface, AFrameThatTheViewerDropsDoesNotCountAsShown) {
  static std::atomic<bool> dropping;
  dropping = true;
  SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_AV1);
  viewer.on_show = [](void* user, const SidelinkFrame* frame) {
    EXPECT_TRUE(!dropping || sidelink_drop_frame(frame));
    ++static_cast<Decoder*>(user)->shown;
  };
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_) && sidelink_watch(receiver_, 1, &viewer));
  ASSERT_TRUE(stream_until([&] { return decoder_.shown >= 5; }));
  EXPECT_TRUE(status_of(receiver_).watches[0].view_lost);
  dropping = false;
  EXPECT_TRUE(stream_until([&] { return !status_of(receiver_).watches[0].view_lost; }));
  const SidelinkFrame other{};
  EXPECT_THAT(refusal(sidelink_drop_frame(&other)), HasSubstr("only in the callback"));
}

TEST_F(CInterface, OwnBytesAndTheCaptureTimeBelongToTheirFrame) {
  static std::array<std::atomic<int64_t>, 256> captures;
  before_sending_ = [&](int64_t capture, uint8_t number) {
    captures[number] = capture;
    const std::vector<uint8_t> own(129, number);
    EXPECT_THAT(refusal(sidelink_set_frame_bytes(sender_, capture, own.data(), 129)), HasSubstr("up to 128"));
    EXPECT_TRUE(number % 2 == 0 || sidelink_set_frame_bytes(sender_, capture, own.data(), 128));
  };
  SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_AV1);
  viewer.on_show = [](void* user, const SidelinkFrame* frame) {
    SidelinkScene scene{};
    EXPECT_TRUE(sidelink_frame_scene(frame, &scene));
    const uint8_t number = frame->bytes[0];
    EXPECT_EQ(std::vector(scene.own, scene.own + scene.own_size),
              std::vector<uint8_t>(number % 2 * 128, number));
    EXPECT_NEAR(scene.capture_ns - captures[number], -7'000'000, 8'000'000);
    EXPECT_FALSE(scene.has_camera || scene.has_location);
    ++static_cast<Decoder*>(user)->shown;
  };
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_) && sidelink_watch(receiver_, 1, &viewer));
  EXPECT_TRUE(stream_until([&] { return decoder_.shown >= 10; }));
}

TEST_F(CInterface, ACamerasPictureIsRefusedUnlessItsPlanesHoldIt) {
  const std::vector<uint8_t> luma(80 * 31 + 64);
  const std::vector<uint8_t> colour(96 * 15 + 64);
  const auto refusal_of = [&](auto change) {
    SidelinkPicture picture{
        SIDELINK_NV12, 64, 32, {{luma.data(), luma.size(), 80}, {colour.data(), colour.size(), 96}}};
    change(picture);
    return refusal(sidelink_send_picture(sender_, &picture, sidelink_now_ns()));
  };
  EXPECT_EQ(refusal_of([](auto&) {}), "it succeeded");
  EXPECT_EQ(refusal_of([](auto& it) { --it.planes[1].size; }), "plane 1 needs 1504 bytes, and has 1503");
  EXPECT_EQ(refusal_of([](auto& it) { it.format = SIDELINK_I420; }), "plane 2 is NULL");
  EXPECT_THAT(refusal_of([](auto& it) { it.format = SIDELINK_YUYV; }),
              HasSubstr("from 128 to 65536, not 80"));
  EXPECT_THAT(refusal_of([](auto& it) { it.planes[0].stride = -80; }), HasSubstr("stride of plane 0"));
  EXPECT_THAT(refusal_of([](auto& it) { it.width = 63; }), HasSubstr("63"));
  EXPECT_THAT(refusal_of([](auto& it) { std::memset(&it.format, 0xff, sizeof it.format); }),
              HasSubstr("not a format"));
  EXPECT_THAT(refusal_of([](auto& it) { std::memset(&it.matrix, 1, sizeof it.matrix); }),
              HasSubstr("not a colour matrix"));
}

TEST_F(CInterface, MayBeCalledFromSeveralThreadsWhileVideoFlows) {
  std::vector<uint8_t> pixels(320 * 180 * 3 / 2);
  for (size_t at = 0; at < pixels.size(); ++at) pixels[at] = static_cast<uint8_t>(at % 320 * (at / 2560) / 8);
  const SidelinkImage image{320, 180, pixels.data(), pixels.size()};
  const auto again_and_again = [](auto work) {
    return std::jthread([work](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(33ms))
        EXPECT_TRUE(work()) << sidelink_error();
    });
  };
  const SidelinkViewer viewer = decoder_.viewer(0);
  const SidelinkViewer idle{};
  const SidelinkHorizon horizon{0.5, 0.5};
  const std::array threads{
      again_and_again([&] {
        ++pixels[pixels.size() / 3];  // or the camera has frozen
        return sidelink_send_image(sender_, &image, sidelink_now_ns());
      }),
      again_and_again([&] { return sidelink_set_horizon(sender_, &horizon) && sidelink_reload(sender_); }),
      again_and_again([&] { return status_of(sender_).car == 1 && status_of(receiver_).car == 2; }),
      again_and_again(
          [&] { return sidelink_watch_ahead(receiver_, &idle) && sidelink_stop_watching_ahead(receiver_); })};
  for (int round = 0; round < 3; ++round) {
    const int before = decoder_.shown;
    ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
    for (int waits = 0; waits < 900 && decoder_.shown < before + 3; ++waits)
      std::this_thread::sleep_for(33ms);
    ASSERT_TRUE(sidelink_stop_watching(receiver_, 1));
    const int shown = decoder_.shown;
    EXPECT_GE(shown, before + 3);
    ASSERT_TRUE(sidelink_stop_streaming(sender_));
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(decoder_.shown, shown);
  }
}

TEST_F(CInterface, APictureThatHasFrozenIsWithheldUntilItChanges) {
  std::vector<uint8_t> pixels(320 * 180 * 3 / 2);
  for (size_t at = 0; at < pixels.size(); ++at) pixels[at] = static_cast<uint8_t>(at % 320 * (at / 2560) / 8);
  const SidelinkImage image{320, 180, pixels.data(), pixels.size()};
  const SidelinkViewer viewer = decoder_.viewer(0);
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  for (const SidelinkRowWaiter waiter : {SidelinkRowWaiter{}, +[](void*, int rows) { return rows; }}) {
    const auto shown_of = [&](int pictures, uint8_t noise) {
      const int before = decoder_.shown;
      for (int sent = 0; sent < pictures && decoder_.shown < before + 10; ++sent) {
        pixels[pixels.size() / 3] += noise;
        ++pixels[0];  // a printed counter goes on
        EXPECT_TRUE(sidelink_send_rows(sender_, &image, sidelink_now_ns(), waiter, nullptr));
        std::this_thread::sleep_for(33ms);
      }
      return decoder_.shown - before;
    };
    EXPECT_GE(shown_of(900, 1), 10);
    shown_of(10, 0);
    EXPECT_EQ(shown_of(20, 0), 0);
  }
}

// Counts the frames that are shown with the mark, and without.
struct Marks {
  std::atomic<int> unverified = 0;
  std::atomic<int> live = 0;

  SidelinkViewer viewer() {
    return {.user = this,
            .codecs = 1 << SIDELINK_CODEC_AV1,
            .on_decode =
                [](void*, const SidelinkFrame* frame) {
                  SidelinkFrameDetails details{};
                  return sidelink_frame_details(frame, &details);
                },
            .on_show =
                [](void* user, const SidelinkFrame* frame) {
                  SidelinkFrameDetails details{};
                  EXPECT_TRUE(sidelink_frame_details(frame, &details));
                  auto& marks = *static_cast<Marks*>(user);
                  ++(std::string_view(details.warning).empty() ? marks.live : marks.unverified);
                }};
  }
};

TEST_F(CInterface, OnlyTheSensorsCountProvesAStillSceneOrAnEncodersFramesLive) {
  std::vector<uint8_t> pixels(320 * 180 * 3 / 2);
  for (size_t at = 0; at < pixels.size(); ++at) pixels[at] = static_cast<uint8_t>(at % 320 * (at / 2560) / 8);
  const SidelinkImage image{320, 180, pixels.data(), pixels.size()};
  Marks marks;
  const SidelinkViewer viewer = marks.viewer();
  for (const bool encodes : {false, true}) {
    SCOPED_TRACE(encodes);
    ASSERT_TRUE(!encodes || sidelink_start_encoded(sender_, &encoder_));
    ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
    uint32_t count = 250;
    const auto film = [&](int pictures, std::optional<uint32_t> step, const std::atomic<int>& until) {
      for (const int before = until; pictures-- > 0 && until < before + 10;
           std::this_thread::sleep_for(33ms)) {
        const int64_t capture = sidelink_now_ns();
        EXPECT_TRUE(!step || sidelink_set_sensor_count(sender_, capture, (count += *step) % 256, 8));
        ++pixels[pixels.size() / 3 + pictures];
        EXPECT_TRUE(encodes ? sidelink_advise(sender_, capture, &advice_) &&
                                  (!advice_.watched ||
                                   sidelink_send_encoded(sender_, pixels.data(), 9000, capture, 0))
                            : sidelink_send_image(sender_, &image, capture));
      }
    };
    marks.live = marks.unverified = 0;
    film(900, {}, marks.unverified);
    EXPECT_GE(marks.unverified, 10);
    EXPECT_EQ(marks.live, 0);
    film(900, 1, marks.live);
    EXPECT_GE(marks.live, 10);
    film(3, 0, marks.live);
    marks.live = marks.unverified = 0;
    film(10, 0, marks.live);
    EXPECT_EQ(marks.live + marks.unverified, 0);
    EXPECT_THAT(status_of(sender_).source_trouble, HasSubstr("has frozen"));
    ASSERT_TRUE(sidelink_stop_watching(receiver_, 1) && sidelink_stop_streaming(sender_));
  }
  EXPECT_THAT(refusal(sidelink_set_sensor_count(sender_, 0, 0, 4)), HasSubstr("8 to 32 bits"));
}

// Its encoder gives no count, so every frame is unverified.
class OwnDecoder : public CInterface, public testing::WithParamInterface<SidelinkCodec> {
 protected:
  void watch(SidelinkCodec codec) {
    counts_ = false;
    const SidelinkEncoder encoder{.codec = codec, .chained = true};
    const SidelinkViewer viewer{
        .user = this,
        .codecs = 1U << codec,
        .on_decode =
            [](void* user, const SidelinkFrame* frame) {
              auto& test = *static_cast<OwnDecoder*>(user);
              ++test.decoded_;
              SidelinkFrameDetails details{};
              return !test.reads_details_ || sidelink_frame_details(frame, &details);
            },
        .on_show = [](void* user, const SidelinkFrame*) { ++static_cast<OwnDecoder*>(user)->shown_; }};
    ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder) && sidelink_watch(receiver_, 1, &viewer));
    ASSERT_TRUE(stream_until([&] { return decoded_ > 10; }));
  }
  void stop() { ASSERT_TRUE(sidelink_stop_watching(receiver_, 1)); }

  std::atomic<bool> reads_details_ = false;
  std::atomic<int> decoded_ = 0;
  std::atomic<int> shown_ = 0;
};

TEST_P(OwnDecoder, ShowsUnverifiedFramesOnlyOnceItReadsTheWarning) {
  watch(GetParam());
  EXPECT_TRUE(stream_until([&] {
    return shown_ > 0 ||
           testing::Value(status_of(receiver_).watches[0].reason, HasSubstr("sidelink_frame_details()"));
  }));
  EXPECT_EQ(shown_, 0);
  reads_details_ = true;
  EXPECT_TRUE(stream_until([&] { return shown_ > 5; }));
  stop();
}

TEST_F(OwnDecoder, ShowsACarThatFacesAnotherWayOnlyOnceItReadsTheWarning) {
  watch(SIDELINK_CODEC_H264);
  counts_ = true;
  ASSERT_TRUE(stream_until([&] { return shown_ > 0; }));
  const int64_t began = sidelink_now_ns();
  const auto part = [&] {
    const int64_t now = sidelink_now_ns();
    const double degrees = 9e-9 * static_cast<double>(now - began) / 111'200;
    const SidelinkLocation east{0, degrees, 90, 9, now};
    const SidelinkLocation north{degrees, 0, 0, 9, now};
    return sidelink_set_location(sender_, &east) && sidelink_set_location(receiver_, &north);
  };
  EXPECT_TRUE(stream_until([&] {
    return part() &&
           testing::Value(status_of(receiver_).watches[0].reason, HasSubstr("not show the road ahead"));
  }));
  shown_ = 0;
  reads_details_ = true;
  EXPECT_TRUE(stream_until([&] { return part() && shown_ > 5; }));
  stop();
}

INSTANTIATE_TEST_SUITE_P(Codecs, OwnDecoder,
                         testing::Values(SIDELINK_CODEC_H264, SIDELINK_CODEC_VP8, SIDELINK_CODEC_AV1));

TEST_F(CInterface, AMovingCarWithholdsFramesThatHaveNoCountAndSaysWhatToCall) {
  Marks marks;
  const SidelinkViewer viewer = marks.viewer();
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_) && sidelink_watch(receiver_, 1, &viewer));
  const int64_t began = sidelink_now_ns();
  const auto drive = [&] {
    const int64_t now = sidelink_now_ns();
    const SidelinkLocation fix{48 + 20e-9 * static_cast<double>(now - began) / 111'200, 11, 0, 20, now};
    return sidelink_set_location(sender_, &fix);
  };
  EXPECT_TRUE(stream_until([&] { return drive() && marks.live > 10; }));
  counts_ = false;
  EXPECT_TRUE(stream_until([&] {
    return drive() && (marks.unverified > 0 || testing::Value(status_of(sender_).source_trouble,
                                                              HasSubstr("sidelink_set_sensor_count()")));
  }));
  EXPECT_FALSE(advice_.watched);
  EXPECT_THAT(refusal(sidelink_send_encoded(sender_, &sent_, 1, sidelink_now_ns(), 0)),
              HasSubstr("withheld"));
  counts_ = true;
  marks.live = 0;
  EXPECT_TRUE(stream_until([&] { return drive() && marks.live > 10; }));
  EXPECT_EQ(marks.unverified, 0);
  EXPECT_TRUE(sidelink_stop_watching(receiver_, 1));
}

// It has no on_decode.
TEST_F(CInterface, AViewerInCppReadsTheWarningOfAFrameThatIsWithheld) {
  sidelink_close(std::exchange(receiver_, nullptr));
  std::atomic<int> labelled = 0;
  Vehicle receiver(folder_ / "fleet/car-2.toml");
  receiver.watch(1,
                 {.on_frame = [&](const VideoFrame&) { labelled += *frame_details().warning != 0 ? 1 : 0; },
                  .on_reference = [](std::span<const uint8_t>) { frame_details(); }});
  counts_ = false;
  const SidelinkEncoder encoder{.codec = SIDELINK_CODEC_H264, .chained = true};
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder));
  EXPECT_TRUE(stream_until([&] { return labelled > 5; }));
}

TEST_F(CInterface, MaskingLabelsAPictureThatHasNoCount) {
  const SidelinkEncoder encoder{.codec = SIDELINK_CODEC_AV1};
  const SidelinkCoverage whole{320, 180, 0, 0, 320, 180};
  const auto marks = [&] {
    const std::vector<uint8_t> plain(320 * 180 * 3 / 2, 100);
    std::vector<uint8_t> pixels = plain;
    EXPECT_TRUE(sidelink_mask(pixels.data(), pixels.size(), &whole));
    return pixels != plain;
  };
  ASSERT_TRUE(sidelink_start_narrowing(sender_, &encoder));
  for (const bool counted : {false, true, false}) {
    const int64_t capture = sidelink_now_ns();
    ASSERT_TRUE(!counted || sidelink_set_sensor_count(sender_, capture, 1, 8));
    ASSERT_TRUE(sidelink_advise(sender_, capture, &advice_));
    EXPECT_EQ(marks(), !counted);
  }
  ASSERT_TRUE(sidelink_stop_streaming(sender_));
  EXPECT_FALSE(marks());
}

TEST_F(CInterface, AnOldBufferIsNotShownEvenTheFirstTime) {
  struct Screen {
    std::atomic<int> shown = 0;
    std::atomic<int> marked = 0;
  } screen;
  const SidelinkViewer viewer{.user = &screen, .on_show = [](void* user, const SidelinkFrame* frame) {
                                ++static_cast<Screen*>(user)->shown;
                                static_cast<Screen*>(user)->marked +=
                                    frame->image->i420[90 * 320] > 200 ? 1 : 0;
                              }};
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  unsigned next = 0;
  for (const SidelinkRowWaiter waiter : {SidelinkRowWaiter{}, +[](void*, int rows) { return rows; }}) {
    const auto send = [&](unsigned number, bool marked) {
      std::vector<uint8_t> pixels(320 * 180 * 3 / 2);
      for (unsigned at = 0; at < pixels.size(); ++at) {
        const unsigned block = (at % 320 + 8 * number) / 8 * 67 + at / 2560;
        pixels[at] = marked && at % 320 < 32 ? 235 : block * block * 2654435761U >> 25;
      }
      const SidelinkImage image{320, 180, pixels.data(), pixels.size()};
      EXPECT_TRUE(sidelink_send_rows(sender_, &image, sidelink_now_ns(), waiter, nullptr))
          << sidelink_error();
      std::this_thread::sleep_for(33ms);
    };
    const auto show = [&](int pictures) {
      const int wanted = screen.shown + pictures;
      for (int sent = 0; sent < 900 && screen.shown < wanted; ++sent) send(next++, false);
      EXPECT_GE(screen.shown, wanted);
    };
    show(40);
    const unsigned old = next++;
    send(old, true);
    for (int sent = 0; sent < 8; ++sent) send(next++, false);
    screen.marked = 0;
    send(old, true);
    show(5);
    EXPECT_EQ(screen.marked, 0);
  }
  ASSERT_TRUE(sidelink_stop_watching(receiver_, 1));
}

TEST_F(CInterface, APictureIsShrunkToTheConfigsSize) {
  std::atomic<int> width = 0;
  const SidelinkViewer viewer{.user = &width, .on_show = [](void* user, const SidelinkFrame* frame) {
                                *static_cast<std::atomic<int>*>(user) = frame->image->width;
                              }};
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  std::vector<uint8_t> pixels(2560 * 64 * 3 / 2);
  for (size_t at = 0; at < pixels.size(); ++at) pixels[at] = static_cast<uint8_t>(at % 320 * (at / 2560) / 8);
  const SidelinkImage image{2560, 64, pixels.data(), pixels.size()};
  for (int sent = 0; sent < 900 && width == 0; ++sent, pixels[pixels.size() / 3] += 4) {
    ASSERT_TRUE(sidelink_send_image(sender_, &image, sidelink_now_ns())) << sidelink_error();
    std::this_thread::sleep_for(33ms);
  }
  ASSERT_TRUE(sidelink_stop_watching(receiver_, 1));
  EXPECT_EQ(width, 1280);
}

TEST_F(CInterface, SaysWhichCarIsAheadAndHowFarFromFixesWithNoHeading) {
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  const SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_AV1);
  ASSERT_TRUE(sidelink_watch_ahead(receiver_, &viewer));
  int64_t car = 0;
  double metres = 0;
  ASSERT_TRUE(sidelink_car_ahead(receiver_, &car, &metres));
  EXPECT_EQ(car, -1);

  const int64_t began = sidelink_now_ns();
  const auto drive_south = [&](SidelinkVehicle* vehicle, double start) {
    const int64_t now = sidelink_now_ns();
    const SidelinkLocation fix{-(start + 15e-9 * static_cast<double>(now - began)) / 111'320, 0, NAN, -1,
                               now};
    return sidelink_set_fix(vehicle, &fix, 0.5);
  };
  ASSERT_TRUE(stream_until([&] {
    return drive_south(sender_, 30) && drive_south(receiver_, 0) && decoder_.shown > 0 &&
           sidelink_car_ahead(receiver_, &car, &metres) && car == 1;
  }));
  EXPECT_NEAR(metres, 30, 3);

  const SidelinkLocation fix{.fix_ns = sidelink_now_ns()};
  EXPECT_THAT(refusal(sidelink_set_fix(sender_, &fix, -1)), HasSubstr("accuracy must be"));
  EXPECT_TRUE(sidelink_set_timed_fix(sender_, &fix, NAN, 1'000'000'000));
  EXPECT_THAT(refusal(sidelink_set_timed_fix(sender_, &fix, 1, -1'000'000)), HasSubstr("time must"));
}

const std::shared_ptr<spdlog::logger> kLoggerAtStart = spdlog::default_logger();

TEST_F(CInterface, LeavesTheProgramsLogAlone) { EXPECT_EQ(spdlog::default_logger(), kLoggerAtStart); }

TEST_F(CInterface, DropsACarThatTurnsOffAtOnceIfItsVideoIsPassedThrough) {
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  const SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_AV1);
  ASSERT_TRUE(sidelink_watch_ahead(receiver_, &viewer));

  // Both drive east at 10 m/s. The one that is 80 m ahead turns right on a radius of 8 m.
  const int64_t began = sidelink_now_ns();
  const auto driven = [&](int64_t now) { return 10e-9 * static_cast<double>(now - began); };
  double corner = INFINITY;
  const auto drive = [&](SidelinkVehicle* vehicle, double start) {
    const int64_t now = sidelink_now_ns();
    const double past = std::max(0.0, start + driven(now) - corner);
    const double angle = std::min(past / 8, std::numbers::pi / 2);
    const double east = start + driven(now) - past + 8 * std::sin(angle);
    const double south = 8 - 8 * std::cos(angle) + past - 8 * angle;
    const SidelinkLocation fix{-south / 111'320, east / 111'320, 90 + angle * 180 / std::numbers::pi, 10,
                               now};
    return sidelink_set_fix(vehicle, &fix, 0.5);
  };
  const auto ahead = [&] {
    int64_t car = 0;
    double metres = 0;
    EXPECT_TRUE(drive(sender_, 80) && drive(receiver_, 0) && sidelink_car_ahead(receiver_, &car, &metres));
    return car;
  };
  ASSERT_TRUE(stream_until([&] { return ahead() == 1 && decoder_.shown > 0; }));
  corner = 80 + driven(sidelink_now_ns());
  ASSERT_TRUE(stream_until([&] { return ahead() == -1; }));
  EXPECT_LT(80 + driven(sidelink_now_ns()) - corner, 70) << "it was kept as if it had a warning";
}

TEST_F(CInterface, CarriesAnyCodecOnlyWhileWatchedAndMendsAFailedDecoder) {
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  SidelinkOffer offer{};
  size_t count = 0;
  ASSERT_TRUE(stream_until([&] { return sidelink_offers(receiver_, &offer, 1, &count) && count == 1; }));
  EXPECT_EQ(offer.car, 1U);
  EXPECT_EQ(offer.codec, SIDELINK_CODEC_AV1);
  EXPECT_EQ(sent_, 0);

  const SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_AV1);
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  ASSERT_TRUE(
      stream_until([&] { return decoder_.shown >= 10 && (advice_.safe & 1) != 0 && !advice_.small; }));
  EXPECT_NEAR(advice_.bytes, 4e6 / 8 / 30, 2000);
  EXPECT_EQ(status_of(sender_).receivers, 1U);
  EXPECT_EQ(status_of(receiver_).watches[0].state, SIDELINK_WATCHING);

  decoder_.fail_next = true;
  ASSERT_TRUE(stream_until([&] { return !decoder_.fail_next; }));
  ASSERT_TRUE(stream_until([&, shown = decoder_.shown + 5] { return decoder_.shown > shown; }));
  EXPECT_GE(decoder_.keys, 2);
  EXPECT_EQ(decoder_.wrong, 0);

  ASSERT_TRUE(sidelink_stop_watching(receiver_, 1));
  EXPECT_TRUE(stream_until([&] { return !advice_.watched; }));
}

// Puts frames together from their pieces, each of which is filled with its index.
struct PieceDecoder {
  std::map<uint32_t, std::vector<uint8_t>> pieces;
  std::atomic<int> shown = 0;
  std::atomic<int> wrong = 0;

  void take(const SidelinkPiece& piece) {
    if (piece.begins_frame) pieces.clear();
    wrong += pieces.emplace(piece.index, std::vector(piece.bytes, piece.bytes + piece.size)).second ? 0 : 1;
  }

  void show(const SidelinkFrame& frame) {
    std::vector<uint8_t> joined;
    for (const auto& [index, bytes] : pieces) joined.insert(joined.end(), bytes.begin(), bytes.end());
    SidelinkFrameDetails details{};
    const bool sound = pieces.size() == 3 && std::ranges::equal(joined, std::span(frame.bytes, frame.size)) &&
                       sidelink_frame_details(&frame, &details) && details.car == 1 &&
                       details.coverage.picture_width == 1280 && details.coverage.height < 720 &&
                       details.coverage.cause == SIDELINK_NARROWING_HARD_PICTURE;
    ++(sound ? shown : wrong);
  }
};

TEST_F(CInterface, AnEncoderNarrowsAndSendsPiecesWhichADecoderTakes) {
  PieceDecoder decoder;
  const SidelinkViewer viewer{.user = &decoder,
                              .codecs = 1 << SIDELINK_CODEC_AV1,
                              .on_show = [](void* user, const SidelinkFrame* frame) {
                                static_cast<PieceDecoder*>(user)->show(*frame);
                              }};
  ASSERT_TRUE(sidelink_watch_pieces(receiver_, 1, &viewer, [](void* user, const SidelinkPiece* piece) {
    static_cast<PieceDecoder*>(user)->take(*piece);
  }));
  ASSERT_TRUE(sidelink_start_narrowing(sender_, &encoder_));
  const SidelinkHorizon horizon{0.25, 0.75};
  ASSERT_TRUE(sidelink_set_horizon(sender_, &horizon));
  const SidelinkImage size{1280, 720};
  SidelinkCoverage coverage{};
  for (int picture = 0; picture < 900 && decoder.shown < 10; ++picture) {
    std::this_thread::sleep_for(33ms);
    const int64_t capture = sidelink_now_ns();
    ASSERT_TRUE(sidelink_set_sensor_count(sender_, capture, picture, 32));
    ASSERT_TRUE(sidelink_advise(sender_, capture, &advice_));
    if (!advice_.watched) continue;
    ASSERT_TRUE(sidelink_advise_coverage(sender_, &size, 0.05, &coverage)) << sidelink_error();
    ASSERT_TRUE(sidelink_declare_coverage(sender_, &coverage));
    for (uint8_t index = 0; index < 3; ++index) {
      const std::vector<uint8_t> bytes(2500, index);
      const auto send = index < 2 || picture % 2 == 0 ? sidelink_send_piece : sidelink_send_encoded;
      ASSERT_TRUE(send(sender_, bytes.data(), bytes.size(), capture, 0));
      std::this_thread::sleep_for(1ms);
    }
    // The last piece may be empty, and then needs no bytes to point at.
    ASSERT_TRUE(picture % 2 != 0 || sidelink_send_encoded(sender_, nullptr, 0, capture, 0))
        << sidelink_error();
  }
  SidelinkCoverage sent{};
  EXPECT_TRUE(sidelink_sent_coverage(sender_, &sent));
  int64_t shift_ns = 1;
  EXPECT_TRUE(sidelink_advise_trigger(sender_, &shift_ns));
  EXPECT_EQ(shift_ns, 0) << "a lone stream has no reason to move";
  ASSERT_TRUE(sidelink_stop_watching(receiver_, 1));
  EXPECT_GE(decoder.shown, 10);
  EXPECT_EQ(decoder.wrong, 0);
  EXPECT_EQ(sent.height, 160) << "no less, whatever the encoder says that it can show";
  EXPECT_TRUE(sent.width == 1280 && sent.y < 480 && 600 < sent.y + sent.height);
}

TEST_F(CInterface, RefusesBadWindowsAndPiecesWithTheCause) {
  const SidelinkEncoder fixed{.codec = SIDELINK_CODEC_AV1, .fixed_size = true};
  EXPECT_THAT(refusal(sidelink_start_narrowing(sender_, &fixed)), HasSubstr("fixed size"));
  const SidelinkHorizon horizon{0.5, NAN};
  EXPECT_THAT(refusal(sidelink_set_horizon(sender_, &horizon)), HasSubstr("from 0 to 1"));
  ASSERT_TRUE(sidelink_start_narrowing(sender_, &encoder_));
  const int64_t now = sidelink_now_ns();
  ASSERT_TRUE(sidelink_advise(sender_, now, &advice_));
  const SidelinkImage size{1280, 720};
  SidelinkCoverage coverage{1280, 720, 1200, 0, 96, 64};
  EXPECT_THAT(refusal(sidelink_declare_coverage(sender_, &coverage)), HasSubstr("not inside"));
  EXPECT_THAT(refusal(sidelink_advise_coverage(sender_, &size, 1, &coverage)),
              HasSubstr("horizon must be given"));
  std::vector<uint8_t> bytes(600'000);
  coverage.x = 0;
  EXPECT_THAT(refusal(sidelink_mask(bytes.data(), bytes.size(), &coverage)), HasSubstr("1382400 bytes"));
  ASSERT_TRUE(sidelink_send_piece(sender_, bytes.data(), bytes.size(), now, 0));
  EXPECT_THAT(refusal(sidelink_send_encoded(sender_, bytes.data(), bytes.size(), now, 0)),
              HasSubstr("1 to 1000000 bytes"));
  EXPECT_THAT(refusal(sidelink_send_encoded(sender_, bytes.data(), 9, now - 1'000'000, 0)),
              HasSubstr("same capture time"));
  const SidelinkFrame frame{};
  SidelinkFrameDetails details{};
  EXPECT_THAT(refusal(sidelink_frame_details(&frame, &details)), HasSubstr("only in the callback"));
}

TEST_F(CInterface, ADecoderThatIsTooSlowIsNamedAtBothEnds) {
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  const SidelinkViewer viewer{.codecs = 1 << SIDELINK_CODEC_AV1,
                              .on_decode = [](void*, const SidelinkFrame*) {
                                std::this_thread::sleep_for(60ms);
                                return true;
                              }};
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  const auto names = [](std::string_view text) { return text.find("too slow for them") != text.npos; };
  EXPECT_TRUE(stream_until([&] {
    return names(status_of(receiver_).watches[0].reason) && names(status_of(sender_).source_trouble);
  }));
}

TEST_F(CInterface, AViewerWithoutTheDecoderIsToldWhy) {
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  const SidelinkViewer viewer = decoder_.viewer(1 << SIDELINK_CODEC_H265);
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  ASSERT_TRUE(stream_until([&] { return status_of(receiver_).watches[0].state == SIDELINK_REFUSED; }));
  EXPECT_THAT(status_of(receiver_).watches[0].reason, HasSubstr("car 1 sends av1"));
  EXPECT_EQ(decoder_.shown, 0);
}

TEST_F(CInterface, NoCallbackFollowsEitherOfTwoStopsAtOnce) {
  struct Calls {
    std::atomic<bool> showing = false;
    std::atomic<bool> stopped = false;
    std::atomic<int> after_stop = 0;
  } calls;
  const SidelinkViewer viewer{
      .user = &calls, .codecs = 1 << SIDELINK_CODEC_AV1, .on_show = [](void* user, const SidelinkFrame*) {
        Calls& noted = *static_cast<Calls*>(user);
        noted.showing = true;
        std::this_thread::sleep_for(300ms);
        noted.after_stop += noted.stopped ? 1 : 0;
      }};
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  ASSERT_TRUE(sidelink_watch(receiver_, 1, &viewer));
  ASSERT_TRUE(stream_until([&] { return calls.showing.load(); }));
  const auto stop = [&] { calls.stopped = sidelink_stop_watching(receiver_, 1); };
  {
    const std::jthread other(stop);
    stop();
  }
  EXPECT_EQ(calls.after_stop, 0);
}

TEST_F(CInterface, TheConfigsSourceIsNotSaidToStartWhileAnotherStreams) {
  const std::string config = folder_ / "fleet/car-1.toml";
  std::ofstream(config, std::ios::app) << "[video]\nsource = 'generated'\n";
  sidelink_close(sender_);
  sender_ = sidelink_open(config.c_str());
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  EXPECT_THAT(refusal(sidelink_start_streaming(sender_)), HasSubstr("stop that first"));
  ASSERT_TRUE(sidelink_stop_streaming(sender_));
  EXPECT_TRUE(sidelink_start_streaming(sender_) && sidelink_start_streaming(sender_));
}

TEST_F(CInterface, KeepsItsFilesWhenTheProgramChangesItsWorkingFolder) {
  const std::filesystem::path usual = std::filesystem::current_path();
  sidelink_close(sender_);
  std::filesystem::current_path(folder_ / "fleet");
  sender_ = sidelink_open("car-1.toml");
  std::filesystem::current_path(usual);
  EXPECT_TRUE(sidelink_reload(sender_)) << sidelink_error();
}

// Holds every descriptor that the process may have, but for a few.
class Shortage {
 public:
  explicit Shortage(size_t spare) {
    getrlimit(RLIMIT_NOFILE, &usual_);
    const rlimit low{256, usual_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &low);
    for (int each = 0; (each = dup(STDERR_FILENO)) >= 0;) held_.emplace_back(each);
    held_.resize(held_.size() - spare);
  }
  ~Shortage() { setrlimit(RLIMIT_NOFILE, &usual_); }
  Shortage(const Shortage&) = delete;
  Shortage& operator=(const Shortage&) = delete;

 private:
  rlimit usual_{};
  std::vector<Descriptor> held_;
};

TEST_F(CInterface, AShortageOfDescriptorsFailsTheCallAndNotTheProgram) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers' own checks need descriptors";
#endif
  const SidelinkViewer idle{};
  {
    const Shortage shortage(0);
    EXPECT_THAT(refusal(sidelink_watch(receiver_, 1, &idle)), HasSubstr("Too many open files"));
  }
  EXPECT_TRUE(sidelink_watch(receiver_, 1, &idle));
  sidelink_close(std::exchange(sender_, nullptr));
  for (size_t spare = 0; spare < 100 && sender_ == nullptr; ++spare) {
    const Shortage shortage(spare);
    sender_ = sidelink_open(std::string(folder_ / "fleet/car-1.toml").c_str());
  }
  EXPECT_NE(sender_, nullptr);
}

TEST_F(CInterface, RefusesBadCallsWithTheCause) {
  EXPECT_THAT(refusal(sidelink_open("absent.toml") != nullptr), HasSubstr("absent.toml"));
  EXPECT_THAT(refusal(sidelink_status(nullptr, nullptr)), HasSubstr("NULL"));
  const int64_t now = sidelink_now_ns();
  EXPECT_THAT(refusal(sidelink_advise(sender_, now, &advice_)), HasSubstr("has been started"));
  const SidelinkEncoder generated{.codec = SIDELINK_CODEC_GENERATED};
  EXPECT_THAT(refusal(sidelink_start_encoded(sender_, &generated)), HasSubstr("not an encoder's codec"));
  const SidelinkEncoder unchained{.codec = SIDELINK_CODEC_H264};
  EXPECT_THAT(refusal(sidelink_start_encoded(sender_, &unchained)), HasSubstr("long-term"));
  ASSERT_TRUE(sidelink_start_encoded(sender_, &encoder_));
  EXPECT_THAT(refusal(sidelink_start_encoded(sender_, &encoder_)), HasSubstr("stop that first"));

  const std::vector<uint8_t> bytes(1'000'001);
  const auto send = [&](size_t size, int64_t capture, uint32_t distance) {
    return refusal(sidelink_send_encoded(sender_, bytes.data(), size, capture, distance));
  };
  EXPECT_THAT(send(9, now, 0), HasSubstr("advice"));
  ASSERT_TRUE(sidelink_advise(sender_, now, &advice_));
  EXPECT_THAT(send(0, now, 0), HasSubstr("1 to 1000000 bytes"));
  EXPECT_THAT(send(bytes.size(), now, 0), HasSubstr("1 to 1000000 bytes"));
  EXPECT_THAT(send(9, now + 60'000'000'000, 0), HasSubstr("future"));
  EXPECT_THAT(send(9, now, 1), HasSubstr("at most 0 frames back"));
  EXPECT_EQ(send(9, now, 0), "it succeeded");
  ASSERT_TRUE(sidelink_advise(sender_, now, &advice_));
  EXPECT_THAT(send(9, now - 1'000'000, 1), HasSubstr("not captured after"));

  const SidelinkImage image{16, 16, bytes.data(), 100};
  EXPECT_THAT(refusal(sidelink_send_image(receiver_, &image, now)), HasSubstr("384 bytes, not 100"));
}

// OpenSSL has its texts only once somebody has initialised it, which this program has not.
const char* const kTextAtTheStart = ERR_lib_error_string(ERR_PACK(ERR_LIB_EVP, 0, 0));

TEST(TheLibrary, LoadingItLeavesOpenSslsOptionsToTheProgram) { EXPECT_EQ(kTextAtTheStart, nullptr); }

TEST(KnownBugOfTheLibrary, LoadingItLeavesOpenSslAsItWas) {
  known_bug([] { EXPECT_EQ(CRYPTO_set_mem_functions(nullptr, nullptr, nullptr), 1); });
}

}  // namespace
}  // namespace sidelink
