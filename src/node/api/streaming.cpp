// The library's C interface to streaming: the config file's source, the car's pictures, or its encoder.
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "node/api/calls.h"

namespace sidelink::api {
namespace {

// Every time that the car's software gives comes through here, and so gets the config's delay.
Result<Instant> capture_of(const SidelinkVehicle& vehicle, int64_t capture_ns) {
  if (capture_ns > sidelink_now_ns()) return fail("the capture time is in the future");
  if (capture_ns < 0) return fail("the capture time is negative");
  return node::from_steady(std::chrono::steady_clock::time_point(std::chrono::nanoseconds(capture_ns))) -
         vehicle.capture_delay;
}

Result<Coverage> coverage_of(const SidelinkCoverage& plain) {
  const media::PictureSize size{plain.picture_width, plain.picture_height};
  if (size == media::PictureSize{0, 0} && plain.width == 0 && plain.height == 0) return Coverage{};
  if (Result<> usable = media::check_size(size); !usable) return fail(usable.error());
  if (plain.x < 0 || plain.y < 0 || plain.width <= 0 || plain.height <= 0 ||
      plain.x > size.width - plain.width || plain.y > size.height - plain.height)
    return fail("a window of {}x{} at {}, {} is not inside a picture of {}x{}", plain.width, plain.height,
                plain.x, plain.y, size.width, size.height);
  const int64_t cause = number_in(plain.cause);
  if (cause < 0 || cause > SIDELINK_NARROWING_HARD_PICTURE)
    return fail("{} is not a cause of narrowing", cause);
  const auto side = [](int pixels) { return static_cast<uint16_t>(pixels); };
  return media::coverage_of({side(plain.x), side(plain.y), side(plain.width), side(plain.height)}, size,
                            static_cast<Narrowing>(cause));
}

Result<> send_picture(SidelinkVehicle& vehicle, const Result<media::Picture>& picture, int64_t capture_ns,
                      const std::function<int(int)>& await_rows) {
  if (!picture) return fail(picture.error());
  return capture_of(vehicle, capture_ns).and_then([&](Instant capture) {
    return vehicle.service->streaming().send_picture(*picture, capture, vehicle.counts.of(capture_ns),
                                                     await_rows);
  });
}

bool start_encoder(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder, bool narrows) {
  return attempt({vehicle, encoder}, [&]() -> Result<> {
    const int64_t codec = number_in(encoder->codec);
    if (codec < SIDELINK_CODEC_VP8 || codec > SIDELINK_CODEC_OTHER)
      return fail("{} is not an encoder's codec", codec);
    if (narrows && encoder->fixed_size) return fail("an encoder with a fixed size cannot narrow its frames");
    return vehicle->service->streaming().start_encoded(
        {static_cast<Codec>(codec), encoder->chained, narrows});
  });
}

bool send_bytes(SidelinkVehicle* vehicle, ByteView bytes, int64_t capture_ns, uint32_t reference_distance,
                bool more) {
  return attempt({vehicle, bytes.empty() ? static_cast<const void*>(vehicle) : bytes.data()}, [&] {
    return capture_of(*vehicle, capture_ns).and_then([&](Instant capture) {
      return vehicle->service->streaming().use_encoded(
          [&](node::EncodedFeed& feed) { return feed.send(bytes, capture, reference_distance, more); });
    });
  });
}

}  // namespace
}  // namespace sidelink::api

using namespace sidelink;
using namespace sidelink::api;

bool sidelink_start_streaming(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] { return vehicle->service->streaming().start_streaming(); });
}

bool sidelink_set_sensor_count(SidelinkVehicle* vehicle, int64_t capture_ns, uint32_t count, int bits) {
  return attempt({vehicle}, [&]() -> Result<> {
    if (bits < 8 || bits > 32) return fail("a sensor's count has 8 to 32 bits, not {}", bits);
    return capture_of(*vehicle, capture_ns).map([&](Instant) {
      vehicle->counts.add(count, bits, capture_ns);
    });
  });
}

bool sidelink_set_frame_bytes(SidelinkVehicle* vehicle, int64_t capture_ns, const uint8_t* bytes,
                              size_t size) {
  return attempt({vehicle, bytes}, [&]() -> Result<> {
    if (size > wire::kOwnBytesMax)
      return fail("a frame takes up to {} bytes of your own, not {}", wire::kOwnBytesMax, size);
    return capture_of(*vehicle, capture_ns).map([&](Instant capture) {
      vehicle->service->streaming().set_frame_bytes(capture, Bytes(bytes, bytes + size));
    });
  });
}

bool sidelink_send_image(SidelinkVehicle* vehicle, const SidelinkImage* image, int64_t capture_ns) {
  return sidelink_send_rows(vehicle, image, capture_ns, nullptr, nullptr);
}

bool sidelink_send_picture(SidelinkVehicle* vehicle, const SidelinkPicture* picture, int64_t capture_ns) {
  return attempt({vehicle, picture}, [&] {
    const std::scoped_lock lock(vehicle->fitting);
    return send_picture(*vehicle, take_picture(*picture, vehicle->fitter), capture_ns, {});
  });
}

bool sidelink_send_rows(SidelinkVehicle* vehicle, const SidelinkImage* image, int64_t capture_ns,
                        SidelinkRowWaiter await_rows, void* user) {
  return attempt({vehicle, image}, [&] {
    const auto waiter = await_rows ? std::bind_front(await_rows, user) : std::function<int(int)>();
    return send_picture(*vehicle, picture_of(*image), capture_ns, waiter);
  });
}

bool sidelink_stop_streaming(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] {
    vehicle->service->streaming().stop_streaming();
    vehicle->counts.begin_again();
    return Result<>();
  });
}

int64_t sidelink_capture_delay_ns(const SidelinkVehicle* vehicle) {
  return vehicle == nullptr ? 0 : std::chrono::nanoseconds(vehicle->capture_delay).count();
}

bool sidelink_set_horizon(SidelinkVehicle* vehicle, const SidelinkHorizon* horizon) {
  return attempt({vehicle}, [&] {
    return vehicle->service->streaming().set_horizon(
        horizon == nullptr ? std::nullopt : std::optional(media::Horizon{horizon->x, horizon->y}));
  });
}

bool sidelink_start_encoded(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder) {
  return start_encoder(vehicle, encoder, false);
}

bool sidelink_start_narrowing(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder) {
  return start_encoder(vehicle, encoder, true);
}

bool sidelink_advise(SidelinkVehicle* vehicle, int64_t capture_ns, SidelinkAdvice* advice) {
  return attempt({vehicle, advice}, [&] {
    return capture_of(*vehicle, capture_ns).and_then([&](Instant capture) {
      return vehicle->service->streaming().use_encoded([&](node::EncodedFeed& feed) {
        const node::Advice given = feed.advise(capture, vehicle->counts.of(capture_ns));
        *advice = {given.watched, given.key_wanted, given.safe, given.bytes, given.small};
        return Result<>();
      });
    });
  });
}

bool sidelink_advise_coverage(SidelinkVehicle* vehicle, const SidelinkImage* image, double share_max,
                              SidelinkCoverage* coverage) {
  return attempt({vehicle, image, coverage}, [&]() -> Result<> {
    const media::PictureSize size{image->width, image->height};
    if (Result<> usable = media::check_size(size); !usable) return usable;
    const Result<media::Picture> picture = image->i420 == nullptr ? media::Picture() : picture_of(*image);
    if (!picture) return fail(picture.error());
    return vehicle->service->streaming().use_encoded([&](node::EncodedFeed& feed) {
      return feed.advise_coverage(size, image->i420 == nullptr ? nullptr : &*picture, share_max)
          .map([&](const Coverage& advised) { *coverage = plain_coverage(advised); });
    });
  });
}

bool sidelink_mask(uint8_t* i420, size_t size, const SidelinkCoverage* coverage) {
  return attempt({i420, coverage}, [&]() -> Result<> {
    const Result<Coverage> checked = coverage_of(*coverage);
    if (!checked) return fail(checked.error());
    const bool unverified = checked->picture_width > 0 && node::EncodedFeed::any_unverified();
    const media::Overlay overlay{.coverage = *checked,
                                 .warning = std::string(unverified ? media::kUnverifiedText : "")};
    if (overlay.empty()) return {};
    return picture_of({checked->picture_width, checked->picture_height, i420, size})
        .map([&](media::Picture picture) {
          if (!checked->whole()) media::soften(picture, checked->window);
          media::draw_overlay(picture, overlay);
        });
  });
}

bool sidelink_declare_coverage(SidelinkVehicle* vehicle, const SidelinkCoverage* coverage) {
  return attempt({vehicle, coverage}, [&] {
    return coverage_of(*coverage).and_then([&](const Coverage& checked) {
      return vehicle->service->streaming().use_encoded(
          [&](node::EncodedFeed& feed) { return feed.declare(checked); });
    });
  });
}

bool sidelink_send_piece(SidelinkVehicle* vehicle, const uint8_t* bytes, size_t size, int64_t capture_ns,
                         uint32_t reference_distance) {
  return send_bytes(vehicle, {bytes, size}, capture_ns, reference_distance, true);
}

bool sidelink_send_encoded(SidelinkVehicle* vehicle, const uint8_t* bytes, size_t size, int64_t capture_ns,
                           uint32_t reference_distance) {
  return send_bytes(vehicle, {bytes, size}, capture_ns, reference_distance, false);
}

bool sidelink_advise_trigger(SidelinkVehicle* vehicle, int64_t* shift_ns) {
  return attempt({vehicle, shift_ns}, [&] {
    *shift_ns = std::chrono::nanoseconds(vehicle->service->status().channel.capture_shift).count();
    return Result<>();
  });
}

bool sidelink_sent_coverage(SidelinkVehicle* vehicle, SidelinkCoverage* coverage) {
  return attempt({vehicle, coverage}, [&]() -> Result<> {
    const std::optional<Coverage> last = vehicle->service->status().coverage;
    if (!last) return fail("no frames are being sent");
    *coverage = plain_coverage(*last);
    return {};
  });
}
