// The library's C++ interface, which is built on the C one alone.
#include "sidelink/vehicle.h"

#include <cmath>
#include <map>
#include <mutex>

namespace sidelink {
namespace {

using Clock = std::chrono::steady_clock;

void check(bool succeeded) {
  if (!succeeded) throw VehicleError(sidelink_error());
}

int64_t nanoseconds_of(Clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

SidelinkLocation plain_location(const Location& location, double speed, Clock::time_point fix) {
  return {location.latitude, location.longitude, location.heading, speed, nanoseconds_of(fix)};
}

SidelinkImage plain_image(const Image& image) {
  return {image.width, image.height, image.i420.data(), image.i420.size()};
}

thread_local const SidelinkFrame* frame_given = nullptr;

const Viewer& viewer_of(void* user) { return *static_cast<const Viewer*>(user); }

void on_show(void* user, const SidelinkFrame* frame) {
  VideoFrame out{.deadline = Clock::time_point(std::chrono::nanoseconds(frame->deadline_ns))};
  if (const SidelinkImage* image = frame->image)
    out.image = {image->width, image->height, {image->i420, image->size}};
  else
    out.h264 = {frame->bytes, frame->size};
  frame_given = frame;
  if (viewer_of(user).on_frame) viewer_of(user).on_frame(out);
}

void on_late(void* user, const SidelinkFrame* frame) {
  frame_given = frame;
  if (frame->codec == SIDELINK_CODEC_H264 && viewer_of(user).on_reference)
    viewer_of(user).on_reference({frame->bytes, frame->size});
}

void on_view_lost(void* user) {
  if (viewer_of(user).on_view_lost) viewer_of(user).on_view_lost();
}

void on_refused(void* user, const char* reason) {
  if (viewer_of(user).on_refused) viewer_of(user).on_refused(reason);
}

SidelinkViewer plain_viewer(Viewer& viewer) {
  return {.user = &viewer,
          .codecs = 1 << SIDELINK_CODEC_H264,
          .on_show = on_show,
          .on_late = on_late,
          .on_view_lost = on_view_lost,
          .on_refused = on_refused};
}

}  // namespace

void mask(std::span<uint8_t> i420, const SidelinkCoverage& coverage) {
  check(sidelink_mask(i420.data(), i420.size(), &coverage));
}

SidelinkFrameDetails frame_details() {
  SidelinkFrameDetails details{};
  check(sidelink_frame_details(frame_given, &details));
  return details;
}

SidelinkScene frame_scene() {
  SidelinkScene scene{};
  check(sidelink_frame_scene(frame_given, &scene));
  return scene;
}

struct Vehicle::State {
  void follow(decltype(&sidelink_watch_ahead) begin, Viewer viewer, std::unique_ptr<Viewer>& keeper) {
    auto kept = std::make_unique<Viewer>(std::move(viewer));
    const SidelinkViewer plain = plain_viewer(*kept);
    const std::scoped_lock lock(watching);
    check(begin(vehicle.get(), &plain));
    keeper = std::move(kept);
  }

  std::mutex watching;
  std::map<uint32_t, std::unique_ptr<Viewer>> viewers;  // by car; they outlive the vehicle, which calls them
  std::unique_ptr<Viewer> viewer_ahead;
  std::unique_ptr<Viewer> viewer_of_corner;

  std::unique_ptr<SidelinkVehicle, decltype(&sidelink_close)> vehicle{nullptr, sidelink_close};
};

Vehicle::Vehicle(const std::string& config_path) : state_(std::make_unique<State>()) {
  state_->vehicle.reset(sidelink_open(config_path.c_str()));
  check(state_->vehicle != nullptr);
}

Vehicle::Vehicle(const std::string& config_path, const SidelinkRadio& radio)
    : state_(std::make_unique<State>()) {
  state_->vehicle.reset(sidelink_open_on_radio(config_path.c_str(), &radio));
  check(state_->vehicle != nullptr);
}

Vehicle::~Vehicle() = default;

SidelinkVehicle* Vehicle::handle() { return state_->vehicle.get(); }

void Vehicle::reload() { check(sidelink_reload(handle())); }
void Vehicle::set_site(uint16_t site) { check(sidelink_set_site(handle(), site)); }

void Vehicle::set_location(const Location& location, double metres_per_second, Clock::time_point fix,
                           double accuracy_metres, std::chrono::nanoseconds gnss_time) {
  const SidelinkLocation plain = plain_location(location, metres_per_second, fix);
  check(sidelink_set_timed_fix(handle(), &plain, accuracy_metres, gnss_time.count()));
}

void Vehicle::set_location(const Location& location, double metres_per_second, Clock::time_point fix,
                           double accuracy_metres, std::chrono::nanoseconds gnss_time,
                           double altitude_metres) {
  const SidelinkLocation plain = plain_location(location, metres_per_second, fix);
  check(sidelink_set_full_fix(handle(), &plain, accuracy_metres, gnss_time.count(), altitude_metres));
}

void Vehicle::set_cell(const std::string& name) { check(sidelink_set_cell(handle(), name.c_str())); }
void Vehicle::set_service(bool available) { check(sidelink_set_service(handle(), available)); }
void Vehicle::set_radio_suspended(const char* cause) { check(sidelink_set_radio_suspended(handle(), cause)); }
void Vehicle::set_urgent(bool urgent) { check(sidelink_set_urgent(handle(), urgent)); }

void Vehicle::set_channel_busy(double share) { check(sidelink_set_channel_busy(handle(), share)); }
void Vehicle::set_location(const Location& location) { set_location(location, -1, Clock::now()); }

void Vehicle::set_location(const Location& location, double metres_per_second, Clock::time_point fix) {
  const SidelinkLocation plain = plain_location(location, metres_per_second, fix);
  check(sidelink_set_location(handle(), &plain));
}

void Vehicle::set_location(const Location& location, double metres_per_second, Clock::time_point fix,
                           double accuracy_metres) {
  const SidelinkLocation plain = plain_location(location, metres_per_second, fix);
  check(sidelink_set_fix(handle(), &plain, accuracy_metres));
}

void Vehicle::start_streaming() { check(sidelink_start_streaming(handle())); }
void Vehicle::stop_streaming() { check(sidelink_stop_streaming(handle())); }

void Vehicle::set_sensor_count(Clock::time_point capture, uint32_t count, int bits) {
  check(sidelink_set_sensor_count(handle(), nanoseconds_of(capture), count, bits));
}

void Vehicle::send_image(const Image& image, Clock::time_point capture) {
  const SidelinkImage plain = plain_image(image);
  check(sidelink_send_image(handle(), &plain, nanoseconds_of(capture)));
}

void Vehicle::send_picture(const SidelinkPicture& picture, Clock::time_point capture) {
  check(sidelink_send_picture(handle(), &picture, nanoseconds_of(capture)));
}

void Vehicle::send_rows(const Image& image, Clock::time_point capture,
                        const std::function<int(int)>& await_rows) {
  // An exception must not cross the C interface.
  std::exception_ptr thrown;
  auto guarded = [&](int rows) {
    try {
      return await_rows(rows);
    } catch (...) {
      thrown = std::current_exception();
      return 0;
    }
  };
  const SidelinkImage plain = plain_image(image);
  const auto call = [](void* user, int rows) { return (*static_cast<decltype(guarded)*>(user))(rows); };
  const bool sent = sidelink_send_rows(handle(), &plain, nanoseconds_of(capture), call, &guarded);
  if (thrown) std::rethrow_exception(thrown);
  check(sent);
}

void Vehicle::start_encoded(const SidelinkEncoder& encoder) {
  check(sidelink_start_encoded(handle(), &encoder));
}

SidelinkAdvice Vehicle::advise(Clock::time_point capture) {
  SidelinkAdvice advice{};
  check(sidelink_advise(handle(), nanoseconds_of(capture), &advice));
  return advice;
}

void Vehicle::send_encoded(std::span<const uint8_t> frame, Clock::time_point capture,
                           uint32_t reference_distance) {
  check(sidelink_send_encoded(handle(), frame.data(), frame.size(), nanoseconds_of(capture),
                              reference_distance));
}

void Vehicle::send_piece(std::span<const uint8_t> piece, Clock::time_point capture,
                         uint32_t reference_distance) {
  check(
      sidelink_send_piece(handle(), piece.data(), piece.size(), nanoseconds_of(capture), reference_distance));
}

void Vehicle::start_narrowing(const SidelinkEncoder& encoder) {
  check(sidelink_start_narrowing(handle(), &encoder));
}

SidelinkCoverage Vehicle::advise_coverage(const Image& image, double share_max) {
  const SidelinkImage plain = plain_image(image);
  SidelinkCoverage coverage{};
  check(sidelink_advise_coverage(handle(), &plain, share_max, &coverage));
  return coverage;
}

void Vehicle::declare_coverage(const SidelinkCoverage& coverage) {
  check(sidelink_declare_coverage(handle(), &coverage));
}

void Vehicle::set_horizon(const std::optional<SidelinkHorizon>& horizon) {
  check(sidelink_set_horizon(handle(), horizon ? &*horizon : nullptr));
}

std::chrono::nanoseconds Vehicle::advise_trigger() {
  int64_t shift_ns = 0;
  check(sidelink_advise_trigger(handle(), &shift_ns));
  return std::chrono::nanoseconds(shift_ns);
}

std::optional<SidelinkCoverage> Vehicle::sent_coverage() {
  SidelinkCoverage coverage{};
  return sidelink_sent_coverage(handle(), &coverage) ? std::optional(coverage) : std::nullopt;
}

std::vector<VideoOffer> Vehicle::offers() {
  std::vector<SidelinkOffer> plain;
  size_t count = 16;
  while (plain.size() < count) {
    plain.resize(count);
    check(sidelink_offers(handle(), plain.data(), plain.size(), &count));
  }
  std::vector<VideoOffer> all;
  for (const SidelinkOffer& offer : std::span(plain).first(count)) {
    all.push_back({.car = offer.car, .full = offer.full});
    if (offer.has_location)
      all.back().location = {offer.location.latitude, offer.location.longitude, offer.location.heading};
  }
  return all;
}

void Vehicle::watch(uint32_t car, Viewer viewer) {
  auto kept = std::make_unique<Viewer>(std::move(viewer));
  const SidelinkViewer plain = plain_viewer(*kept);
  const std::scoped_lock lock(state_->watching);
  check(sidelink_watch(handle(), car, &plain));
  state_->viewers[car] = std::move(kept);
}

void Vehicle::stop_watching(uint32_t car) {
  const std::scoped_lock lock(state_->watching);
  check(sidelink_stop_watching(handle(), car));
  state_->viewers.erase(car);
}

void Vehicle::watch_ahead(Viewer viewer) {
  state_->follow(sidelink_watch_ahead, std::move(viewer), state_->viewer_ahead);
}

void Vehicle::watch_corner(Viewer viewer) {
  state_->follow(sidelink_watch_corner, std::move(viewer), state_->viewer_of_corner);
}

void Vehicle::stop_watching_corner() {
  const std::scoped_lock lock(state_->watching);
  check(sidelink_stop_watching_corner(handle()));
  state_->viewer_of_corner.reset();
}

SidelinkCorner Vehicle::corner() {
  SidelinkCorner corner{};
  check(sidelink_corner(handle(), &corner));
  return corner;
}

void Vehicle::set_turn(SidelinkTurn turn, std::optional<double> metres) {
  check(sidelink_set_turn(handle(), turn, metres.value_or(NAN)));
}

void Vehicle::set_route(std::span<const SidelinkPoint> points) {
  check(sidelink_set_route(handle(), points.data(), points.size()));
}

void Vehicle::stop_watching_ahead() {
  const std::scoped_lock lock(state_->watching);
  check(sidelink_stop_watching_ahead(handle()));
  state_->viewer_ahead.reset();
}

std::optional<CarAhead> Vehicle::car_ahead() {
  int64_t car = 0;
  double metres = 0;
  check(sidelink_car_ahead(handle(), &car, &metres));
  return car < 0 ? std::nullopt : std::optional(CarAhead{static_cast<uint32_t>(car), metres});
}

SidelinkStatus Vehicle::status() {
  SidelinkStatus status{};
  check(sidelink_status(handle(), &status));
  return status;
}

}  // namespace sidelink
