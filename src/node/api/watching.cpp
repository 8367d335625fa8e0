// The library's C interface to watching other cars.
#include "node/api/calls.h"
#include "node/api/viewer_screen.h"

using namespace sidelink;
using namespace sidelink::api;

bool sidelink_watch(SidelinkVehicle* vehicle, uint32_t car, const SidelinkViewer* viewer) {
  return attempt({vehicle, viewer}, [&] {
    return vehicle->service->watching().watch({CarId{car}}, std::make_shared<ViewerScreen>(*viewer));
  });
}

bool sidelink_stop_watching(SidelinkVehicle* vehicle, uint32_t car) {
  return attempt({vehicle}, [&] {
    vehicle->service->watching().unwatch({CarId{car}});
    vehicle->service->watching().await_viewers(node::Target{CarId{car}});
    return Result<>();
  });
}

bool sidelink_watch_ahead(SidelinkVehicle* vehicle, const SidelinkViewer* viewer) {
  return attempt({vehicle, viewer}, [&] {
    return vehicle->service->watching().watch({}, std::make_shared<ViewerScreen>(*viewer));
  });
}

bool sidelink_set_urgent(SidelinkVehicle* vehicle, bool urgent) {
  return attempt({vehicle}, [&] {
    vehicle->service->watching().set_urgent(urgent);
    return Result<>();
  });
}

bool sidelink_stop_watching_ahead(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] {
    vehicle->service->watching().unwatch({});
    vehicle->service->watching().await_viewers(node::Target{});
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

bool sidelink_watch_pieces(SidelinkVehicle* vehicle, int64_t car, const SidelinkViewer* viewer,
                           SidelinkPieceHandler on_piece) {
  return attempt({vehicle, viewer}, [&]() -> Result<> {
    if (car < SIDELINK_AHEAD || car > UINT32_MAX) return fail("{} is not a car's number", car);
    const node::Target target{car == SIDELINK_AHEAD ? std::nullopt : std::optional(static_cast<CarId>(car))};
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

bool sidelink_frame_details(const SidelinkFrame* frame, SidelinkFrameDetails* details) {
  return attempt({frame, details}, [&] {
    return ViewerScreen::details_of(frame).map([&](const SidelinkFrameDetails& found) { *details = found; });
  });
}
