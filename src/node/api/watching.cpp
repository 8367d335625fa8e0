// The library's C interface to watching other cars.
#include <cstring>

#include "node/api/calls.h"
#include "node/api/viewer_screen.h"

using namespace sidelink;
using namespace sidelink::api;

static bool watch(SidelinkVehicle* vehicle, const node::Target& target, const SidelinkViewer* viewer) {
  return attempt({vehicle, viewer}, [&] {
    return vehicle->service->watching().watch(target, std::make_shared<ViewerScreen>(*viewer));
  });
}

static bool stop_watching(SidelinkVehicle* vehicle, const node::Target& target) {
  return attempt({vehicle}, [&] {
    vehicle->service->watching().unwatch(target);
    vehicle->service->watching().await_viewers(target);
    return Result<>();
  });
}

bool sidelink_watch(SidelinkVehicle* vehicle, uint32_t car, const SidelinkViewer* viewer) {
  return watch(vehicle, {CarId{car}}, viewer);
}
bool sidelink_watch_ahead(SidelinkVehicle* vehicle, const SidelinkViewer* viewer) {
  return watch(vehicle, node::Target::ahead(), viewer);
}
bool sidelink_watch_corner(SidelinkVehicle* vehicle, const SidelinkViewer* viewer) {
  return watch(vehicle, node::Target::corner(), viewer);
}

bool sidelink_set_urgent(SidelinkVehicle* vehicle, bool urgent) {
  return attempt({vehicle}, [&] {
    vehicle->service->watching().set_urgent(urgent);
    return Result<>();
  });
}

bool sidelink_stop_watching(SidelinkVehicle* vehicle, uint32_t car) {
  return stop_watching(vehicle, {CarId{car}});
}
bool sidelink_stop_watching_ahead(SidelinkVehicle* vehicle) {
  return stop_watching(vehicle, node::Target::ahead());
}
bool sidelink_stop_watching_corner(SidelinkVehicle* vehicle) {
  return stop_watching(vehicle, node::Target::corner());
}

bool sidelink_set_turn(SidelinkVehicle* vehicle, SidelinkTurn turn, double metres) {
  int given = 0;  // A caller in C may give any.
  std::memcpy(&given, &turn, sizeof given);
  return attempt({vehicle}, [&]() -> Result<> {
    if (given < SIDELINK_TURN_LEFT || given > SIDELINK_TURN_RIGHT)
      return fail("{} is not a SidelinkTurn", given);
    return vehicle->service->watching().intend(
        {static_cast<car::Turn>(given), std::isnan(metres) ? std::nullopt : std::optional(metres)});
  });
}

bool sidelink_set_route(SidelinkVehicle* vehicle, const SidelinkPoint* points, size_t count) {
  return attempt({vehicle}, [&]() -> Result<> {
    if (points == nullptr && count > 0) return fail("the route's points are NULL");
    if (count > car::Intent::kPointsMax)
      return fail("a route has at most {} points", car::Intent::kPointsMax);
    car::Intent intent;
    for (const SidelinkPoint& point : std::span(points, count))
      intent.route.push_back({point.latitude, point.longitude});
    return vehicle->service->watching().intend(std::move(intent));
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

bool sidelink_watch_pieces(SidelinkVehicle* vehicle, int64_t car, const SidelinkViewer* viewer,
                           SidelinkPieceHandler on_piece) {
  return attempt({vehicle, viewer}, [&]() -> Result<> {
    if (car < SIDELINK_CORNER || car > UINT32_MAX) return fail("{} is not a car's number", car);
    const node::Target target = car >= 0                ? node::Target{static_cast<CarId>(car)}
                                : car == SIDELINK_AHEAD ? node::Target::ahead()
                                                        : node::Target::corner();
    return vehicle->service->watching().watch(target, std::make_shared<ViewerScreen>(*viewer, on_piece));
  });
}

bool sidelink_frame_scene(const SidelinkFrame* frame, SidelinkScene* scene) {
  static_assert(SIDELINK_OWN_BYTES_MAX == wire::kOwnBytesMax);
  return attempt({frame, scene}, [&] {
    return ViewerScreen::annex_of(frame).map(wire::parse_annex).map([&](const wire::Annex& annex) {
      const int64_t capture_ns = frame->deadline_ns - std::chrono::nanoseconds(kFrameDeadline).count();
      const Pose pose = annex.pose.value_or(Pose{});
      *scene = {
          .capture_ns = capture_ns,
          .has_location = annex.pose.has_value(),
          .location = {pose.latitude, pose.longitude, pose.heading.value_or(NAN), pose.speed, capture_ns},
          .accuracy = pose.accuracy,
          .has_camera = annex.camera.has_value(),
          .camera = std::bit_cast<SidelinkCamera>(annex.camera.value_or(wire::CameraNumbers{})),
          .own_size = annex.own.size()};
      std::ranges::copy(annex.own, scene->own);
    });
  });
}

bool sidelink_drop_frame(const SidelinkFrame* frame) {
  return attempt({frame}, [&] { return ViewerScreen::drop(frame); });
}

bool sidelink_frame_must_dim(const SidelinkFrame* frame, bool* dim) {
  return attempt({frame, dim},
                 [&] { return ViewerScreen::dimming_of(frame).map([&](bool found) { *dim = found; }); });
}

bool sidelink_frame_details(const SidelinkFrame* frame, SidelinkFrameDetails* details) {
  return attempt({frame, details}, [&] {
    return ViewerScreen::details_of(frame).map([&](const SidelinkFrameDetails& found) { *details = found; });
  });
}
