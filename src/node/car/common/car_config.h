// A car's config file. docs/configuration.md describes each key.
#pragma once

#include "base/boxed.h"
#include "car/ahead/fixes.h"
#include "car/channel/settings.h"
#include "car/common/output.h"
#include "media/codec/layout.h"
#include "media/codec/settings.h"
#include "node/camera/live_camera.h"
#include "node/io/cellular_fence.h"
#include "node/io/udp_socket.h"
#include "node/service/member_config.h"
#include "wire/annex.h"
#include "wire/slips.h"

namespace sidelink::node {

struct VideoConfig {
  // A camera, a file, "road" or kGeneratedSource. Empty if `rtp` is set, or the car only watches.
  std::string source;
  std::string interface;            // a network camera's link, if it is named
  std::optional<Address> rtp;       // where a camera's own encoder sends
  std::optional<Address> rtp_from;  // the only host that may; its port means nothing
  std::filesystem::path sdp;        // the encoder's, if its parameter sets are only there
  std::optional<Address> rtcp;      // where to ask it for a key frame
  // H.264 that comes there is decoded and encoded again, so that frames can narrow and a lost one spoils no
  // other. See journal/h264-cameras.md.
  bool reencode = true;
  media::CaptureTiming timing;  // of a live source
  SensorSettings sensor;
  media::EncoderSettings encoder;
  double outside_floor_share =
      0.25;  // for a camera's or a car's own encoder, which we cannot hold to a floor
  std::optional<media::Horizon> horizon;  // none: it is found from the pictures
  // Video is offered from the start, so the car needs no software of its own to begin it. It is off because
  // an offer lets any car of the fleet watch, which is the owner's choice. Turn it on where nothing calls the
  // local API. See journal/switches.md.
  bool autostart = false;
  std::optional<TomlTable> table;  // that it was read from

  media::EncoderSettings outside_encoder() const {
    media::EncoderSettings settings = encoder;
    settings.floor_share = outside_floor_share;
    return settings;
  }
};

inline constexpr std::string_view kGeneratedSource = "generated";

// How a view finds its camera.
enum class Aim : uint8_t { kNumber, kAhead, kCorner };

// What to watch.
struct Target {
  static Target ahead() { return {std::nullopt, Aim::kAhead}; }
  static Target corner() { return {std::nullopt, Aim::kCorner}; }

  std::optional<CarId> car;  // if it is watched by its number
  Aim aim = car ? Aim::kNumber : Aim::kAhead;

  friend bool operator==(const Target&, const Target&) = default;
};

// Where a watched car's video goes.
struct OutputConfig {
  std::string name;
  std::filesystem::path raw;
  media::PictureSize raw_size;
  std::optional<Address> rtp;
  std::filesystem::path sdp;
  Codec codec = Codec::kVp8;
  std::optional<Target> watch;     // from the start
  std::optional<TomlTable> table;  // that it was read from
};

// A radio's sockets that the car's own software has opened. include/sidelink/radio.h describes them.
struct GivenSockets {
  int video = -1;
  int messages = -1;
  int receiving = -1;
  size_t payload_bytes_max = 0;
  std::function<void(const car::Reservation&)> reserve;
};

struct CarConfig {
  MemberConfig member;
  std::optional<SiteId> site;
  UdpOptions direct;
  std::vector<Address> direct_to;
  std::optional<GivenSockets> given_sockets;  // in place of those two
  double radio_mbps = 24;
  UdpOptions cellular;
  std::string translator;       // the modem's, if it is named
  std::vector<Device> devices;  // all that the car talks to, but for relays
  Boxed<car::Policy> policy;
  VideoConfig video;
  std::optional<wire::CameraNumbers> camera;
  std::vector<OutputConfig> outputs;
  std::optional<car::Mount> roadside;
  // Where to write traces of the links, which the lab can replay. None is set by default, because the traces
  // grow for as long as the car drives. Set it on a test drive. See journal/processes.md.
  std::filesystem::path record;
  std::optional<Address> gpsd;
  std::string gpsd_device;  // which of its receivers to follow, if that is named
  // The last minutes of what was shown are kept, so that an incident can be watched as the driver had it. It
  // is off because it records bystanders, and wears the disk. Turn it on where the law and the fleet's policy
  // allow that. See journal/driver-record.md.
  size_t keep_video_minutes = 0;
};

// A car that is a program of its own serves HTTP unless told not to; one inside other software, only if told
// to.
Result<CarConfig> load_car_config(const std::filesystem::path& path, bool http_by_default,
                                  std::optional<GivenSockets> given_sockets = {});

}  // namespace sidelink::node
