// Draws the leader's view into the outline of its back, as a follower at that place sees it, and saves one
// picture: see_through RAW LATITUDE LONGITUDE HEADING FILE.pgm
#include <sidelink/sidelink.h>

#include <cmath>
#include <fstream>
#include <future>
#include <iostream>
#include <numbers>

namespace {

// Our own camera, which is level and above our antenna.
constexpr int kWidth = 640;
constexpr int kHeight = 360;
constexpr double kFocal = 600;  // pixels
constexpr double kUp = 1.4;     // metres

// What is not road is taken to be this far away, so only there and on the road do the two views join exactly.
constexpr double kFar = 80;
constexpr double kDegree = std::numbers::pi / 180;
constexpr double kMetresPerDegree = 111'320;

struct Point {
  double forward, right, up;
};

// Turns the axes by that angle, from the first towards the second.
void turn(double& first, double& second, double degrees) {
  const double along = first * std::cos(degrees * kDegree) + second * std::sin(degrees * kDegree);
  second = second * std::cos(degrees * kDegree) - first * std::sin(degrees * kDegree);
  first = along;
}

// The brightness that the leader's camera sees at a point, or black if that is out of its sight.
uint8_t look_up(Point at, const SidelinkCamera& camera, const SidelinkImage& image) {
  at = {at.forward - camera.position[0], at.right - camera.position[1], at.up - camera.position[2]};
  turn(at.forward, at.right, camera.angles[0]);
  turn(at.forward, at.up, camera.angles[1]);
  turn(at.up, at.right, camera.angles[2]);
  const double x = at.right / at.forward;
  const double y = -at.up / at.forward;
  const double r2 = x * x + y * y;
  const auto& [k1, k2, p1, p2, k3] = camera.distortion;
  const double bent = 1 + r2 * (k1 + r2 * (k2 + r2 * k3));
  const double u = camera.centre[0] + camera.focal[0] * (x * bent + 2 * p1 * x * y + p2 * (r2 + 2 * x * x));
  const double v = camera.centre[1] + camera.focal[1] * (y * bent + 2 * p2 * x * y + p1 * (r2 + 2 * y * y));
  if (!(at.forward > 0 && u >= 0 && u < 1 && v >= 0 && v < 1)) return 16;
  return image.i420[static_cast<int>(v * image.height) * image.width + static_cast<int>(u * image.width)];
}

// Everything is worked out along the leader's axes. A plain sky and ground stand for our own camera's
// picture.
std::string draw(const SidelinkLocation& own, const SidelinkScene& scene, const SidelinkImage& image) {
  const SidelinkLocation& leader = scene.location;
  Point eye{(own.latitude - leader.latitude) * kMetresPerDegree,
            (own.longitude - leader.longitude) * kMetresPerDegree * std::cos(own.latitude * kDegree), kUp};
  turn(eye.forward, eye.right, leader.heading);
  const auto& [front, back, left, right, top] = scene.camera.outline;
  std::string pixels;
  for (int y = -kHeight / 2; y < kHeight / 2; ++y) {
    for (int x = -kWidth / 2; x < kWidth / 2; ++x) {
      Point ray{1, x / kFocal, -y / kFocal};
      turn(ray.forward, ray.right, leader.heading - own.heading);
      const auto after = [&](double way) {
        return Point{eye.forward + way * ray.forward, eye.right + way * ray.right, eye.up + way * ray.up};
      };
      const double gap = (-back - eye.forward) / ray.forward;
      const Point hit = after(gap);
      const bool hidden =
          gap > 0 && ray.forward > 0 && hit.right > -left && hit.right < right && hit.up > 0 && hit.up < top;
      const Point beyond = after(y > 0 ? std::min(gap + kFar, -eye.up / ray.up) : gap + kFar);
      pixels += static_cast<char>(hidden ? look_up(beyond, scene.camera, image) : y < 0 ? 215 : 130);
    }
  }
  return pixels;
}

struct Follower {
  SidelinkLocation own;
  std::promise<std::string> picture;
  bool done = false;
};

void on_show(void* user, const SidelinkFrame* frame) {
  Follower& follower = *static_cast<Follower*>(user);
  SidelinkScene scene{};
  SidelinkFrameDetails details{};
  sidelink_drop_frame(frame);  // A file is no driver's screen.
  if (follower.done || !sidelink_frame_scene(frame, &scene) || !sidelink_frame_details(frame, &details))
    return;
  if (!scene.has_camera || !scene.has_location || std::isnan(scene.location.heading)) return;
  // The outline may cut off the warning in the picture, so a real display must draw it again.
  std::cout << "car " << details.car << ", " << (sidelink_now_ns() - scene.capture_ns) / 1'000'000
            << " ms old. " << details.warning << '\n';
  follower.done = true;
  follower.picture.set_value(draw(follower.own, scene, *frame->image));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) throw std::runtime_error("usage: see_through RAW LATITUDE LONGITUDE HEADING FILE.pgm");
  Follower follower{{std::stod(argv[2]), std::stod(argv[3]), std::stod(argv[4])}};
  std::future<std::string> picture = follower.picture.get_future();
  const SidelinkViewer viewer{.user = &follower, .on_show = on_show};
  SidelinkDisplay* display = sidelink_open_display(argv[1], &viewer);
  const bool drawn = picture.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  sidelink_close_display(display);
  if (!drawn) throw std::runtime_error("no frame came with a camera, a position and a heading");
  if (!(std::ofstream(argv[5]) << "P5 " << kWidth << ' ' << kHeight << " 255\n"
                               << picture.get() << std::flush))
    throw std::runtime_error("cannot write the picture");
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
