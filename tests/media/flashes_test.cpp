// WCAG 2.2's limit on flashes (2.3.1), measured on the pixels of a screen whose view comes and goes.
#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <deque>
#include <random>

#include "media/codec/plain_vp8_encoder.h"
#include "media/decoding/key_picture.h"
#include "media/display/display.h"
#include "media/display/flash_guard.h"
#include "media/display/overlay.h"
#include "media/rtp/lost_view.h"
#include "media/rtp/rtp_output.h"
#include "media/sources/road.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSize{640, 360};
constexpr Duration kFrameGap = 33'333us;
constexpr double kAreaMax = 0.25;  // of any 10 degrees of the view, which is a third of the screen each way

// A point flashes if it has changed back and forth more than three times in the last second. Any change to or
// from a saturated red counts with those of luminance, which is stricter than WCAG. By its letter, red
// flashes are counted apart, and need a change of over 0.2 in chromaticity.
class FlashMeter {
 public:
  void see(const Picture& picture, Instant at) {
    for (size_t i = 0; i < points_.size(); ++i)
      points_[i].see(
          light_at(picture, i % kColumns * kStep + i / kColumns % kStep, i / kColumns * kStep + i % kStep),
          at);
    for (int top = 0; top <= kRows * 2 / 3; top += 5)
      for (int left = 0; left <= kColumns * 2 / 3; left += 5) {
        worst_ = std::max(worst_, share_at(left, top, &Point::changes));
        by_the_letter_ = std::max(
            {by_the_letter_, share_at(left, top, &Point::general), share_at(left, top, &Point::reds)});
      }
  }
  double worst_area() const { return worst_; }
  double worst_area_by_the_letter() const { return by_the_letter_; }

 private:
  static constexpr int kStep = 8;
  static constexpr int kColumns = kSize.width / kStep;
  static constexpr int kRows = kSize.height / kStep;

  struct Light {
    double luminance = 0;
    bool saturated_red = false;
    std::complex<double> chromaticity;  // CIE 1976
  };
  struct Point {
    void see(Light light, Instant at) {
      const double change = light.luminance - extreme;
      if (change * way > 0) extreme = light.luminance;
      const bool turns = change * way <= 0 && std::abs(change) >= 0.1;
      if (turns) {
        way = change;
        extreme = light.luminance;
      }
      const Light was = std::exchange(last, light);
      if (was.saturated_red != light.saturated_red || turns) changes.push_back(at);
      if (turns) general.push_back(at);
      if ((was.saturated_red || light.saturated_red) && std::abs(light.chromaticity - was.chromaticity) > 0.2)
        reds.push_back(at);
      for (std::deque<Instant>* each : {&changes, &general, &reds})
        while (!each->empty() && at - each->front() > 1s) each->pop_front();
    }

    double extreme = 0;
    double way = 0;
    Light last;
    std::deque<Instant> changes;
    std::deque<Instant> general;
    std::deque<Instant> reds;
  };

  static Light light_at(const Picture& picture, size_t x, size_t y) {
    const auto linear = [](double value) {
      const double share = std::clamp(value / 255, 0.0, 1.0);
      return share <= 0.04045 ? share / 12.92 : std::pow((share + 0.055) / 1.055, 2.4);
    };
    const double luma = 1.164 * (picture.row(0, static_cast<int>(y))[x] - 16);
    const auto half_row = static_cast<int>(y / 2);
    const size_t half_column = x / 2;
    const double u = picture.row(1, half_row)[half_column] - 128;
    const double v = picture.row(2, half_row)[half_column] - 128;
    const double red = linear(luma + 1.596 * v);
    const double green = linear(luma - 0.392 * u - 0.813 * v);
    const double blue = linear(luma + 2.017 * u);
    const double luminance = 0.2126 * red + 0.7152 * green + 0.0722 * blue;
    const double cie_x = 0.4125 * red + 0.3576 * green + 0.1804 * blue;
    const double cie_z = 0.0193 * red + 0.1192 * green + 0.9503 * blue;
    return {luminance, red > 0.8 * (red + green + blue),
            std::complex(4 * cie_x, 9 * luminance) / (cie_x + 15 * luminance + 3 * cie_z + 1e-9)};
  }

  double share_at(int left, int top, std::deque<Instant> Point::*kind) const {
    int flashing = 0;
    int all = 0;
    for (int y = top; y < top + kRows / 3; ++y)
      for (int x = left; x < left + kColumns / 3; ++x, ++all)
        flashing += (points_[y * kColumns + x].*kind).size() > 6;
    return static_cast<double>(flashing) / all;
  }

  std::vector<Point> points_{size_t{kColumns} * kRows};
  double worst_ = 0;
  double by_the_letter_ = 0;
};

// The screen gets each frame for which `arrives` says so.
FlashMeter watched(const Picture& road, bool guarded, const std::function<bool(int)>& arrives) {
  FlashMeter meter;
  FlashGuard guard;
  Display display;
  const Picture lost = lost_view(kSize, "TROUBLE IN THE OTHER CAR");
  for (int frame = 0; frame < 150; ++frame) {
    const Instant now = Instant{1h} + frame * kFrameGap;
    if (const Instant due = display.next_wakeup(); display.tick(now)) {
      guard.note_lost(due);
      meter.see(lost, due);
    }
    if (!arrives(frame)) continue;
    Picture picture = road;
    const Overlay overlay{.coverage = {640, 360, {0, 160, 640, 96}, Narrowing::kLoss},
                          .caption = "CAR 17, 40 m AHEAD",
                          .warning = "THIS CAR HAS TURNED LEFT",
                          .dimmed = guarded && guard.dims(now),
                          .corner = CornerPlan{.camera = {20, 40}, .camera_heading = 90, .corner = 40}};
    draw_overlay(picture, overlay);
    display.note_shown(now);
    guard.note_shown(overlay.dimmed, now);
    meter.see(picture, now);
  }
  return meter;
}

double flashing_area(const Picture& road, bool guarded, const std::function<bool(int)>& arrives) {
  return watched(road, guarded, arrives).worst_area();
}

Picture day() { return *Road({kSize}).read().value(); }

Picture flat(Colour colour) {
  Picture picture(kSize);
  fill(picture, {0, 0, kSize.width, kSize.height}, colour);
  return picture;
}

bool every_sixth(int frame) { return frame % 6 == 0; }

TEST(Flashes, TheMeterSeesThoseOfAScreenWithNoGuard) {
  EXPECT_GT(flashing_area(day(), false, every_sixth), 0.9);
}

TEST(Flashes, NoPatternOfLossMakesAnyRoadFlash) {
  std::mt19937_64 random(87);
  for (const Picture& road : {day(), flat({16}), flat({235}), flat({210, 16, 146}), flat({145, 54, 34})}) {
    EXPECT_LT(flashing_area(road, true, every_sixth), kAreaMax);
    for (int trial = 0; trial < 6; ++trial) {
      int next = 0;
      const auto in_bursts = [&](int frame) {
        if (frame < next) return false;
        next = frame + static_cast<int>(random() % (1 + trial) == 0 ? 6 + random() % 3 : 1);
        return true;
      };
      EXPECT_LT(flashing_area(road, true, in_bursts), kAreaMax) << trial;
    }
  }
}

TEST(Flashes, OneLossDimsNothingAndASteadyViewIsBrightAgainAfterASecond) {
  FlashGuard guard;
  Instant now{1h};
  const auto lose_and_return = [&] {
    guard.note_lost(now += 184ms);
    const bool dimmed = guard.dims(now += 16ms);
    guard.note_shown(dimmed, now);
    return dimmed;
  };
  EXPECT_FALSE(lose_and_return());
  EXPECT_FALSE(lose_and_return());
  for (int loss = 0; loss < 20; ++loss) EXPECT_TRUE(lose_and_return());
  EXPECT_TRUE(guard.dims(now + 900ms));
  EXPECT_FALSE(guard.dims(now + 1s));
}

TEST(Flashes, ADimmedRoadKeepsHalfItsContrast) {
  for (int level = 16; level + 40 <= 222; ++level) {
    Picture picture = flat({static_cast<uint8_t>(level)});
    picture.row(0, 0)[0] = level + 40;
    dim(picture);
    EXPECT_EQ(picture.row(0, 0)[0] - picture.row(0, 0)[1], 20) << level;
  }
}

// A player of an RTP output. Each frame that `arrives` is a key frame of that road, which the car cannot dim.
// If the road changes, each notice is as pale as the road asked when it last came back.
struct PassedThrough {
  PassedThrough(const Picture& road, std::optional<uint8_t> pale, const std::function<bool(int)>& arrives,
                const std::function<Picture(int)>& changed = {}) {
    Bytes key = PlainVp8Encoder().encode(road, true).value().bytes;
    RtpOutput output(Codec::kVp8, 1);
    output.set_pale_level(pale);
    const Instant start{1h};
    output.tick(start - 2s);
    play(output, key, start - 2s);
    for (int frame = 0; frame < 120; ++frame) {
      const Instant now = start + frame * (kFrameGap + 1us);
      if (const Instant due = std::max(output.next_wakeup(), now - kFrameGap); output.next_wakeup() <= now) {
        output.tick(due);
        play(output, key, due);
      }
      if (!arrives(frame)) continue;
      ++given;
      if (changed) {
        key = PlainVp8Encoder().encode(changed(frame), true).value().bytes;
        if (!output.shows_road()) output.set_pale_level(pale_level_for(changed(frame)));
      }
      std::ignore = output.on_frame({.codec = Codec::kVp8,
                                     .number = static_cast<FrameNumber>(frame),
                                     .deadline = now + 10ms,
                                     .bytes = key},
                                    now);
      play(output, key, now);
    }
  }

  void play(RtpOutput& output, const Bytes& key, Instant at) {
    constexpr ptrdiff_t kHeaderBytes = 13;
    Bytes frame;
    for (const Bytes& packet : output.take_datagrams())
      frame.insert(frame.end(), packet.begin() + kHeaderBytes, packet.end());
    unchanged += frame == key ? 1 : 0;
    if (std::exchange(last, frame) == frame) return;
    meter.see(scaled_with_bars(decode_key_frame(Codec::kVp8, frame).value(), kSize), at);
  }

  FlashMeter meter;
  Bytes last;
  int given = 0;
  int unchanged = 0;
};

TEST(Flashes, VideoThatIsPassedThroughDoesNotFlashAndEachFrameGoesOutAsItCame) {
  EXPECT_GT(PassedThrough(day(), {}, every_sixth).meter.worst_area(), 0.9);
  std::mt19937_64 random(87);
  for (const Picture& road : {day(), flat({16}), flat({130}), flat({235}), flat({210, 16, 146})}) {
    for (int trial = 0; trial < 6; ++trial) {
      int next = 0;
      const auto in_bursts = [&](int frame) {
        if (frame < next) return false;
        next = frame + static_cast<int>(random() % (1 + trial) == 0 ? 6 + random() % (1 + trial) : 1);
        return true;
      };
      const PassedThrough player(road, pale_level_for(road), in_bursts);
      EXPECT_LT(player.meter.worst_area(), kAreaMax) << trial;
      EXPECT_EQ(player.unchanged, player.given) << trial;
    }
  }
}

// The lost view's own red is within 0.2 of every saturated one.
TEST(Flashes, ASaturatedRedRoadIsWithinTheLimitWhetherItIsDimmedOrPassedThrough) {
  const Colour pure{81, 90, 240};
  FlashMeter against_grey;
  for (int turn = 0; turn < 8; ++turn)
    against_grey.see(flat(turn % 2 == 0 ? pure : Colour{125}), Instant{1h} + turn * 100ms);
  EXPECT_GT(against_grey.worst_area_by_the_letter(), 0.9);
  for (const Colour red : {pure, Colour{49, 109, 184}, Colour{127, 64, 207}, Colour{94, 145, 231}}) {
    for (const int sky_rows : {0, 120}) {
      Picture road = flat(red);
      fill(road, {0, 0, kSize.width, sky_rows}, {220});
      EXPECT_LT(watched(road, true, every_sixth).worst_area_by_the_letter(), kAreaMax) << int{red.y};
      EXPECT_LT(PassedThrough(road, pale_level_for(road), every_sixth).meter.worst_area_by_the_letter(),
                kAreaMax)
          << int{red.y};
    }
  }
}

TEST(Flashes, ARoadThatIsPassedThroughMayHaveAnyLightAtEachReturn) {
  std::mt19937_64 random(87);
  for (int trial = 0; trial < 6; ++trial) {
    std::array<uint8_t, 20> levels{};
    for (uint8_t& level : levels) level = 16 + random() % 220;
    const auto road = [&](int frame) { return flat({levels.at(frame / 6)}); };
    EXPECT_LT(PassedThrough(road(0), {}, every_sixth, road).meter.worst_area_by_the_letter(), kAreaMax)
        << trial;
  }
}

// As at a tunnel's end, it brightens after the key frame by which its notice goes.
TEST(KnownBugOfFlashes, ARoadThatIsPassedThroughDoesNotFlashThoughItBrightensWhileItIsShown) {
  const auto road = [](int frame) {
    return flat({static_cast<uint8_t>(std::clamp(60 + 30 * (frame - 31), 60, 235))});
  };
  const PassedThrough player(
      road(0), {}, [](int frame) { return frame % 7 < 2; }, road);
  known_bug([&] { EXPECT_LT(player.meter.worst_area_by_the_letter(), kAreaMax); });
}

TEST(Flashes, NoNoticeIsPaleBesideADarkRoadWithALampOrMuchBrighterThanItsRoad) {
  Picture night = flat({40});
  fill(night, {300, 100, 40, 40}, {kWhite});
  EXPECT_FALSE(pale_level_for(night));
  for (const uint8_t level : {130, 180, 235}) {
    fill(night, {0, 0, kSize.width, 60}, {level});
    EXPECT_NEAR(pale_level_for(night).value(), level + 6, 7);
  }
}

TEST(Flashes, ALossAfterASteadyViewHasItsUsualNoticeAndSoHasOneThatLasts) {
  NoticeTurns turns;
  Instant now{1h};
  turns.note_road(now);
  EXPECT_FALSE(turns.note_notice(now += 1s, true));
  turns.note_road(now += 16ms);
  EXPECT_FALSE(turns.note_notice(now += kViewLostAfter, false));
  turns.note_road(now += 16ms);
  EXPECT_TRUE(turns.note_notice(now += kViewLostAfter, true));
  EXPECT_TRUE(turns.note_notice(now + 900ms, true));
  EXPECT_FALSE(turns.note_notice(now + 1s, true));
}

TEST(Flashes, AKeyFrameOfEitherCodecGivesItsRoadsLightAndOtherBytesAreRefused) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    const Bytes key = lost_view_frame(codec, false, {}, 180);
    EXPECT_NEAR(pale_level_for(decode_key_frame(codec, key).value()).value(), 186, 5);
    EXPECT_FALSE(decode_key_frame(codec, ByteView(key).first(8)));
  }
}

}  // namespace
}  // namespace sidelink::media
