#include "node/car/rtp_output.h"

#include <mutex>

#include "base/file.h"
#include "base/random.h"
#include "media/rtp/rtp_output.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

// Has a timer of its own, because the player must go on being told that the view is lost after a watch ends.
class RtpScreen final : public Screen {
 public:
  RtpScreen(std::unique_ptr<UdpSocket> socket, const Address& player, Codec codec)
      : socket_(std::move(socket)),
        player_(player),
        codec_(codec),
        output_(codec, static_cast<uint32_t>(SystemEntropy().next())),
        timer_(thread_.loop(), [this] { return tick(system_now()); }) {
    thread_.start();
  }

  ~RtpScreen() override {
    thread_.finish();
    tick(system_now() + media::kViewLostAfter);  // no later picture will come
  }

  bool shows(Codec codec) const override { return codec_ == Codec::kVp8 ? is_vp8(codec) : codec == codec_; }
  Takes takes() const override { return Takes::kBitstream; }
  // An H.264 camera makes key frames unasked, and a VP8 encoder that follows our advice does not.
  bool wants_regular_keys() const override { return codec_ == Codec::kVp8; }
  bool show(const ReceivedFrame& frame, const media::Picture*) override { return pass(frame); }
  void skip(const ReceivedFrame& frame) override { pass(frame); }
  void blank() override {}

  bool needs_key() override {
    const std::scoped_lock lock(mutex_);
    return output_.needs_key();
  }

  void annotate(const Notes& notes) override {
    const std::scoped_lock lock(mutex_);
    output_.set_lost_reason(notes.lost_reason);
  }

 private:
  bool pass(const ReceivedFrame& frame) {
    const std::scoped_lock lock(mutex_);
    const bool fresh = output_.on_frame(frame, system_now()).value_or(false);
    transmit();
    return fresh;
  }

  // A frame can only set a wake-up a whole kViewLostAfter ahead, so looking twice as often misses none.
  Instant tick(Instant now) {
    const std::scoped_lock lock(mutex_);
    output_.tick(now);
    transmit();
    return std::min(output_.next_wakeup(), now + media::kViewLostAfter / 2);
  }

  void transmit() {
    for (const Bytes& datagram : output_.take_datagrams()) socket_->send(player_, datagram);
    socket_->flush();
  }

  std::mutex mutex_;
  std::unique_ptr<UdpSocket> socket_;
  Address player_;
  Codec codec_;
  media::RtpOutput output_;
  LoopThread thread_;
  Task timer_;
};

}  // namespace

Result<std::unique_ptr<Screen>> open_rtp_output(const OutputConfig& config) {
  auto socket = UdpSocket::open({});
  if (!socket) return fail(socket.error());
  if (!config.sdp.empty()) {
    const std::string sdp = media::write_sdp(config.codec, ip_to_string(*config.rtp), config.rtp->port);
    if (const Result<> written = write_file_atomically(config.sdp, sdp); !written)
      return fail(written.error());
  }
  return std::make_unique<RtpScreen>(std::move(*socket), *config.rtp, config.codec);
}

}  // namespace sidelink::node
