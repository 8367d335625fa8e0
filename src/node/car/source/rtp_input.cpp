#include "node/car/source/rtp_input.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "media/decoding/rtp_input.h"
#include "media/rtp/recognition.h"
#include "node/camera/camera_group.h"
#include "node/camera/rtp_camera.h"
#include "node/car/source/thread_feed.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

using media::CameraCodec;

constexpr size_t kSdpBytesMax = 1 << 16;
constexpr Duration kSilence = 1s;
constexpr Duration kReportGapMax = 10s;
constexpr Duration kLookEvery = 4ms;  // for a receiver that wants a key frame

// An encoder sends its reports to the port after an even one, unless it listens there itself.
std::optional<RtcpPort> open_report_port(const Address& rtp, const std::optional<Address>& encoder_rtcp) {
  if (rtp.port % 2 != 0 || (encoder_rtcp && encoder_rtcp->port == rtp.port + 1)) return std::nullopt;
  Result<RtcpPort> port = RtcpPort::open(rtp);
  if (port) return std::move(*port);
  spdlog::warn("the camera's RTCP reports cannot be heard: {}", port.error().message);
  return std::nullopt;
}

// The socket that the encoder sends to. It stops giving packets when they turn out to be of another codec.
class RtpPort final : public RtpTransport {
 public:
  RtpPort(Feed& feed, CameraGate& gate, CameraGroup group, std::unique_ptr<UdpSocket> socket,
          std::optional<Address> rtcp, CameraCodec codec)
      : feed_(feed),
        gate_(gate),
        group_(std::move(group)),
        socket_(std::move(socket)),
        reports_(open_report_port(socket_->local_address(), rtcp)),
        rtcp_(rtcp),
        codec_(codec) {}

  int descriptor() const override { return socket_->descriptor(); }
  CameraCodec codec() const { return codec_; }

  // After an error, the next call gives the new codec's first packets.
  Result<Batch> receive() override {
    if (std::exchange(changed_, false)) return Batch{kept_arrivals_, false};
    const Instant now = system_now();
    const Result<>& joined = group_.attend(heard_, now);
    const Batch batch = socket_->receive();
    feed_.set_counters(socket_->counters());
    accepted_.clear();
    for (size_t i = 0; i < batch.arrivals.size(); ++i) {
      const Arrival& arrival = batch.arrivals[i];
      if (!admits(arrival, local_)) continue;
      accepted_.push_back(arrival);
      if (media::is_rtcp(arrival.bytes)) continue;
      heard_ = now;
      const std::optional<CameraCodec> seen = media::recognise_codec(arrival.bytes);
      // Sound may come to this port too, and may look like video but for the start of a key frame.
      const std::optional<media::RtpPacket> packet = media::parse_rtp(arrival.bytes);
      const bool key = seen && media::begins_key_frame(*seen, packet->payload);
      // A second camera counts only once the first has been silent.
      const bool vacant = arrival.at - video_heard_ > kCaptureGapMax;
      // One with the same SSRC differs only in its address, which the depacketiser never sees.
      const bool twin = packet && packet->ssrc == video_ssrc_ && arrival.from != encoder_ && !vacant;
      if (twin) accepted_.pop_back();
      if (!packet || twin || (packet->ssrc != video_ssrc_ && !vacant)) continue;
      if (key) video_ssrc_ = packet->ssrc;
      if (std::exchange(encoder_, arrival.from) != arrival.from) reported_ = kLongAgo;
      if (packet->ssrc != video_ssrc_) continue;
      video_heard_ = arrival.at;
      if (seen == codec_) codec_seen_ = now;
      // MPEG-4 is known only from an SDP, and its packets may look like anything.
      if (!key || codec_ == CameraCodec::kMpeg4 || now - codec_seen_ < kCaptureGapMax) continue;
      codec_ = *seen;
      codec_seen_ = now;
      keep(admitted(batch.arrivals.subspan(i), local_));
      return fail("the camera has changed to {}", name_of(codec_));
    }
    if (now - heard_ > kSilence) {
      const std::string refusal = joined ? gate_.trouble(now) : joined.error().message;
      feed_.note_problem(refusal.empty() ? fmt::format("no RTP is arriving at {}", to_string(local_))
                                         : refusal);
    }
    return Batch{accepted_, batch.drained};
  }

  Batch receive_rtcp() override {
    if (!reports_) return {};
    reports_accepted_ =
        admitted(reports_->receive().arrivals, {local_.ip, static_cast<uint16_t>(local_.port + 1)});
    return {reports_accepted_};
  }

  // By custom, an encoder hears RTCP on the port after the one that it sends from.
  void send_rtcp(ByteView datagram) override {
    socket_->send(rtcp_.value_or(Address{encoder_.ip, static_cast<uint16_t>(encoder_.port + 1)}), datagram);
    socket_->flush();
  }

 private:
  bool is_encoders(const Address& from) const {
    return from.ip == encoder_.ip && (from.port == encoder_.port || from.port == encoder_.port + 1);
  }

  // A twin's reports differ only in their address too. The encoder's come from beside its RTP, by custom, or
  // else from where its first did.
  bool admits(const Arrival& arrival, const Address& to) {
    if (!gate_.admits(arrival, to)) return false;
    if (!media::is_rtcp(arrival.bytes) || arrival.at - video_heard_ > kCaptureGapMax) return true;
    ByteReader report(arrival.bytes);
    report.get<uint32_t>();
    if (report.get<uint32_t>() != video_ssrc_) return true;
    if (arrival.from != reporter_ && !is_encoders(arrival.from) && arrival.at - reported_ < kReportGapMax)
      return false;
    reporter_ = arrival.from;
    reported_ = arrival.at;
    return true;
  }

  std::vector<Arrival> admitted(std::span<const Arrival> arrivals, const Address& to) {
    std::vector<Arrival> passed;
    for (const Arrival& arrival : arrivals)
      if (admits(arrival, to)) passed.push_back(arrival);
    return passed;
  }

  void keep(std::span<const Arrival> arrivals) {
    changed_ = true;
    kept_.clear();
    kept_arrivals_.assign(arrivals.begin(), arrivals.end());
    for (Arrival& arrival : kept_arrivals_)
      arrival.bytes = kept_.emplace_back(arrival.bytes.begin(), arrival.bytes.end());
  }

  Feed& feed_;
  CameraGate& gate_;
  CameraGroup group_;
  std::unique_ptr<UdpSocket> socket_;
  Address local_ = socket_->local_address();
  std::optional<RtcpPort> reports_;
  std::optional<Address> rtcp_;
  CameraCodec codec_;
  Instant codec_seen_ = kLongAgo;
  std::optional<uint32_t> video_ssrc_;  // of the last key frame
  Instant video_heard_ = kLongAgo;
  Address encoder_;
  Address reporter_;
  Instant reported_ = kLongAgo;
  Instant heard_ = system_now();
  bool changed_ = false;
  std::vector<Arrival> accepted_;
  std::vector<Arrival> reports_accepted_;
  std::deque<Bytes> kept_;
  std::vector<Arrival> kept_arrivals_;
};

// H.264 that goes out as it came. A frame's last piece waits until its picture has been decoded and judged.
class PassThrough {
 public:
  PassThrough(EventLoop& loop, CarProcess& car, Feed& feed, RtpPort& port,
              const media::RtpInputSettings& settings, const std::filesystem::path& sketches_file)
      : loop_(loop),
        car_(car),
        feed_(feed),
        port_(port),
        dated_(settings.timing.require_reports),
        liveness_(sketches_file, std::bind_front(&Feed::note_disk_trouble, &feed)),
        input_(with_judge(settings)),
        stream_(loop, car, feed, input_.info()) {}

  // Until the codec changes, or a stop.
  void run(const CameraSettings& camera) {
    std::optional<media::CaptureClock>& clock = camera.memory->clock;
    if (clock) input_.resume(*clock);
    pass(camera);
    clock = input_.clock();
  }

 private:
  void pass(const CameraSettings& camera) {
    while (!camera.stop.stop_requested()) {
      Instant now = system_now();
      const Result<Batch> batch = port_.receive();
      if (!batch) return;
      for (const Arrival& arrival : batch->arrivals) {
        input_.on_datagram(arrival.bytes, arrival.at);
        now = std::max(now, arrival.at);
      }
      send_frames();
      if (batch->drained) input_.tick(now);
      send_frames();
      for (const Arrival& arrival : port_.receive_rtcp().arrivals)
        if (media::is_rtcp(arrival.bytes)) input_.on_datagram(arrival.bytes, arrival.at);
      ask_for_key(now);
      camera.memory->reports.keep(input_.clock().understatement().record(), now);
      for (std::string& problem : input_.take_problems()) feed_.note_problem(std::move(problem));
      if (batch->drained)
        wait_for(port_.descriptor(), POLLIN, std::min(input_.next_wakeup(), now + kLookEvery));
    }
  }

  media::RtpInputSettings with_judge(media::RtpInputSettings settings) {
    settings.on_picture = [this](const media::TimedPicture& decoded, size_t bytes) {
      verdicts_.push_back(
          liveness_.judge(*decoded.picture, decoded.capture, {.compressed = true, .bytes = bytes}));
    };
    return settings;
  }

  void send_frames() {
    for (SourceFrame& piece : input_.take_frames()) {
      if (std::exchange(last_, piece.number) != piece.number) {
        held_ = held_ && (piece.reference || !passes_);
        frames_held_ += held_ ? 1 : 0;
      }
      if (!piece.more) apply_verdict(piece);
      if (held_) continue;
      piece.number -= frames_held_;
      if (piece.reference) *piece.reference -= frames_held_;
      const Result<> sent = ask_at_once(loop_, [&] { return stream_.send_on_loop(piece); });
      if (!sent) feed_.note_problem(sent.error().message);
    }
  }

  // An ordinary player cannot show the mark on this video, so a still picture is withheld in any car.
  void apply_verdict(SourceFrame& last_piece) {
    const media::Life life = verdicts_.front();
    verdicts_.pop_front();
    last_piece.coverage.still = life != media::Life::kLive || !dated_ || !liveness_.remembers_all();
    passes_ = stream_.admit(life) && life != media::Life::kStill;
    held_ = held_ || !passes_;
    if (life == media::Life::kStill || (held_ && passes_))
      stream_.withhold(
          {SenderTrouble::kRepeatedPictures,
           "the camera repeats one picture, and may have frozen, so it is withheld; with reencode = "
           "true, a car that stands shows it as unverified"});
  }

  void ask_for_key(Instant now) {
    const bool wanted = held_ ? passes_ : ask_at_once(loop_, [this] { return car_.key_wanted(); });
    if (const std::optional<Bytes> request = input_.take_key_request(wanted, now)) port_.send_rtcp(*request);
  }

  EventLoop& loop_;
  CarProcess& car_;
  Feed& feed_;
  RtpPort& port_;
  const bool dated_;
  LastingLiveness liveness_;
  std::deque<media::Life> verdicts_;  // on the last pieces that have yet to be taken
  media::RtpInput input_;
  StreamHandle stream_;
  std::optional<FrameNumber> last_;  // of the last piece
  bool passes_ = true;               // the last picture could be shown
  bool held_ = false;                // frames are withheld, until a picture passes and a key frame comes
  FrameNumber frames_held_ = 0;      // receivers would take a gap in the numbers for a loss
};

// Each step lasts for as long as the camera keeps its codec.
struct RtpStep {
  Result<> operator()() const {
    const media::VideoDescription video =
        port->codec() == described.codec ? described : media::VideoDescription{port->codec()};
    if (video.codec != CameraCodec::kH264 || config.reencode) return decode(video);
    const media::RtpInputSettings settings{
        .timing = feed.settings().recalled_timing(),
        .video = video,
        .floor_bytes_per_s = config.outside_floor_share * config.encoder.bitrate_mbps * 1e6 / 8,
        .nominal_bytes_per_s = config.encoder.bitrate_mbps * 1e6 / 8,
        .ssrc = static_cast<uint32_t>(SystemEntropy().next())};
    PassThrough(loop, car, feed, *port, settings, config.encoder.sketches_file).run(feed.settings());
    return {};
  }

  Result<> decode(const media::VideoDescription& video) const {
    const auto stream = PictureStream::open(loop, car, feed, config.encoder);
    if (!stream) return fail(stream.error());
    spdlog::log(config.reencode ? spdlog::level::info : spdlog::level::warn,
                "the camera sends {}, which is decoded and goes out as VP8", name_of(video.codec));
    RtpCamera camera(port, video, feed.settings());
    // The port tells of a silence itself, and there is nothing to open again.
    while (!feed.settings().stop.stop_requested() && port->codec() == video.codec)
      feed.forward(camera, **stream);
    return {};
  }

  EventLoop& loop;
  CarProcess& car;
  ThreadFeed& feed;
  VideoConfig config;
  media::VideoDescription described;
  std::shared_ptr<RtpPort> port;
};

Result<media::VideoDescription> read_sdp(const std::filesystem::path& path) {
  if (path.empty()) return media::VideoDescription{};
  const Result<std::string> text = read_text_file(path, kSdpBytesMax);
  if (!text) return fail(text.error());
  return media::parse_sdp(*text).map_error(
      [&](const Error& error) { return Error{fmt::format("{}:{}", path.string(), error.message)}; });
}

}  // namespace

Result<std::unique_ptr<Feed>> open_rtp_input(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                             CameraGate& gate, std::shared_ptr<CameraMemory> memory) {
  const VideoConfig& video = config.video;
  const Result<media::VideoDescription> described = read_sdp(video.sdp);
  if (!described) return fail(described.error());
  if (const Result<> fresh = media::check_sender(*described); !fresh) return fail(fresh.error());
  auto socket = UdpSocket::open({.bind = *video.rtp, .address_may_come = true});  // with the camera's link
  if (!socket) return fail("the RTP input: {}", socket.error().message);
  auto feed = std::make_unique<ThreadFeed>(loop, config, std::move(memory));
  feed->start(
      RtpStep{loop, car, *feed, video, *described,
              std::make_shared<RtpPort>(*feed, gate, CameraGroup(*video.rtp, video.rtp_from, video.interface),
                                        std::move(*socket), video.rtcp, described->codec)});
  return feed;
}

}  // namespace sidelink::node
