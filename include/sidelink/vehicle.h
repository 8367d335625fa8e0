// Sidelink for a car's own software: see who offers video, watch them, and stream this car's camera.
// It is built on the C interface, whose header explains the types that begin with Sidelink.
// A Vehicle runs on threads of its own. Its methods may be called from any thread but a Viewer's callbacks.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "sidelink/radio.h"
#include "sidelink/sidelink.h"

#pragma GCC visibility push(default)
namespace sidelink {

// Thrown for a wrong config file, a source that does not open, and the like. what() names the cause.
class VehicleError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Location {
  double latitude = 0;  // degrees
  double longitude = 0;
  double heading = 0;  // degrees clockwise from north. NAN: it is not known
};

// The car whose camera the view ahead shows.
struct CarAhead {
  uint32_t car = 0;
  double metres = 0;  // along the road
};

// A car in range that is streaming. The fleet's signature vouches for its number, and its own for the rest.
struct VideoOffer {
  uint32_t car = 0;
  std::optional<Location> location;
  bool full = false;  // it has three receivers, and would refuse a fourth
};

// An uncompressed picture: planes of Y, U and V with no padding (I420).
struct Image {
  int width = 0;
  int height = 0;
  std::span<const uint8_t> i420;
};

// One of the two is set, and is valid only during the callback.
struct VideoFrame {
  Image image;                    // from a sender that uses Sidelink's encoder
  std::span<const uint8_t> h264;  // from one that passes H.264 through: an access unit in Annex B
  // At most 50 ms after capture. Do not put the frame on a screen after this.
  std::chrono::steady_clock::time_point deadline;
};

// Called one at a time, on a thread that serves only this viewer. They must be quick, and must not throw.
struct Viewer {
  std::function<void(const VideoFrame&)> on_frame;
  std::function<void()> on_view_lost;  // no fresh frame for 200 ms, or watching ended: blank the screen
  std::function<void(const std::string& reason)> on_refused;
  // An H.264 frame that is too late to show, but that later ones need: decode it, and discard the picture.
  std::function<void(std::span<const uint8_t> h264)> on_reference;
};

// Takes detail from the rows above and below the window, and says on the picture that it is reduced.
void mask(std::span<uint8_t> i420, const SidelinkCoverage& coverage);

// For Viewer::on_frame: whose camera the frame is from, what it covers, and any warning for the driver.
// Unverified H.264 goes to on_reference until a viewer has called this, so call it there too if you draw
// that.
SidelinkFrameDetails frame_details();
SidelinkScene frame_scene();  // likewise: what an overlay needs

class Vehicle {
 public:
  // Takes the same file as `sidelink car`.
  explicit Vehicle(const std::string& config_path);
  Vehicle(const std::string& config_path, const SidelinkRadio& radio);  // on its maker's sockets
  ~Vehicle();
  Vehicle(const Vehicle&) = delete;
  Vehicle& operator=(const Vehicle&) = delete;

  // Reads the city file, the list of credentials and the key file again. If that fails, the old ones stay in
  // use.
  void reload();

  // A location goes into this car's offer, and picks the nearest relay until set_site() names one.
  void set_site(uint16_t site);
  void set_location(const Location& location);  // as it is now; the speed follows from earlier calls
  void set_location(const Location& location, double metres_per_second,
                    std::chrono::steady_clock::time_point fix);
  void set_location(const Location& location, double metres_per_second,
                    std::chrono::steady_clock::time_point fix, double accuracy_metres);
  // Prefer this one: see sidelink_set_timed_fix().
  void set_location(const Location& location, double metres_per_second,
                    std::chrono::steady_clock::time_point fix, double accuracy_metres,
                    std::chrono::nanoseconds gnss_time);
  // The same with its altitude: see sidelink_set_full_fix().
  void set_location(const Location& location, double metres_per_second,
                    std::chrono::steady_clock::time_point fix, double accuracy_metres,
                    std::chrono::nanoseconds gnss_time, double altitude_metres);
  void set_cell(const std::string& name);  // see sidelink_set_cell()
  void set_service(bool available);
  void set_channel_busy(double share);          // see sidelink_set_channel_busy()
  void set_radio_suspended(const char* cause);  // see sidelink_set_radio_suspended()

  // The evidence that the picture with that capture time is live: see sidelink_set_sensor_count().
  void set_sensor_count(std::chrono::steady_clock::time_point capture, uint32_t count, int bits);

  // Streams the config file's source.
  void start_streaming();
  // Or encodes and streams the caller's pictures, of any even size from 16 to 4096. The first call starts the
  // stream.
  void send_image(const Image& image, std::chrono::steady_clock::time_point capture);
  // The same for NV12, YUYV, or rows with padding.
  void send_picture(const SidelinkPicture& picture, std::chrono::steady_clock::time_point capture);
  // The same while the sensor is still reading the picture out: see sidelink_send_rows().
  void send_rows(const Image& image, std::chrono::steady_clock::time_point capture,
                 const std::function<int(int rows)>& await_rows);
  // Or streams the frames of the caller's encoder, which asks for advice before each picture.
  void start_encoded(const SidelinkEncoder& encoder);
  SidelinkAdvice advise(std::chrono::steady_clock::time_point capture);
  void send_encoded(std::span<const uint8_t> frame, std::chrono::steady_clock::time_point capture,
                    uint32_t reference_distance);
  void send_piece(std::span<const uint8_t> piece, std::chrono::steady_clock::time_point capture,
                  uint32_t reference_distance);
  // The same for an encoder that can make a frame smaller by giving up detail outside a band.
  void start_narrowing(const SidelinkEncoder& encoder);
  SidelinkCoverage advise_coverage(const Image& image, double share_max = 1);
  void declare_coverage(const SidelinkCoverage& coverage);
  void stop_streaming();
  std::chrono::nanoseconds advise_trigger();  // see sidelink_advise_trigger()

  void set_horizon(const std::optional<SidelinkHorizon>& horizon);  // none: find it from the pictures
  std::optional<SidelinkCoverage> sent_coverage();                  // none while nobody watches

  std::vector<VideoOffer> offers();
  // Lasts until stop_watching(), through that car's pauses and restarts. No callback follows that call.
  void watch(uint32_t car, Viewer viewer);
  void stop_watching(uint32_t car);
  // The same for the car whose track we are on, whichever that is.
  void watch_ahead(Viewer viewer);
  void stop_watching_ahead();
  void set_urgent(bool urgent);  // see sidelink_set_urgent()
  std::optional<CarAhead> car_ahead();
  // The same for the camera that sees round the next corner: see sidelink_watch_corner().
  void watch_corner(Viewer viewer);
  void stop_watching_corner();
  SidelinkCorner corner();
  void set_turn(SidelinkTurn turn, std::optional<double> metres = {});
  void set_route(std::span<const SidelinkPoint> points);

  SidelinkStatus status();

  // For the C interface, such as sidelink_watch() with the caller's own decoder. Do not close it.
  SidelinkVehicle* handle();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink
#pragma GCC visibility pop
