#include "node/car/common/car_config.h"

#include <spdlog/spdlog.h>

#include "car/car.h"
#include "car/common/config.h"
#include "media/sources/labels_file.h"
#include "node/io/socket_address.h"
#include "node/service/unit_folder.h"

namespace sidelink::node {
namespace {

constexpr int kLinkScope = 2;  // of an IPv6 multicast address
constexpr uint16_t kHttpPort = 9741;
constexpr std::string_view kGroup = "[ff02::5344]:7401";

// Such a key would let its reader think that something is being done.
void reject_unused(const TomlTable& table, std::initializer_list<const char*> keys, const char* why) {
  for (const char* key : keys)
    if (table.has(key)) table.reject(key, why);
}

car::Slots read_slots(const TomlTable& table) {
  const auto span = [&](const char* key, double most) {
    return from_ms(table.number(key, TomlTable::kRequired, 0.25, most));
  };
  return {span("slot_ms", 1),
          static_cast<size_t>(table.integer("block_bytes", TomlTable::kRequired, 100, 100'000)),
          span("window_ms", 100), span("short_window_ms", 100)};
}

void read_direct(const TomlTable& table, CarConfig& config) {
  config.direct.interface = table.text("interface", "");
  config.radio_mbps = table.number("rate_mbps", config.radio_mbps, 1, 1000);
  car::ChannelSettings& channel = config.policy->channel;
  channel.rate_mbps = config.radio_mbps;
  channel.share = table.number("channel_percent", channel.share * 100, 5, 100) / 100;
  if (table.has("station_percent")) channel.station_share = table.number("station_percent", 0, 3, 100) / 100;
  channel.turns = table.boolean("turns", channel.turns);
  config.direct.voice_priority = channel.priority = table.boolean("priority", channel.priority);
  if (table.has("slots")) {
    reject_unused(table, {"rate_mbps", "turns"}, "follows from [direct.slots], so leave it out");
    channel.set_slots(read_slots(table.table("slots")));
    config.radio_mbps = channel.rate_mbps;
  } else if (config.given_sockets && config.given_sockets->reserve) {
    table.reject("slots", "a radio that takes reservations must be described in [direct.slots]");
  }
  config.policy->adaptive = table.boolean("adaptive", config.policy->adaptive);
  config.policy->shared_clock = table.boolean("shared_clock", config.policy->shared_clock);
  config.policy->radio_delay_min = from_ms(
      table.number("least_delay_ms", to_ms(config.policy->radio_delay_min), 0, to_ms(kFrameDeadline)));
  config.policy->direct_resend = table.boolean("resend", config.policy->direct_resend);
  config.policy->resend_airtime_share =
      table.number("resend_airtime_percent", config.policy->resend_airtime_share * 100, 0, 100) / 100;
  if (config.given_sockets) {
    reject_unused(table, {"group", "peers", "listen"}, "has no use with a radio whose sockets are given");
    config.direct_to = {Address{}};
    return;
  }
  if (table.has("peers")) {
    if (table.has("group")) table.reject("group", "give either group or peers");
    for (const std::string& text : table.texts("peers")) {
      const Result<Address> peer = parse_address(text);
      if (!peer) table.reject("peers", peer.error().message);
      config.direct_to.push_back(peer.value_or(Address{}));
      config.devices.push_back({config.direct_to.back(), config.direct.interface, "[direct] interface"});
    }
    config.direct.bind = table.address("listen", Address{.port = parse_address(kGroup)->port});
    return;
  }
  const Address group = optional_address(table, "group").value_or(*parse_address(kGroup));
  if (!is_multicast(group)) table.reject("group", "is not a multicast address");
  if (table.has("listen")) table.reject("listen", "goes with peers; with multicast the port is the group's");
  if (config.direct.interface.empty())
    table.reject("interface", "[direct] needs the radio's interface for multicast, or else a list of peers");
  config.direct.group = group;
  config.direct.bind.port = group.port;
  config.direct_to = {group};
}

void read_cellular(const TomlTable& table, CarConfig& config) {
  config.cellular.interface = table.text("interface", "");
  config.translator = table.text("translator", "");
  if (table.has("translator") && !table.has("interface")) table.reject("translator", "goes with interface");
  config.cellular.interface_may_come = true;  // video must not wait for a modem
  config.cellular.bind = table.address("listen", Address{});
  config.policy->repair = table.boolean("repair", config.policy->repair);
  config.policy->budget_share =
      table.number("budget_percent", config.policy->budget_share * 100, 1, 100) / 100;
  config.policy->overhead_bytes = read_overhead_bytes(table);
}

media::PictureSize read_size(const TomlTable& table, media::PictureSize size) {
  for (auto [key, value] : {std::pair{"width", &size.width}, std::pair{"height", &size.height}}) {
    *value = static_cast<int>(table.integer(key, *value, 16, 4096));
    if (*value % 2 != 0) table.reject(key, "must be even");
  }
  return size;
}

std::optional<Address> read_camera_host(const TomlTable& table) {
  if (!table.has("rtp_from")) return std::nullopt;
  const std::string text = table.text("rtp_from", "");
  const Result<Address> host =
      parse_address(text.find(':') == std::string::npos ? text + ":1" : "[" + text + "]:1");
  if (!host || !is_destination(*host))
    table.reject("rtp_from", "must be the camera's IP address, without a port");
  return host.value_or(Address{});
}

SensorSettings read_sensor(const TomlTable& table) {
  SensorSettings sensor{.direct = table.boolean("direct_sensor", false)};
  if (!table.has("sensor_count_bytes")) return sensor;
  const std::vector<double> places = table.numbers("sensor_count_bytes", 0, 1e8);
  for (const double place : places) sensor.count_bytes.push_back(static_cast<size_t>(place));
  if (places.empty() || places.size() > sizeof(uint32_t) || !std::ranges::equal(places, sensor.count_bytes))
    table.reject("sensor_count_bytes",
                 "needs one to four offsets into a buffer, that of the highest byte first");
  return sensor;
}

VideoConfig read_video(const TomlTable& table) {
  VideoConfig video{
      .source = table.text("source", ""),
      .interface = table.text("interface", ""),
      .rtp = optional_address(table, "rtp"),
      .rtp_from = read_camera_host(table),
      .sdp = table.path("sdp", ""),
      .rtcp = optional_address(table, "rtcp"),
      .reencode = table.boolean("reencode", true),
      .timing = {from_ms(table.number("capture_delay_ms", 0, 0, 40)), table.boolean("require_reports", true)},
      .sensor = read_sensor(table),
      .autostart = table.boolean("autostart", false),
      .table = table};
  if (video.source != "road" && video.source != kGeneratedSource &&
      video.source.find("://") == std::string::npos)
    video.source = table.path("source", "");
  if (table.boolean("counted_timestamps", false))
    spdlog::warn(
        "counted_timestamps is ignored, since it showed stale frames: have the camera stamp each frame "
        "with the time of its capture");
  if (video.rtp && !video.source.empty()) table.reject("rtp", "give either source or rtp");
  if (video.rtp && video.rtp->ip[0] == 0xff && (video.rtp->ip[1] & 0xf) <= kLinkScope)
    table.reject("rtp", "an IPv6 multicast group must be wider than one link, as those in ff15::/16 are");
  if (!video.rtp) reject_unused(table, {"rtp_from", "sdp", "rtcp", "reencode"}, "goes with rtp");
  if ((video.rtp || is_live_camera(video.source)) && !table.has("capture_delay_ms"))
    table.reject(video.rtp ? "rtp" : "source",
                 "a camera needs capture_delay_ms: the measured time from its sensor to its driver's "
                 "timestamp, or to its first packet");
  if (video.rtp || video.source.find("://") != std::string::npos)
    reject_unused(table, {"direct_sensor", "sensor_count_bytes"}, "is not for a network camera");
  else
    reject_unused(table, {"require_reports", "interface"}, "goes with rtp or an rtsp:// source");
  if (video.source.empty() || video.source == "road" || video.source == kGeneratedSource)
    reject_unused(table, {"sensor_count_bytes"}, "goes with a V4L2 source");
  if (video.autostart && !video.rtp && video.source.empty()) table.reject("autostart", "needs source or rtp");

  if (table.has("horizon")) {
    const std::vector<double> shares = table.numbers("horizon", 0, 1);
    if (shares.size() == 2)
      video.horizon = {shares[0], shares[1]};
    else
      table.reject("horizon", "needs two numbers: the shares of the picture to its left and above it");
  }

  media::EncoderSettings& encoder = video.encoder;
  encoder.format.size = read_size(table, encoder.format.size);
  encoder.format.fps = table.number("fps", encoder.format.fps, 10, 120);
  encoder.bitrate_mbps = table.number("bitrate_mbps", encoder.bitrate_mbps, 0.1, 50);
  if (video.source == kGeneratedSource) encoder.floor_share = 0.9;
  encoder.floor_share = table.number("floor_percent", encoder.floor_share * 100, 0, 100) / 100;
  if (table.has("floor_percent")) video.outside_floor_share = encoder.floor_share;
  encoder.speed = static_cast<int>(table.integer("speed", encoder.speed, 4, 16));
  return video;
}

OutputConfig read_output(const TomlTable& table, const std::vector<OutputConfig>& earlier) {
  OutputConfig output{.name = table.text("name", TomlTable::kRequired),
                      .raw = writable_path(table, "raw", "RUNTIME_DIRECTORY"),
                      .raw_size = read_size(table, {}),
                      .rtp = optional_address(table, "rtp"),
                      .sdp = writable_path(table, "sdp", "RUNTIME_DIRECTORY"),
                      .table = table};
  if (table.choice("codec", 0, {"vp8", "h264"}) == 1) output.codec = Codec::kH264;
  if (!output.rtp && table.has("codec")) table.reject("codec", "goes with rtp");
  if (output.rtp) reject_unused(table, {"width", "height"}, "goes with raw: RTP has the sender's size");
  if (table.is_text("watch")) {
    output.watch = table.choice("watch", 0, {"ahead", "corner"}) == 0 ? Target::ahead() : Target::corner();
  } else if (table.has("watch")) {
    output.watch = {static_cast<CarId>(table.integer("watch", 0, 0, UINT32_MAX))};
  }
  if (output.rtp && !output.raw.empty()) table.reject("rtp", "give either raw or rtp");
  if (!output.rtp && !output.sdp.empty()) table.reject("sdp", "goes with rtp");
  if (earlier.size() == car::kWatchesMax)
    table.reject("name", fmt::format("over {} outputs", car::kWatchesMax));
  for (const OutputConfig& other : earlier) {
    if (other.name == output.name) table.reject("name", "another output has this name");
    if (output.watch && other.watch == output.watch) table.reject("watch", "another output watches this car");
    if (!output.raw.empty() && other.raw == output.raw) table.reject("raw", "another output writes there");
    if (!output.sdp.empty() && other.sdp == output.sdp) table.reject("sdp", "another output writes there");
    if (output.rtp && other.rtp == output.rtp) table.reject("rtp", "another output sends there");
  }
  return output;
}

wire::CameraNumbers read_camera(const TomlTable& table) {
  wire::CameraNumbers all{};
  std::map<std::string_view, const float*> read;
  for (float* next = all.data(); const wire::CameraField& field : wire::kCameraFields) {
    const std::vector<double> numbers = table.numbers(field.key, field.min, field.max);
    if (numbers.size() == field.count)
      std::ranges::copy(numbers, next);
    else if (field.required || table.has(field.key))
      table.reject(field.key, fmt::format("needs {} numbers", field.count));
    read[field.key] = std::exchange(next, next + field.count);
  }
  const float* outline = read["outline"];
  const float* position = read["position"];
  if (std::min({outline[0] + outline[1], outline[2] + outline[3], outline[4]}) < 0.5)
    table.reject("outline", "a vehicle is at least 0.5 m long, wide and high");
  if (position[2] <= 0 ||
      std::max({position[0] - outline[0], -position[0] - outline[1], -position[1] - outline[2],
                position[1] - outline[3], position[2] - outline[4]}) > 1)
    table.reject("position", "the camera must be above the road, and within 1 m of the outline");
  return all;
}

car::Mount read_mount(const TomlTable& file) {
  const TomlTable table = file.table("roadside");
  car::Mount mount{
      {table.number("latitude", TomlTable::kRequired), table.number("longitude", TomlTable::kRequired)},
      table.number("heading", TomlTable::kRequired)};
  if (table.has("altitude")) mount.altitude = table.number("altitude", 0);
  if (table.has("approach")) {
    const std::vector<double> given =
        table.is_list("approach") ? table.numbers("approach") : std::vector<double>();
    given.size() == 3 ? void(mount.approach = {{given[0], given[1]}, given[2]})
                      : table.reject("approach", "must be [latitude, longitude, heading]");
  }
  if (const Result<> sound = check(mount); !sound) file.reject("roadside", sound.error().message);
  if (file.has("gpsd")) file.reject("gpsd", "a roadside camera's position is that of [roadside]");
  return mount;
}

void read_device(const TomlTable& table, const std::string& address_key, const std::string& link_key,
                 const std::string& heading, CarConfig& config) {
  const Device device{optional_address(table, address_key), table.text(link_key, ""), heading + link_key};
  if (device.address)
    config.devices.push_back(device);
  else if (table.has(link_key))
    table.reject(link_key, "goes with " + address_key);
}

}  // namespace

Result<CarConfig> load_car_config(const std::filesystem::path& path, bool http_by_default,
                                  std::optional<GivenSockets> given_sockets) {
  const Result<TomlTable> file = TomlTable::load(path);
  if (!file) return fail(file.error());
  CarConfig config;
  config.member =
      read_member_config(*file, http_by_default ? std::optional(loopback_address(kHttpPort)) : std::nullopt);
  if (file->has("site")) config.site = static_cast<SiteId>(file->integer("site", 0, 0, raw(kNoSite) - 1));
  config.record = writable_path(*file, "record", "STATE_DIRECTORY");
  config.gpsd = optional_address(*file, "gpsd");
  config.gpsd_device = file->text("gpsd_device", "");
  if (!config.gpsd && file->has("gpsd_device")) file->reject("gpsd_device", "goes with gpsd");
  config.keep_video_minutes = file->integer("keep_video_minutes", 0, 0, 60);
  config.given_sockets = std::move(given_sockets);
  read_direct(file->table("direct"), config);
  read_cellular(file->table("cellular"), config);
  for (const std::string& name : file->texts("pin")) {
    const auto* rule = std::ranges::find(wire::kSettingRules, name, &wire::SettingRule::name);
    if (rule == wire::kSettingRules.end())
      file->reject("pin", fmt::format("{} is not a setting that the fleet can change", toml_quoted(name)));
    else
      config.policy->pinned.push_back(rule->setting);
  }
  config.video = read_video(file->table("video"));
  if (file->has("camera")) config.camera = read_camera(file->table("camera"));
  if (file->has("labels")) {
    const auto wording = media::load_labels(file->path("labels", TomlTable::kRequired));
    wording ? void(config.wording = *wording) : file->reject("labels", wording.error().message);
  }
  if (file->has("roadside")) config.roadside = read_mount(*file);
  config.video.encoder.horizon_file = config.member.data / "horizon";
  config.video.encoder.sketches_file = config.member.data / "pictures-seen";
  for (const TomlTable& table : file->tables("outputs")) {
    config.outputs.push_back(read_output(table, config.outputs));
    read_device(table, "rtp", "interface", "[[outputs]] ", config);
  }
  read_device(*file, "gpsd", "gpsd_interface", "", config);
  // A camera's address may be known only once it is looked up, or sends.
  config.devices.push_back({std::nullopt, config.video.interface, "[video] interface"});
  return file->finish().map([&] { return config; });
}

}  // namespace sidelink::node
