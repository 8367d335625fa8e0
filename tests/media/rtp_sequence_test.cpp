#include "media/rtp/rtp_sequence.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "media/h264_camera.h"
#include "media/rtp/recognition.h"

namespace sidelink::media {
namespace {

using testing::IsEmpty;

// Takes every marked packet of the video's for a whole picture.
class Followed : public testing::Test, RtpSequence::Reader {
 protected:
  void follow(const std::vector<Sent>& sent, std::optional<uint8_t> described = {}) {
    sequence_.emplace(static_cast<Reader&>(*this), CameraCodec::kH264, described);
    for (const Sent& packet : sent) sequence_->on_datagram(packet.datagram, packet.at);
  }

  // The payloads of the video from that frame on.
  Units video_from(size_t frame) const {
    Units payloads;
    for (const Sent& packet : video_)
      if (packet.frame >= frame) payloads.emplace_back(packet.datagram.begin() + 12, packet.datagram.end());
    return payloads;
  }

  // The video, with each packet's header changed from that frame on.
  std::vector<Sent> changed_at(size_t frame, const std::function<void(RtpPacket&)>& change) const {
    std::vector<Sent> sent = video_;
    for (Sent& each : sent) {
      RtpPacket packet = *parse_rtp(each.datagram);
      if (each.frame >= frame) change(packet);
      each.datagram = write_rtp(packet);
    }
    return sent;
  }

  // The video, and ahead of each frame a packet of Opus, whose first byte is that of a STAP-A or an FU-A.
  std::vector<Sent> with_sound(uint8_t payload_type) const {
    SeededEntropy entropy(1);
    std::vector<Sent> sent;
    for (uint16_t n = 0; n < 40; ++n) {
      Bytes sound{n % 2 == 0 ? uint8_t{0x78} : uint8_t{0x7c}};
      while (sound.size() < 80) sound.push_back(entropy.next());
      sent.push_back({n, Instant{n * H264Camera::kInterval - 1ms},
                      write_rtp({true, payload_type, n, 1600U * n, 7, sound})});
    }
    std::ranges::copy(video_, std::back_inserter(sent));
    std::ranges::stable_sort(sent, {}, &Sent::at);
    return sent;
  }

  const std::vector<Sent> video_ = H264Camera{}.send(encode_h264());
  std::optional<RtpSequence> sequence_;
  Units payloads_;  // since the last new source
  std::vector<std::string> problems_;
  std::vector<SenderReport> reports_;

 private:
  void on_new_source(bool /*after_video*/, Instant /*now*/) override { payloads_.clear(); }
  void on_packet(const RtpPacket& packet, Instant /*arrived*/) override {
    payloads_.emplace_back(packet.payload.begin(), packet.payload.end());
    if (packet.marker && packet.ssrc != 7) sequence_->confirm();
  }
  void on_report(const SenderReport& report) override { reports_.push_back(report); }
  void on_loss(std::string_view cause) override { problems_.emplace_back(cause); }
  void on_ignored(std::string what) override { problems_.push_back(what); }
};

TEST_F(Followed, SoundThatComesFirstGivesWayToTheVideo) {
  follow(with_sound(98));
  EXPECT_EQ(payloads_, video_from(0));
  EXPECT_THAT(problems_, IsEmpty());
  follow(with_sound(96), 96);
  EXPECT_EQ(payloads_, video_from(0)) << "even with the video's own payload type";
}

TEST_F(Followed, SoundDoesNotTakeOverWhileTheVideoPauses) {
  std::vector<Sent> sent = with_sound(98);
  std::erase_if(sent, [](const Sent& each) { return each.frame >= 20 && each.datagram[11] != 7; });
  follow(sent);
  EXPECT_EQ(sequence_->ssrc(), H264Camera{}.ssrc);
}

TEST_F(Followed, TheSdpNamesTheVideoBeforeAnyKeyFrameButMayBeWrong) {
  std::vector<Sent> sent = with_sound(98);
  std::erase_if(sent, [](const Sent& each) { return each.frame < 3; });
  follow(sent, 96);
  EXPECT_EQ(payloads_, video_from(3));
  follow(video_, 35);
  EXPECT_EQ(payloads_, video_from(0));
}

TEST_F(Followed, APrivatePacketMayBorrowANumberOrHaveOneOfItsOwn) {
  for (const uint8_t payload_type : {8, 50})
    for (const int taken : {0, 1}) {
      std::vector<Sent> sent = changed_at(13, [&](RtpPacket& packet) { packet.sequence += taken; });
      const auto next = std::ranges::find(sent, 13U, &Sent::frame);
      const Bytes data(15);
      const RtpPacket video = *parse_rtp(next->datagram);
      const auto number = static_cast<uint16_t>(video.sequence - taken);
      sent.insert(next, {13, next->at, write_rtp({true, payload_type, number, 0, video.ssrc, data})});
      follow(sent);
      EXPECT_EQ(payloads_, video_from(0));
      EXPECT_THAT(problems_, IsEmpty());
    }
}

TEST_F(Followed, ANewSsrcThatCarriesOnTheNumberingIsTheSameStream) {
  follow(changed_at(13, [](RtpPacket& packet) { packet.ssrc = packet.timestamp; }));
  EXPECT_EQ(payloads_, video_from(0));
  EXPECT_THAT(problems_, IsEmpty());
}

TEST_F(Followed, ASecondCameraWithTheSameNumbersIsNeverMixedIn) {
  std::vector<Sent> sent = H264Camera{.payload_max = 200, .ssrc = 2}.send(encode_h264(), Instant{5ms});
  std::ranges::copy(video_, std::back_inserter(sent));
  std::ranges::stable_sort(sent, {}, &Sent::at);
  follow(sent);
  EXPECT_EQ(payloads_, video_from(0));
}

TEST_F(Followed, AKeyFrameThatComesAgainLongAfterIsNotTakenForARestart) {
  std::vector<Sent> sent = video_;
  const Instant at = std::ranges::find(sent, 35U, &Sent::frame)->at - 1ms;
  for (const Sent& packet : video_)
    if (packet.frame == 10) sent.push_back({35, at, packet.datagram});
  std::ranges::stable_sort(sent, {}, &Sent::at);
  follow(sent);
  EXPECT_TRUE(payloads_ == video_from(0));
  EXPECT_THAT(problems_, IsEmpty());
}

TEST_F(Followed, ANewPayloadTypeIsFollowedFromItsFirstKeyFrame) {
  follow(changed_at(18, [](RtpPacket& packet) { packet.payload_type = 97; }), 96);
  EXPECT_EQ(payloads_, video_from(20));
}

TEST_F(Followed, OnlyTheVideosReportsCountAndOursAnswerThem) {
  const auto report = [](uint32_t ssrc) {
    Bytes datagram{0x80, 200, 0, 6};
    ByteWriter out(datagram);
    for (const uint32_t word : {ssrc, 0x0102'0304U, 0x0506'0708U, 9U, 0U, 0U}) out.put(word);
    return datagram;
  };
  std::vector<Sent> sent = video_;
  sent.erase(sent.begin() + 50);
  sent.insert(sent.begin(), {0, {}, report(0xcafe)});
  sent.push_back({39, Instant{2s}, report(7)});
  follow(sent);
  ASSERT_EQ(reports_.size(), 1U);
  EXPECT_EQ(std::tie(reports_[0].wall, reports_[0].timestamp), std::tuple(0x0102'0304'0506'0708U, 9U));
  const Bytes ours = write_receiver_report(1, sequence_->reception(), Instant{2s});
  const auto highest = static_cast<uint32_t>(H264Camera{}.sequence + video_.size() - 1);
  ByteReader in(ours);
  for (const uint32_t word : {0x81c9'0007U, 1U, 0xcafeU, 1U, highest, 0U, 0x0304'0506U, 2U << 16})
    EXPECT_EQ(in.get<uint32_t>(), word);
}

TEST(Recognition, RandomBytesAlmostNeverBeginAKeyFrame) {
  SeededEntropy entropy(2);
  for (const CameraCodec codec :
       {CameraCodec::kH264, CameraCodec::kH265, CameraCodec::kJpeg, CameraCodec::kMpeg4}) {
    int passed = 0;
    for (int i = 0; i < 20'000; ++i) {
      Bytes payload(entropy.next() % 40);
      for (uint8_t& byte : payload) byte = entropy.next();
      passed += begins_key_frame(codec, payload) ? 1 : 0;
      parse_sender_report(payload, {});
    }
    EXPECT_LT(passed, 40) << name_of(codec);
  }
}

}  // namespace
}  // namespace sidelink::media
