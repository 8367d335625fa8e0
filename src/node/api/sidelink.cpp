// The library's C interface: checks what comes in, and translates it to and from the car service.
#include "sidelink/sidelink.h"

#include <cstring>

#include "node/car/car_service.h"

struct SidelinkVehicle {
  std::unique_ptr<sidelink::node::CarService> service;
};

namespace sidelink {
namespace {

static_assert(SIDELINK_WATCHES_MAX == car::kWatchesMax);
static_assert(SIDELINK_CODEC_OTHER == static_cast<int>(Codec::kOther),
              "the two lists of codecs are in one order");

thread_local std::string error_last;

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

int64_t nanoseconds_of(std::chrono::steady_clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

Result<Instant> capture_of(int64_t capture_ns) {
  if (capture_ns > sidelink_now_ns()) return fail("the capture time is in the future");
  if (capture_ns < 0) return fail("the capture time is negative");
  return node::from_steady(std::chrono::steady_clock::time_point(std::chrono::nanoseconds(capture_ns)));
}

car::Fix fix_of(const SidelinkLocation& location, std::optional<double> accuracy) {
  const int64_t age_ns = sidelink_now_ns() - std::max<int64_t>(location.fix_ns, 0);
  return {.latitude = location.latitude,
          .longitude = location.longitude,
          .heading = std::isnan(location.heading) ? std::nullopt : std::optional(location.heading),
          .speed = location.speed < 0 ? std::nullopt : std::optional(location.speed),
          .accuracy = accuracy,
          .age = Duration(age_ns / 1000)};
}

// Cut short if it does not fit.
void copy_text(const std::string& text, std::span<char> to) { to[text.copy(to.data(), to.size() - 1)] = 0; }

SidelinkWatchState state_of(const node::WatchStatus& watch) {
  if (!watch.refusal.empty()) return SIDELINK_REFUSED;
  if (watch.state == car::WatchState::kWatching) return SIDELINK_WATCHING;
  return watch.state == car::WatchState::kJoining ? SIDELINK_JOINING : SIDELINK_WAITING;
}

class ViewerScreen final : public node::Screen {
 public:
  explicit ViewerScreen(const SidelinkViewer& viewer) : viewer_(viewer) {}

  bool shows(Codec codec) const override { return codec == Codec::kVp8 || decodes(codec); }
  bool wants_pictures() const override { return !decodes(Codec::kVp8); }

  bool decode(const ReceivedFrame& frame) override {
    const SidelinkFrame out = describe(frame);
    return viewer_.on_decode == nullptr || viewer_.on_decode(viewer_.user, &out);
  }

  bool show(const ReceivedFrame& frame, const media::Picture* picture) override {
    SidelinkFrame out = describe(frame);
    SidelinkImage image{};
    if (picture != nullptr) {
      image = {picture->width(), picture->height(), picture->bytes().data(), picture->bytes().size()};
      out.image = &image;
    }
    if (viewer_.on_show != nullptr) viewer_.on_show(viewer_.user, &out);
    return true;
  }

  void skip(const ReceivedFrame& frame) override {
    const SidelinkFrame out = describe(frame);
    if (viewer_.on_late != nullptr) viewer_.on_late(viewer_.user, &out);
  }

  void blank() override {
    if (viewer_.on_view_lost != nullptr) viewer_.on_view_lost(viewer_.user);
  }

  void refuse(const std::string& reason) override {
    if (viewer_.on_refused != nullptr) viewer_.on_refused(viewer_.user, reason.c_str());
  }

 private:
  bool decodes(Codec codec) const {
    return codec != Codec::kGenerated && (viewer_.codecs >> static_cast<int>(codec) & 1) != 0;
  }

  static SidelinkFrame describe(const ReceivedFrame& frame) {
    return {.codec = static_cast<SidelinkCodec>(frame.codec),
            .bytes = frame.bytes.data(),
            .size = frame.bytes.size(),
            .key = !frame.reference,
            .deadline_ns = nanoseconds_of(node::to_steady(frame.deadline))};
  }

  SidelinkViewer viewer_;
};

}  // namespace
}  // namespace sidelink

using namespace sidelink;

const char* sidelink_error() { return error_last.c_str(); }
int64_t sidelink_now_ns() { return nanoseconds_of(std::chrono::steady_clock::now()); }

SidelinkVehicle* sidelink_open(const char* config_path) {
  SidelinkVehicle* vehicle = nullptr;
  attempt({config_path}, [&] {
    return node::load_car_config(config_path, false)
        .and_then(node::CarService::open)
        .map([&](std::unique_ptr<node::CarService> service) {
          vehicle = new SidelinkVehicle{std::move(service)};
        });
  });
  return vehicle;
}

void sidelink_close(SidelinkVehicle* vehicle) { delete vehicle; }

bool sidelink_reload(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] { return vehicle->service->reload(); });
}

bool sidelink_set_location(SidelinkVehicle* vehicle, const SidelinkLocation* location) {
  return attempt({vehicle, location},
                 [&] { return vehicle->service->set_fix(fix_of(*location, std::nullopt)); });
}

bool sidelink_set_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy) {
  return attempt({vehicle, location}, [&] { return vehicle->service->set_fix(fix_of(*location, accuracy)); });
}

bool sidelink_set_site(SidelinkVehicle* vehicle, uint16_t site) {
  return attempt({vehicle}, [&] { return vehicle->service->set_site(SiteId{site}); });
}

bool sidelink_set_service(SidelinkVehicle* vehicle, bool available) {
  return attempt({vehicle}, [&] {
    vehicle->service->set_service(available);
    return Result<>();
  });
}

bool sidelink_start_streaming(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] { return vehicle->service->start_streaming(); });
}

bool sidelink_send_image(SidelinkVehicle* vehicle, const SidelinkImage* image, int64_t capture_ns) {
  return attempt({vehicle, image}, [&]() -> Result<> {
    if (Result<> usable = media::check_size({image->width, image->height}); !usable) return usable;
    media::Picture picture({image->width, image->height});
    const size_t size = image->i420 == nullptr ? 0 : image->size;
    if (size != picture.bytes().size())
      return fail("a {}x{} image has {} bytes, not {}", image->width, image->height, picture.bytes().size(),
                  size);
    std::copy_n(image->i420, size, picture.bytes().begin());
    return capture_of(capture_ns).and_then([&](Instant capture) {
      return vehicle->service->send_picture(picture, capture);
    });
  });
}

bool sidelink_stop_streaming(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] {
    vehicle->service->stop_streaming();
    return Result<>();
  });
}

bool sidelink_start_encoded(SidelinkVehicle* vehicle, const SidelinkEncoder* encoder) {
  return attempt({vehicle, encoder}, [&]() -> Result<> {
    // C lets an enum hold any number, and C++ does not.
    std::underlying_type_t<SidelinkCodec> codec = 0;
    std::memcpy(&codec, &encoder->codec, sizeof codec);
    if (codec < SIDELINK_CODEC_VP8 || codec > SIDELINK_CODEC_OTHER)
      return fail("{} is not an encoder's codec", codec);
    return vehicle->service->start_encoded(
        {static_cast<Codec>(codec), encoder->chained, encoder->fixed_size});
  });
}

bool sidelink_advise(SidelinkVehicle* vehicle, int64_t capture_ns, SidelinkAdvice* advice) {
  return attempt({vehicle, advice}, [&] {
    return capture_of(capture_ns).and_then([&](Instant capture) {
      return vehicle->service->use_encoded([&](node::EncodedFeed& feed) {
        const node::Advice given = feed.advise(capture);
        *advice = {given.watched, given.key_wanted, given.safe, given.bytes, given.small};
        return Result<>();
      });
    });
  });
}

bool sidelink_send_encoded(SidelinkVehicle* vehicle, const uint8_t* bytes, size_t size, int64_t capture_ns,
                           uint32_t reference_distance) {
  return attempt({vehicle, bytes}, [&] {
    return capture_of(capture_ns).and_then([&](Instant capture) {
      return vehicle->service->use_encoded([&](node::EncodedFeed& feed) {
        return feed.send({bytes, size}, capture, reference_distance);
      });
    });
  });
}

bool sidelink_offers(SidelinkVehicle* vehicle, SidelinkOffer* offers, size_t capacity, size_t* count) {
  return attempt({vehicle, count, capacity == 0 ? static_cast<void*>(count) : offers}, [&] {
    const std::vector<car::HeardOffer> all = vehicle->service->offers();
    *count = all.size();
    for (size_t i = 0; i < std::min(capacity, all.size()); ++i) {
      const car::HeardOffer& offer = all[i];
      offers[i] = {raw(offer.car), static_cast<SidelinkCodec>(offer.codec), offer.full,
                   offer.pose.has_value()};
      if (!offer.pose) continue;
      const Position at = offer.pose->position_at(node::system_now());
      offers[i].location = {at.latitude, at.longitude, offer.pose->heading.value_or(NAN), offer.pose->speed,
                            sidelink_now_ns()};
    }
    return Result<>();
  });
}

bool sidelink_watch(SidelinkVehicle* vehicle, uint32_t car, const SidelinkViewer* viewer) {
  return attempt({vehicle, viewer}, [&] {
    return vehicle->service->watch({CarId{car}}, std::make_shared<ViewerScreen>(*viewer));
  });
}

bool sidelink_stop_watching(SidelinkVehicle* vehicle, uint32_t car) {
  return attempt({vehicle}, [&] {
    vehicle->service->unwatch({CarId{car}});
    return Result<>();
  });
}

bool sidelink_watch_ahead(SidelinkVehicle* vehicle, const SidelinkViewer* viewer) {
  return attempt({vehicle, viewer},
                 [&] { return vehicle->service->watch({}, std::make_shared<ViewerScreen>(*viewer)); });
}

bool sidelink_stop_watching_ahead(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] {
    vehicle->service->unwatch({});
    return Result<>();
  });
}

bool sidelink_car_ahead(SidelinkVehicle* vehicle, int64_t* car, double* metres) {
  return attempt({vehicle, car, metres}, [&] {
    const node::FollowerStatus ahead = vehicle->service->status().ahead.value_or(node::FollowerStatus{});
    *car = ahead.car ? int64_t{raw(*ahead.car)} : -1;
    *metres = ahead.metres.value_or(-1);
    return Result<>();
  });
}

bool sidelink_status(SidelinkVehicle* vehicle, SidelinkStatus* status) {
  return attempt({vehicle, status}, [&] {
    const node::CarStatus now = vehicle->service->status();
    *status = {.car = raw(now.car),
               .site = raw(now.site),
               .relay = now.relay ? raw(*now.relay) : -1,
               .modem_up = now.modem_up,
               .entries_held = now.entries_held,
               .streaming = now.streaming,
               .receivers = now.receivers,
               .below_floor = now.below_floor};
    status->ahead = now.ahead && now.ahead->car ? int64_t{raw(*now.ahead->car)} : -1;
    if (now.ahead) copy_text(now.ahead->reason, status->ahead_trouble);
    copy_text(now.modem_trouble, status->modem_trouble);
    copy_text(now.radio_trouble, status->radio_trouble);
    copy_text(now.source_trouble, status->source_trouble);
    SIDELINK_ASSERT(now.watches.size() <= SIDELINK_WATCHES_MAX);
    for (const node::WatchStatus& watch : now.watches) {
      SidelinkWatchStatus& out = status->watches[status->watch_count++];
      out = {raw(watch.car), state_of(watch), watch.view_lost};
      copy_text(watch.reason, out.reason);
    }
    return Result<>();
  });
}
