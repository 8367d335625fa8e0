#include "media/decoding/rtp_input.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "media/h264_camera.h"
#include "media/rtp/sdp.h"
#include "media/syntax/cavlc_slice.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Indices = std::vector<size_t>;

struct Outcome {
  std::vector<SourceFrame> frames;
  std::vector<size_t> bytes_early;  // of each, that came out before it was proved whole
  std::vector<FrameNumber> abandoned;
  std::vector<Duration> waits;  // from the last packet of each to its coming out
  std::vector<std::string> problems;
  std::vector<Instant> key_requests;
};

Outcome feed(const std::vector<Sent>& sent, RtpInputSettings settings = {}, bool require_reports = false) {
  settings.timing.require_reports = require_reports;
  RtpInput input(settings);
  Outcome outcome;
  Instant previous;
  std::optional<SourceFrame> begun;
  const auto collect = [&](Instant now, Instant last_packet) {
    for (const SourceFrame& piece : input.take_frames()) {
      if (begun && begun->number != piece.number)
        outcome.abandoned.push_back(std::exchange(begun, {})->number);
      if (!begun) begun = {piece.number, piece.reference, piece.capture};
      EXPECT_EQ(std::tie(piece.reference, piece.capture), std::tie(begun->reference, begun->capture));
      ByteWriter(begun->bytes).put_bytes(piece.bytes);
      if (piece.more) continue;
      outcome.bytes_early.push_back(begun->bytes.size() - piece.bytes.size());
      outcome.frames.push_back(*std::exchange(begun, {}));
      // A stream's first two frames wait a little, to see whether they are a backlog.
      if (piece.number > 1) outcome.waits.push_back(now - last_packet);
    }
    if (input.take_key_request(false, now)) outcome.key_requests.push_back(now);
    for (std::string& problem : input.take_problems()) outcome.problems.push_back(std::move(problem));
  };
  const auto wait_until = [&](Instant end) {
    for (Instant due; (due = input.next_wakeup()) < end;) {
      input.tick(due);
      collect(due, previous);
    }
  };
  for (const Sent& packet : sent) {
    wait_until(packet.at);
    input.on_datagram(packet.datagram, packet.at);
    collect(packet.at, packet.at - previous > 1ms ? previous : packet.at);
    previous = packet.at;
  }
  wait_until(kNever);
  return outcome;
}

Units slices_of(ByteView frame) {
  Units slices;
  for (const ByteView unit : h264::split_units(frame))
    if (is_slice(unit)) slices.emplace_back(unit.begin(), unit.end());
  return slices;
}

// Which of the camera's frames came out. One that is not exactly the camera's, or that follows a hole without
// being a key frame, fails the test.
Indices passed(const Outcome& outcome, const std::vector<Units>& camera) {
  std::vector<Units> originals;
  originals.reserve(camera.size());
  for (const Units& frame : camera) originals.push_back(slices_of(annex_b(frame)));
  Indices indices;
  for (const SourceFrame& frame : outcome.frames) {
    const auto index =
        static_cast<size_t>(std::ranges::find(originals, slices_of(frame.bytes)) - originals.begin());
    EXPECT_LT(index, camera.size()) << "a false frame";
    const auto abandoned =
        std::ranges::count_if(outcome.abandoned, [&](auto each) { return each < frame.number; });
    EXPECT_EQ(frame.number, indices.size() + abandoned);
    EXPECT_EQ(frame.reference, index % 10 == 0 ? std::nullopt : std::optional(frame.number - 1));
    EXPECT_TRUE(!frame.reference || (!indices.empty() && indices.back() == index - 1)) << index;
    indices.push_back(index);
  }
  return indices;
}

Indices range(size_t first, size_t end, Indices before = {}) {
  for (size_t i = first; i < end; ++i) before.push_back(i);
  return before;
}

void expect_joiner_decodes(const Outcome& outcome, const std::vector<Units>& camera) {
  Bytes whole, joined;
  for (const Units& frame : camera) ByteWriter(whole).put_bytes(annex_b(frame));
  for (size_t i = 20; i < outcome.frames.size(); ++i) ByteWriter(joined).put_bytes(outcome.frames[i].bytes);
  const std::vector<uint64_t> expected = decode_h264(whole);
  ASSERT_EQ(expected.size(), 40U);
  EXPECT_EQ(decode_h264(joined), std::vector(expected.begin() + 20, expected.end()));
}

TEST(RtpInput, AJoinerDecodesThoughParameterSetsWereSentOnce) {
  std::vector<Units> camera = encode_h264();
  for (size_t i = 1; i < camera.size(); ++i) std::erase_if(camera[i], is_parameter_set);
  expect_joiner_decodes(feed(H264Camera{}.send(camera)), camera);
}

TEST(RtpInput, AJoinerDecodesThoughParameterSetsAreOnlyInTheSdp) {
  const std::vector<Units> camera = encode_h264();
  std::vector<Units> bare = camera;
  for (Units& frame : bare) std::erase_if(frame, is_parameter_set);
  const std::vector<Sent> sent = H264Camera{}.send(bare);
  expect_joiner_decodes(feed(sent, {.video = *parse_sdp(sdp_of(camera[0]))}), camera);

  const Outcome without = feed(sent);
  EXPECT_THAT(without.frames, IsEmpty());
  EXPECT_THAT(without.problems, Contains(HasSubstr("give its SDP")));
}

TEST(RtpInput, ACameraIsNotBlamedForParameterSetsThatItsNextKeyFrameBrings) {
  std::vector<Units> camera = encode_h264();
  camera.erase(camera.begin(), camera.begin() + 3);
  EXPECT_THAT(feed(H264Camera{}.send(camera)).problems, testing::ElementsAre(HasSubstr("waiting for a key")));
}

TEST(RtpInput, ABadSdpNamesItsLine) {
  EXPECT_THAT(parse_sdp("v=0\nm=video 1\na=fmtp:96 sprop-parameter-sets=!!").error().message,
              testing::StartsWith("3: "));
  EXPECT_FALSE(parse_sdp("hello"));
}

TEST(RtpInput, FramesAreWholeAndPromptWhateverTheMarkersAndSlices) {
  for (const std::string slices : {"slices=1", "slices=4", "slice-max-size=1000", "slices=4:cabac=0"}) {
    const std::vector<Units> camera = encode_h264(slices);
    for (const Markers markers :
         {Markers::kRight, Markers::kNone, Markers::kEveryUnit, Markers::kAlsoOnSps}) {
      SCOPED_TRACE(testing::Message() << slices << ", markers " << static_cast<int>(markers));
      const Outcome outcome = feed(H264Camera{.markers = markers}.send(camera));
      ASSERT_EQ(passed(outcome, camera), range(0, 40));
      EXPECT_THAT(outcome.problems, IsEmpty());
      EXPECT_THAT(outcome.waits, testing::Each(0us));
    }
  }
}

// Each of H.264's two entropy codings has its own reader.
class EitherCoding : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(RtpInput, EitherCoding, testing::Values("cabac=0", "cabac=1"),
                         [](const auto& each) { return each.index == 0 ? "cavlc" : "cabac"; });

TEST(BitReader, DropsEscapes) {
  h264::BitReader in(Bytes{0xff, 0xff, 0, 0, 3, 0, 0, 3, 3, 0, 3, 0x80});
  in.skip(8);
  EXPECT_EQ(in.get(32), 0U);
  EXPECT_EQ(in.get(24), 0x030003U);
  EXPECT_TRUE(in.ok() && !in.has_more());
}

TEST_P(EitherCoding, EveryFormOfSliceIsPassed) {
  for (const std::string options :
       {"8x8dct=0:weightp=0", "qp=1:subme=9:psy=0:slices=3", "qp=12:ref=2:partitions=all:slice-max-mbs=7",
        "qp=34:ref=5:weightp=2:cqm=jvt:slice-max-size=300", "qp=51:no-deblock=1:slice-max-mbs=17",
        "cqm4=9,8,7,6,5,16,17,18,19,20,21,22,23,24,25,26:bframes=1:b-bias=-90:intra-refresh=1"}) {
    const std::vector<Units> camera = encode_h264(options + ":" + GetParam());
    const Outcome outcome = feed(H264Camera().send(camera));
    EXPECT_EQ(outcome.frames.size(), camera.size()) << options;
    EXPECT_THAT(outcome.problems, IsEmpty()) << options;
  }
}

TEST(RtpInput, ACavlcSliceThatIsCutShortIsNotPassed) {
  const std::vector<Units> whole = encode_h264("cabac=0:qp=36");
  for (const size_t frame : {0, 1, 2}) {
    const size_t length = whole[frame].back().size();
    for (size_t size = length; size > 0; --size) {
      std::vector<Units> camera(whole.begin(), whole.begin() + static_cast<ptrdiff_t>(frame) + 1);
      camera[frame].back().resize(size);
      EXPECT_EQ(feed(H264Camera().send(camera)).frames.size(), frame + (size == length ? 1 : 0))
          << size << " of " << length;
    }
  }
}

TEST(RtpInput, ACavlcSliceThatRunsOnIsNotPassed) {
  for (const size_t slices : {1, 3}) {
    const std::vector<Units> whole = encode_h264(fmt::format("cabac=0:qp=36:slices={}", slices));
    for (size_t at = 0; at < 3 * slices; ++at) {
      for (const Bytes& more : {Bytes{0x80}, Bytes{0x01}, Bytes(40, 0x5b)}) {
        const size_t frame = at / slices;
        std::vector<Units> camera(whole.begin(), whole.begin() + static_cast<ptrdiff_t>(frame) + 1);
        ByteWriter(camera[frame][camera[frame].size() - 1 - at % slices]).put_bytes(more);
        EXPECT_EQ(feed(H264Camera().send(camera)).frames.size(), frame) << at << " " << more.size();
      }
    }
  }
}

TEST(RtpInput, GarbledSetsAndSlicesAreWalkedSafely) {
  const std::vector<Units> camera = encode_h264("cabac=0:slices=4:ref=3");
  SeededEntropy entropy(1);
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    Units units{camera[0][0], camera[0][1], camera[round % camera.size()].back()};
    Bytes& victim = units[round % 3];
    for (int i = 0; i < 3; ++i) victim[entropy.next() % victim.size()] ^= entropy.next();
    const auto format = h264::parse_cavlc_format(units[0], units[1]);
    refused += format && !h264::ends_with_its_unit(units[2], *format) ? 1 : 0;
  }
  EXPECT_GT(refused, 300);
}

TEST_P(EitherCoding, AChangeOfCodingDelaysNoFrame) {
  const std::vector<Units> own = encode_h264("slices=4:" + GetParam());
  std::vector<Units> camera = encode_h264(GetParam() == "cabac=0" ? "cabac=1" : "cabac=0");
  std::copy(own.begin() + 10, own.begin() + 30, camera.begin() + 10);
  const Outcome outcome = feed(H264Camera{.markers = Markers::kEveryUnit}.send(camera));
  EXPECT_EQ(passed(outcome, camera), range(0, 40));
  EXPECT_THAT(outcome.waits, testing::Each(0us));
}

TEST_P(EitherCoding, APictureWithAHoleIsNotTakenForWhole) {
  std::vector<Units> camera = encode_h264("slices=4:" + GetParam());
  camera.resize(4);
  camera[3].erase(camera[3].begin() + 1);
  EXPECT_EQ(passed(feed(H264Camera{}.send(camera)), camera), range(0, 3));
}

TEST_P(EitherCoding, WhatTheCameraItselfLeavesOutIsNoticed) {
  const std::vector<Units> camera = encode_h264("slices=4:" + GetParam());
  for (int kept = 0; kept < 16; ++kept) {  // a bit for each slice of one frame; the next has the others
    std::vector<Units> partial = camera;
    partial[13] = partial[14] = {};
    for (int i = 0; i < 4; ++i) partial[14 - (kept >> i & 1)].push_back(camera[14 - (kept >> i & 1)][i]);
    const Outcome outcome = feed(H264Camera{}.send(partial));
    EXPECT_EQ(passed(outcome, camera), range(20, 40, range(0, kept == 15 ? 14 : 13))) << kept;
    EXPECT_FALSE(outcome.problems.empty());
  }
}

TEST_P(EitherCoding, SlicesOfTwoKeyFramesMakeNoFrame) {
  const std::vector<Units> camera = encode_h264("keyint=1:slices=2:" + GetParam());
  const Outcome outcome = feed(spliced(H264Camera{.payload_max = 60'000}.send(camera), 13));
  EXPECT_EQ(outcome.frames.size(), 38U);
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("left out part of a frame")));
}

TEST_P(EitherCoding, SlicesMayEachHaveATimestamp) {
  const std::vector<Units> camera = encode_h264("slices=4:" + GetParam());
  const Outcome outcome = feed(H264Camera{.ticks_between_units = 200}.send(camera));
  EXPECT_EQ(passed(outcome, camera), range(0, 40));
  EXPECT_THAT(outcome.waits, testing::Each(0us));
}

TEST_P(EitherCoding, AFrameLeavesAsItComesButEndsOnlyOnceProved) {
  std::vector<Units> camera = encode_h264(GetParam());
  const Outcome whole = feed(H264Camera{}.send(camera));
  ASSERT_EQ(passed(whole, camera), range(0, 40));
  for (size_t i = 2; i < 40; ++i) EXPECT_LT(whole.frames[i].bytes.size(), whole.bytes_early[i] + 1500) << i;
  EXPECT_GT(whole.bytes_early[10], 3000U);

  std::vector<Units> cut = camera;
  cut[13].back().resize(cut[13].back().size() - 40);
  const Outcome outcome = feed(H264Camera{}.send(cut));
  EXPECT_EQ(passed(outcome, camera), range(20, 40, range(0, 13)));
  EXPECT_THAT(outcome.abandoned, testing::ElementsAre(13));
}

TEST_P(EitherCoding, UnitsThatAreSentAsOneAreStillParted) {
  const std::vector<Units> camera = encode_h264("slices=3:" + GetParam());
  std::vector<Units> glued = camera;
  for (Units& frame : glued) {
    frame.push_back({0x0c, 0xff, 0xff, 0x80});  // filler
    const Bytes all = annex_b(frame);
    frame = {Bytes(all.begin() + 4, all.end())};
  }
  const Outcome plain = feed(H264Camera{}.send(camera));
  for (size_t payload = 50; payload < 70; ++payload) {
    const Outcome outcome = feed(H264Camera{.payload_max = payload}.send(glued));
    ASSERT_EQ(passed(outcome, camera), range(0, 40)) << payload;
    EXPECT_EQ(outcome.frames[13].bytes, plain.frames[13].bytes);
  }
}

TEST_P(EitherCoding, AnyLevelIsPassedThroughUnchanged) {
  std::vector<Units> camera = encode_h264(GetParam());
  for (size_t key = 0; key < 40; key += 10) camera[key][0][3] = 62;
  const Outcome outcome = feed(H264Camera{}.send(camera));
  ASSERT_EQ(passed(outcome, camera), range(0, 40));
  EXPECT_EQ(h264::split_units(outcome.frames[10].bytes)[0][3], 62);
}

TEST(RtpInput, FramesDroppedInsideTheCameraAreNoticedThoughItsCountWraps) {
  const auto last_before_key = [](const std::string& options, size_t first, size_t end) {
    std::vector<Units> camera = encode_h264(options);
    std::fill(camera.begin() + first, camera.begin() + end, Units{});
    const std::vector<SourceFrame> frames = feed(H264Camera{}.send(camera)).frames;
    const auto key =
        std::find_if(frames.begin() + 1, frames.end(), [](auto& each) { return !each.reference; });
    return static_cast<size_t>(key - frames.begin());
  };
  EXPECT_EQ(last_before_key("keyint=17", 17, 18), 17U) << "a key frame, just where the count wraps";
  EXPECT_EQ(last_before_key("keyint=30", 5, 21), 5U) << "a whole cycle";
}

TEST_P(EitherCoding, ASliceThatNeverEndsDoesNotDelayTheNext) {
  const std::vector<Units> camera = encode_h264(GetParam());
  std::vector<Sent> sent = H264Camera{}.send(camera);
  sent.erase(std::prev(std::ranges::find(sent, 10U, &Sent::frame)));
  const Outcome outcome = feed(sent);
  EXPECT_EQ(passed(outcome, camera), range(10, 40, range(0, 9)));
  EXPECT_THAT(outcome.waits, testing::Each(0us));
  EXPECT_THAT(outcome.problems, testing::ElementsAre(HasSubstr("is missing")));
}

TEST_P(EitherCoding, NoChangeOfHabitTearsAFrame) {
  const std::vector<Units> one = encode_h264("slices=1:" + GetParam());
  const std::vector<Units> four = encode_h264("slices=4:" + GetParam());
  std::vector<Units> camera(one.begin(), one.begin() + 20);
  camera.insert(camera.end(), four.begin() + 20, four.end());
  for (int habits = 0; habits < 16; ++habits) {
    SCOPED_TRACE(habits);
    std::vector<Sent> sent = H264Camera{.markers = static_cast<Markers>(habits / 4)}.send(camera);
    const std::vector<Sent> later = H264Camera{.markers = static_cast<Markers>(habits % 4)}.send(camera);
    Duration paced{};
    for (size_t i = 0; i < sent.size(); ++i) {
      if (sent[i].frame >= 20) sent[i] = later[i];
      if (sent[i].frame == 20) paced += 3ms;
      sent[i].at += paced;
    }
    EXPECT_EQ(passed(feed(sent), camera), range(0, 40));
  }
}

TEST(RtpInput, FormsThatCannotBeProvedWholeAreRefusedByName) {
  for (const std::string options : {"slices=4:interlaced=1", "slices=4:qp=0"}) {
    const Outcome outcome = feed(H264Camera{}.send(encode_h264(options)));
    EXPECT_THAT(outcome.frames, IsEmpty()) << options;
    EXPECT_THAT(outcome.problems, Contains(HasSubstr("only progressive 8-bit 4:2:0"))) << options;
  }
}

TEST(RtpInput, ReservedUnitsAreIgnored) {
  const std::vector<Units> camera = encode_h264();
  std::vector<Units> extended = camera;
  for (Units& frame : extended) frame.insert(frame.begin(), {{0, 7}, {30, 7}, {31, 7}, {24, 0, 2, 30, 7}});
  const Outcome outcome = feed(H264Camera{}.send(extended));
  EXPECT_EQ(passed(outcome, camera), range(0, 40));
  EXPECT_THAT(outcome.problems, IsEmpty());
}

TEST(RtpInput, OtherPayloadTypesAreNotTakenForVideo) {
  const std::vector<Units> camera = encode_h264();
  const Bytes lookalike = camera[1].back();
  std::vector<Units> mixed = camera;
  mixed[13].push_back(lookalike);
  std::vector<Sent> sent = H264Camera{.payload_max = 60'000}.send(mixed);
  std::prev(std::ranges::find(sent, 14U, &Sent::frame))->datagram[1] = 117;
  sent.insert(sent.begin(), {0, {}, write_rtp({.payload_type = 0, .ssrc = 5, .payload = lookalike})});
  EXPECT_EQ(passed(feed(sent), camera), range(0, 40));
}

TEST(RtpInput, ParameterSetsBetweenSlicesDoNotEndAFrame) {
  std::vector<Units> camera = encode_h264("slices=4");
  for (size_t key = 0; key < 40; key += 10) {
    const Units sets(camera[key].begin(), camera[key].begin() + 2);
    camera[key].insert(camera[key].end() - 1, sets.begin(), sets.end());
  }
  const Outcome outcome = feed(H264Camera{.markers = Markers::kAlsoOnSps}.send(camera));
  ASSERT_EQ(passed(outcome, camera), range(0, 40));
  EXPECT_EQ(std::ranges::count_if(h264::split_units(outcome.frames[10].bytes), is_parameter_set), 2);
}

TEST(RtpInput, InputThatStartsInsideAKeyFrameWaitsForTheNext) {
  const std::vector<Units> camera = encode_h264("slices=4");
  const RtpInputSettings settings{.video = *parse_sdp(sdp_of(camera[0]))};
  std::vector<Sent> sent = H264Camera{.payload_max = 2000}.send(camera);
  sent.erase(sent.begin(), sent.begin() + 3);  // the SPS, PPS and SEI
  while (sent.erase(sent.begin())->frame == 0) {
    const Outcome outcome = feed(sent, settings);
    EXPECT_EQ(passed(outcome, camera), range(10, 40));
    EXPECT_THAT(outcome.problems, Contains(HasSubstr("is missing")));
  }
}

TEST(RtpInput, AnyMissingPacketWithholdsFramesAndAsksForAKeyFrame) {
  const std::vector<Units> camera = encode_h264("slices=4");
  for (const Markers markers : {Markers::kRight, Markers::kNone, Markers::kEveryUnit}) {
    const std::vector<Sent> whole = H264Camera{.markers = markers, .payload_max = 1200}.send(camera);
    for (size_t lost = 0; lost < whole.size(); ++lost) {
      if (whole[lost].frame != 13) continue;
      std::vector<Sent> sent = whole;
      sent.erase(sent.begin() + lost);
      const Outcome outcome = feed(sent);
      EXPECT_EQ(passed(outcome, camera), range(20, 40, range(0, 13)));
      EXPECT_THAT(outcome.problems, Contains(HasSubstr("is missing")));
      EXPECT_THAT(outcome.key_requests, testing::SizeIs(testing::AllOf(testing::Ge(2U), testing::Le(3U))));
    }
  }
}

TEST(RtpInput, AnAggregateIsSplitUnlessALengthOverruns) {
  for (const int excess : {0, 1}) {
    std::vector<Units> camera = encode_h264();
    std::vector<Units> aggregated = camera;
    Bytes aggregate{0x78};
    for (int i = 0; i < 2; ++i) {
      ByteWriter(aggregate).put(static_cast<uint16_t>(camera[10][i].size() + i * excess));
      ByteWriter(aggregate).put_bytes(camera[10][i]);
    }
    aggregated[10] = {aggregate, camera[10].back()};
    const Outcome outcome = feed(H264Camera{}.send(aggregated));
    EXPECT_EQ(passed(outcome, camera), excess == 0 ? range(0, 40) : range(20, 40, range(0, 10)));
    EXPECT_EQ(testing::Value(outcome.problems, Contains(HasSubstr("STAP-A overruns"))), excess == 1);
  }
}

TEST(RtpInput, TakesDatagramsOf9000Bytes) {
  const std::vector<Units> camera = encode_h264();
  const std::vector<Sent> sent = H264Camera{.payload_max = 8988}.send(camera);
  ASSERT_TRUE(std::ranges::any_of(sent, [](const Sent& packet) { return packet.datagram.size() == 9000; }));
  EXPECT_EQ(passed(feed(sent), camera), range(0, 40));
}

TEST(RtpInput, RefusesBFramesAndOversizeFramesAndSaysWhy) {
  EXPECT_THAT(feed(H264Camera{}.send(encode_h264("bframes=2:b-adapt=0"))).problems,
              Contains(HasSubstr("B-frames")));
  std::vector<Units> camera = encode_h264();
  camera[13].back().resize(kFrameBytesMax + 1, 7);
  const Outcome outcome = feed(H264Camera{.payload_max = 8988}.send(camera));
  EXPECT_EQ(passed(outcome, camera), range(20, 40, range(0, 13)));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("over 1000000 bytes")));
}

TEST(RtpInput, ABurstOfOldFramesAtTheStartIsWithheld) {
  const std::vector<Units> camera = encode_h264();
  std::vector<Sent> sent = H264Camera{}.send(camera);
  for (Sent& packet : sent) packet.at = std::max(packet.at, Instant{25 * H264Camera::kInterval});
  const Outcome outcome = feed(sent);
  EXPECT_EQ(passed(outcome, camera), range(30, 40));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("backlog")));
}

TEST(RtpInput, NoFrameLeavesAsFreshOnceAReportHasShownALag) {
  std::vector<Sent> sent = H264Camera{}.send(encode_h264());
  const auto next = std::ranges::find(sent, 5U, &Sent::frame);
  Bytes report{0x80, 200, 0, 6};
  for (const uint32_t word :
       {H264Camera{}.ssrc, 1U, 0U, parse_rtp(next->datagram)->timestamp + 27'001, 0U, 0U})
    ByteWriter(report).put(word);
  sent.insert(next, {5, next->at, report});
  const Outcome outcome = feed(sent);
  ASSERT_GT(outcome.frames.size(), 5U);
  EXPECT_FALSE(outcome.frames[5].reference)
      << "those before this key frame were captured before frame 4 seemed to be";
  EXPECT_TRUE(std::ranges::is_sorted(outcome.frames, {}, &SourceFrame::capture));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("holds each one for 300 ms")));
}

TEST(RtpInput, IgnoresASecondSourceButFollowsARestart) {
  const std::vector<Units> camera = encode_h264();
  std::vector<Sent> sent = H264Camera{}.send(camera);
  for (const Instant start : {Instant{1ms}, Instant{2s}})
    std::ranges::copy(H264Camera{.ssrc = 2, .sequence = 9}.send(camera, start), std::back_inserter(sent));
  std::ranges::stable_sort(sent, {}, &Sent::at);
  const Outcome outcome = feed(sent);
  EXPECT_EQ(passed(outcome, camera), range(0, 40, range(0, 40)));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("second RTP source")));
}

TEST_P(EitherCoding, NoLossRepeatOrSwapMakesAFalseFrame) {
  const std::vector<Units> camera = encode_h264("slices=4:" + GetParam());
  size_t total = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    SeededEntropy entropy(seed);
    std::vector<Sent> sent =
        H264Camera{.markers = static_cast<Markers>(seed % 4), .payload_max = 1400}.send(camera);
    for (int i = 0; i < 4; ++i) {
      const auto at = sent.begin() + entropy.next() % (sent.size() - 30);
      const uint64_t fault = entropy.next() % 3;
      if (fault == 0) sent.erase(at, at + 1 + entropy.next() % 20);
      if (fault == 1) sent.insert(at, Sent(*at));
      if (fault == 2) std::swap(at[0].datagram, at[1].datagram);
    }
    total += passed(feed(sent), camera).size();
  }
  EXPECT_GT(total, 1000U);
}

TEST_P(EitherCoding, RecoversAfterGarbledDatagrams) {
  const std::vector<Units> camera = encode_h264("slices=4:" + GetParam());
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SeededEntropy entropy(seed);
    std::vector<Sent> sent = H264Camera{.payload_max = 1400}.send(camera);
    for (Sent& packet : sent) {
      packet.datagram[entropy.next() % 16] ^= entropy.next();
      if (entropy.next() % 4 == 0) packet.datagram.resize(entropy.next() % 20);
    }
    std::ranges::copy(H264Camera{.ssrc = 2}.send(camera, Instant{2s}), std::back_inserter(sent));
    const Outcome outcome = feed(sent);
    ASSERT_GE(outcome.frames.size(), 40U) << seed;
    EXPECT_EQ(slices_of(outcome.frames.back().bytes), camera.back()) << seed;
  }
}

TEST(Rtp, SkipsContributorsExtensionsAndPadding) {
  const Bytes datagram{0xb1, 0xe0, 0,    7,    0, 0, 0, 8, 0, 0, 0,  9, 1, 1,
                       1,    1,    0xbe, 0xde, 0, 1, 2, 2, 2, 2, 42, 0, 2};
  EXPECT_THAT(parse_rtp(datagram).value().payload, testing::ElementsAre(42));
  EXPECT_FALSE(parse_rtp(ByteView(datagram).first(22)));
}

}  // namespace
}  // namespace sidelink::media
