#include "node/car/display/rtp_output.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/background.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/random.h"
#include "media/decoding/key_picture.h"
#include "media/display/drawing.h"
#include "media/rtp/rtp_output.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/io/clock.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr Duration kSendTime = 500us;  // from reading the clock until a frame's last packet has left

// A player takes a new SSRC for a second stream and a new port for a clash, and may drop packets whose
// numbers have gone back. So all three outlast a restart: in shared memory, since video must not wait for a
// disk.
class Numbering {
 public:
  struct Kept {
    uint16_t port = 0;
    uint16_t sequence = 0;
  };

  explicit Numbering(std::string_view output)
      : name_(content_hash(bytes_of(output))),
        memory_(shm_open(fmt::format("/sidelink-rtp-{:016x}", name_).c_str(), O_RDWR | O_CREAT, 0600)) {
    if (!keep(kept()))
      spdlog::warn(
          "cannot keep an RTP output's numbers in /dev/shm, so its player may not outlast a restart: {}",
          last_error());
  }

  uint32_t ssrc() const { return static_cast<uint32_t>(name_); }
  Kept kept() const {
    Kept kept;
    return pread(memory_.get(), &kept, sizeof kept, 0) == sizeof kept ? kept : Kept{};
  }
  bool keep(Kept kept) const { return pwrite(memory_.get(), &kept, sizeof kept, 0) == sizeof kept; }

 private:
  uint64_t name_;
  Descriptor memory_;
};

// Finds how pale a notice must be beside video that is passed through. A key frame is decoded only after it
// has left, and on a thread that gives way to all others, so no frame waits for this.
class LightMeter {
 public:
  LightMeter() {
    thread_.loop().post([] { run_in_background("light-meter", 0); });
    thread_.start();
  }

  void look_at(const ReceivedFrame& key) {
    if (busy_.exchange(true)) return;
    thread_.loop().post([this, codec = key.codec, bytes = key.bytes] {
      const Result<media::Picture> road = media::decode_key_frame(codec, bytes);
      level_ = road ? media::pale_level_for(*road).value_or(kNone) : media::kWhite;
      busy_ = false;
    });
  }

  std::optional<uint8_t> pale_level() const {
    const uint8_t level = level_;
    return level == kNone ? std::nullopt : std::optional(level);
  }

 private:
  static constexpr uint8_t kNone = 0;

  std::atomic<bool> busy_ = false;
  std::atomic<uint8_t> level_ = media::kWhite;  // which suits any road
  LoopThread thread_;
};

// Has a timer of its own, because the player must go on being told that the view is lost after a watch ends.
class RtpScreen final : public Screen {
 public:
  RtpScreen(std::unique_ptr<UdpSocket> socket, const Address& player, Codec codec, Numbering numbering)
      : Screen({.takes = Takes::kBitstream,
                .codecs = codec == Codec::kVp8 ? kDrawableCodecs : bit_of(codec),
                .proof = Witness::Proof::kSent,
                .regular_keys = true,
                .bare = true}),
        socket_(std::move(socket)),
        player_(player),
        numbering_(std::move(numbering)),
        output_(codec, numbering_.ssrc(), numbering_.kept().sequence),
        timer_(thread_.loop(), [this] {
          answer_player();
          return tick(system_now());
        }) {
    timer_.watch(socket_->descriptor());
    thread_.loop().post(run_promptly);
    thread_.start();
  }

  ~RtpScreen() override {
    thread_.finish();
    output_.blank();  // no later picture will come
    tick(system_now());
  }

  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture*,
                                  const Receipt&) override {
    return pass(frame);
  }
  void skip(const ReceivedFrame& frame) override { pass(frame); }

  void blank() override {
    thread_.loop().dispatch([this] {
      output_.blank();
      timer_.wake(tick(system_now()));
    });
  }

  void annotate(const Notes& notes) override {
    thread_.loop().post([this, reason = notes.lost_reason] { output_.set_lost_reason(reason); });
  }

  std::string own_warning(const ReceivedFrame& frame, const Notes&) const override {
    return std::string(frame.coverage.still ? media::kUnverifiedText : "");
  }

 private:
  // Answers go where the video goes, so a stranger who asks learns nothing.
  void answer_player() {
    for (const Arrival& question : socket_->receive().arrivals)
      if (const auto answer = output_.tell_time(question.bytes, run_, system_now())) {
        socket_->send(player_, *answer);
        // In a group, one player cannot speak for the others.
        if (!is_multicast(player_)) output_.note_labelling_player(question.at, question.bytes);
      }
    socket_->flush();
    // Whoever has the port next has promised nothing.
    if (socket_->take_bounced()) output_.note_player_gone();
  }

  ViewTrouble pass(const ReceivedFrame& frame) {
    return ask_at_once(thread_.loop(), [&] {
      const Instant now = system_now() + kSendTime;
      const bool comes_back = !frame.reference && !output_.shows_road();
      const bool fresh = output_.on_frame(frame, now).value_or(false);
      transmit();
      undimmed_ = passed_through;
      if (undimmed_ && comes_back) meter_.look_at(frame);
      if (refused_) timer_.wake(output_.next_wakeup());
      if (fresh) return refused_ ? ViewTrouble::kNoPlayer : kShown;
      if (output_.would_lack_label(frame, now)) return ViewTrouble::kUnlabelled;
      return now > frame.deadline ? ViewTrouble::kLate : ViewTrouble::kUndecoded;
    });
  }

  // A frame can only set a wake-up a whole kViewLostAfter ahead, so looking twice as often misses none.
  Instant tick(Instant now) {
    output_.set_pale_level(undimmed_ ? meter_.pale_level() : std::nullopt);
    output_.tick(now);
    transmit();
    return std::min(output_.next_wakeup(), now + media::kViewLostAfter / 2);
  }

  void transmit() {
    numbering_.keep({port_, output_.next_sequence()});
    needs_key = output_.needs_key();
    const auto datagrams = output_.take_datagrams();
    if (datagrams.empty()) return;
    for (const Bytes& datagram : datagrams) socket_->send(player_, datagram);
    socket_->flush();
    const bool refused = !socket_->unsent().empty();
    if (refused) output_.note_unsent();
    needs_key = output_.needs_key();
    refused_ = refused;
    const std::string trouble = refused ? socket_->send_error() : "";
    if (std::exchange(said_, trouble) == trouble) return;
    refused ? spdlog::warn("cannot send RTP to {}: {}", to_string(player_), trouble)
            : spdlog::info("sending RTP to {}", to_string(player_));
  }

  std::unique_ptr<UdpSocket> socket_;
  uint16_t port_ = socket_->local_address().port;
  Address player_;
  bool refused_ = false;  // some of the last datagrams were
  std::string said_;      // why they were
  const uint32_t run_ = static_cast<uint32_t>(SystemEntropy().next());
  Numbering numbering_;
  media::RtpOutput output_;
  bool undimmed_ = false;  // The last frame was passed through.
  LightMeter meter_;
  LoopThread thread_;
  Task timer_;
};

}  // namespace

Result<std::unique_ptr<Screen>> open_rtp_output(const OutputConfig& config,
                                                const std::filesystem::path& data) {
  const auto resolve = [data] {
    std::error_code ignored;
    return std::filesystem::weakly_canonical(data, ignored);
  };
  Numbering numbering(ask_disk(resolve, data.lexically_normal()).string() + to_string(*config.rtp));
  auto socket =
      UdpSocket::open({.bind = {.port = numbering.kept().port}, .one_peer = true, .hears_bounces = true});
  if (!socket) socket = UdpSocket::open({.one_peer = true, .hears_bounces = true});
  if (!socket) return fail(socket.error());
  if (!config.sdp.empty()) {
    const std::string sdp = media::write_sdp(config.codec, ip_to_string(*config.rtp), config.rtp->port);
    const std::string with_source = sdp + media::write_sdp_source(numbering.ssrc());
    const auto write = [path = config.sdp, sdp, with_source] {
      const Result<std::string> found = read_file(path);
      const Result<> written = found == with_source ? Result<>() : write_file_atomically(path, with_source);
      // The disk may be read-only, and a file that names no source will do.
      return found == sdp ? Result<>() : written;
    };
    if (const Result<> written = ask_disk(write, Result<>()); !written) return fail(written.error());
  }
  return std::make_unique<RtpScreen>(std::move(*socket), *config.rtp, config.codec, std::move(numbering));
}

}  // namespace sidelink::node
