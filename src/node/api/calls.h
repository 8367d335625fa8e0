// What the files of the library's C interface share. Each call checks what comes in, and translates it to and
// from the car service.
#pragma once

#include <cstring>

#include "node/api/camera_pictures.h"
#include "node/api/sensor_counts.h"
#include "node/car/car_service.h"
#include "sidelink/sidelink.h"

struct SidelinkVehicle {
  sidelink::node::CarService::Handle service;
  sidelink::media::PictureFitter fitter;
  sidelink::Duration capture_delay;  // from the sensor to the times that the car's software gives
  std::mutex fitting;                // held until the fitter's picture has been sent
  sidelink::api::SensorCounts counts;
};

namespace sidelink::api {

inline thread_local std::string error_last;

// Runs a call's body, unless one of the pointers that it needs is null. No exception may reach a C caller.
template <typename Body>
bool attempt(std::initializer_list<const void*> needed, Body body) try {
  const Result<> outcome =
      std::ranges::count(needed, nullptr) == 0 ? Result<>(body()) : fail("a pointer that is needed is NULL");
  if (!outcome) error_last = outcome.error().message;
  return outcome.has_value();
} catch (const std::exception& error) {
  error_last = error.what();
  return false;
}

// C lets an enum hold any number, and C++ does not.
template <typename Enum>
int64_t number_in(const Enum& value) {
  std::underlying_type_t<Enum> number = 0;
  std::memcpy(&number, &value, sizeof number);
  return number;
}

inline int64_t nanoseconds_of(std::chrono::steady_clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

static_assert(SIDELINK_CODEC_OTHER == static_cast<int>(Codec::kOther) &&
                  SIDELINK_NARROWING_HALF_RATE == static_cast<int>(Narrowing::kHalfRate),
              "the library's lists are in the order of ours");

// The car's software never sees tiles: it gets pictures, or plain VP8.
inline SidelinkCodec codec_of(Codec codec) {
  return codec == Codec::kTiles ? SIDELINK_CODEC_VP8 : static_cast<SidelinkCodec>(codec);
}

inline SidelinkCoverage plain_coverage(const Coverage& coverage) {
  const auto [x, y, width, height] = coverage.window;
  const Narrowing cause = coverage.cause <= Narrowing::kHalfRate ? coverage.cause : Narrowing::kNone;
  return {coverage.picture_width,
          coverage.picture_height,
          x,
          y,
          width,
          height,
          static_cast<SidelinkNarrowing>(cause)};
}

}  // namespace sidelink::api
