// A whole car, from its config file: links, core, camera, views, disk and HTTP, on threads of its own.
// `sidelink car` and the library are both thin covers over this. Any thread may call it, but for its own.
// The network's loop owns its state: a call is one command to that loop, and status() is one snapshot from
// it.
#pragma once

#include <future>
#include <list>

#include "node/camera/camera_gate.h"
#include "node/camera/live_camera.h"
#include "node/car/common/car_config.h"
#include "node/car/disk/disk_writer.h"
#include "node/car/display/follower.h"
#include "node/car/health/path_monitor.h"
#include "node/car/links/channel_survey.h"
#include "node/car/links/modem.h"
#include "node/car/links/radio.h"
#include "node/car/links/site_choice.h"
#include "node/car/position/gpsd.h"
#include "node/car/source/annexes.h"
#include "node/car/source/encoded_feed.h"
#include "node/car/source/feed_keeper.h"
#include "node/record/driver_record.h"
#include "node/service/clock_monitor.h"
#include "node/service/http_server.h"
#include "node/service/metrics.h"
#include "node/service/version_monitor.h"

namespace sidelink::node {

struct CarStatus {
  CarId car{};
  SiteId site = kNoSite;
  car::PathState path = car::PathState::kIdle;
  std::optional<SiteId> relay;
  std::string path_trouble;
  car::SharedClockState shared_clock{};
  std::optional<car::RoundTripSample> round_trip;  // the last
  bool modem_up = false;
  std::string modem_trouble;
  std::string radio_trouble;
  car::ChannelStatus channel;
  bool streaming = false;  // it was asked to
  std::optional<StreamId> stream;
  std::string source_trouble;
  std::optional<Coverage> coverage;  // of the last frame, while anyone watches
  size_t receivers = 0;
  bool below_floor = false;
  std::string floor_warning;
  size_t entries_held = 0;
  std::string clock_trouble;
  std::string disk_trouble;
  std::string gpsd_trouble;
  uint32_t settings_version = 0;
  wire::Settings settings;
  car::MonthStatus month;
  std::vector<WatchStatus> watches;
  std::optional<FollowerStatus> ahead;
};

class CarService {
 public:
  struct Closer {
    void operator()(CarService* service) const { close(service); }
  };
  using Handle = std::unique_ptr<CarService, Closer>;

  static Result<Handle> open(CarConfig config);
  // Ends its streams and gives the closing reports a moment. Only then does it wait for its threads, and
  // store what is still unacknowledged. False if something has hung: the service is then left behind, and
  // goes when that returns. No viewer is called afterwards in either case.
  static bool close(CarService* service);

  // Reads the city file and the identity again. On an error the old ones stay in use.
  Result<> reload();
  void reload_in_background();  // and logs the outcome

  Result<> set_site(std::optional<SiteId> site);  // none: go by the position again
  Result<> set_cell(std::string_view name);       // empty: likewise
  void set_service(bool available);               // as the car's software knows it from the modem
  Result<> set_radio_suspended(std::optional<std::string> cause);  // only on given sockets
  Result<> set_channel_busy(double share);
  Result<> set_fix(const car::Fix& fix);
  std::string output_trouble() const;  // why an RTP output has no link. It asks the kernel, and not the loop

  Result<> set_horizon(std::optional<media::Horizon> horizon);  // none: find it from the pictures
  // A source that has neither opened nor failed within `patience` is tried for as long as it is wanted.
  static constexpr Duration kOpeningPatience = 10s;
  Result<> start_streaming(Duration patience = kOpeningPatience);
  Result<> send_picture(const media::Picture& picture, Instant capture, media::Count count,
                        const std::function<int(int)>& await_rows);
  void set_frame_bytes(Instant capture, const Bytes& bytes);
  Result<> start_encoded(const OwnEncoder& encoder);
  Result<> use_encoded(const std::function<Result<>(EncodedFeed&)>& use);
  bool is_given_pictures() const { return feeds_->status().given_pictures; }
  void stop_streaming();

  std::vector<car::HeardOffer> offers();
  Result<> watch(const Target& target, std::shared_ptr<Screen> screen);
  // An output that is named drops what it was showing. None: the first that is free.
  Result<> watch(const Target& target, const std::optional<std::string>& output,
                 Instant asked = system_now());
  bool unwatch(const Target& target);
  void await_viewers(const std::optional<Target>& target);  // that other threads are ending. None: all

  CarStatus status();
  std::string name_of_output(const Screen* screen) const;
  std::optional<Address> http_address() const;

 private:
  CarService(CarConfig config, MemberFiles member_files);
  ~CarService();
  Result<> open_links();
  Result<> start_core();
  Result<> start_video();
  Result<> start_http();

  FeedKeeper::Opened open_source(const std::stop_token& stop, bool awaited);
  void say_farewell();

  // On the loop's thread.
  Result<> check_unwatched(const Target& target) const;
  Result<> show(const Target& target, const std::shared_ptr<Outlet>& outlet);
  std::shared_ptr<Outlet> stop_showing(const Target& target);
  std::optional<Target> shown_on(const Outlet& outlet) const;
  CarStatus snapshot();
  void follow_site();
  void follow_city();
  void follow_settings();
  CarConfig config_in_force() const;  // from any thread
  Instant look_for_trouble();
  void follow_late_renewal();
  void keep_renewal(const wire::Credential& renewal);
  Result<> disk_health() const;
  Result<> readiness();
  Metrics metrics();

  const CarConfig config_;
  const CellularFence fence_{config_.cellular.interface, config_.devices};
  const CarId own_;
  const Clock clock_;
  const OwnUsers own_users_;
  DriverRecord driver_record_{config_.member.data, config_.keep_video_minutes};
  LoopThread network_;

  // The loop's, once it runs.
  MemberFiles member_files_;
  std::shared_ptr<const wire::City> city_ = member_files_.city;  // with the sites that it has learnt
  uint32_t slip_changes_ = 0;
  std::atomic<double> bitrate_mbps_ = config_.video.encoder.bitrate_mbps;
  car::Fixes fixes_;
  Annexes annexes_{config_.camera};
  SiteChoice choice_;
  SiteId site_ = kNoSite;
  bool reloaded_ = true;
  bool late_renewal_seen_ = false;  // a reload has been started for it
  bool closing_ = false;
  std::unique_ptr<DirectLink> direct_;
  std::unique_ptr<Modem> cellular_;
  std::optional<DriveRecorder> recorder_;
  std::optional<CarProcess> process_;
  std::optional<Watches> watches_;
  std::optional<DiskWriter> disk_writer_;
  ClockMonitor clock_monitor_;
  PathMonitor path_monitor_;
  car::SharedClockState shared_clock_logged_{};
  VersionMonitor version_monitor_;
  std::optional<Task> trouble_task_;
  std::unique_ptr<Follower> follower_;
  std::list<std::pair<Target, std::shared_future<void>>> viewers_ending_;
  std::string gpsd_trouble_;
  std::optional<media::Horizon> horizon_ = config_.video.horizon;

  bool running_ = false;
  std::vector<std::pair<std::string, std::shared_ptr<Outlet>>> outputs_;  // fixed once it is open
  std::shared_ptr<CameraMemory> camera_memory_ =
      std::make_shared<CameraMemory>(config_.member.data / "camera-reports");  // for one feed at a time
  CameraGate camera_gate_{
      // likewise
      config_.video.rtp_from, CameraGate::locator(own_users_, config_.direct.interface, config_.direct_to)};
  std::optional<FeedKeeper> feeds_;
  std::unique_ptr<HttpServer> http_;
  std::optional<Gpsd> gpsd_;
  std::optional<ChannelSurvey> survey_;  // the loop's, until the car is closing
  std::atomic<bool> reload_waits_ = false;
  LoopThread files_;
};

}  // namespace sidelink::node
