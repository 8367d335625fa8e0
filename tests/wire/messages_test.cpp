// The layouts of version 2. The bytes here were worked out from docs/development/protocol.md, and cars in the
// field depend on them: a change that breaks one needs a new version.
#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"
#include "wire/attach.h"
#include "wire/backhaul.h"
#include "wire/fields.h"
#include "wire/fleet.h"
#include "wire/hex.h"
#include "wire/joining.h"

namespace sidelink::wire {
namespace {

constexpr StreamId kStream{0x0102030405060708};
constexpr CarId kCar{0x0a0b0c0d};
constexpr SiteId kSite{0x0e0f};
constexpr WriterId kWriter{0x1112131415161718};
constexpr Timestamp kSent{0x21222324};
constexpr Timestamp kLater{0x31323334};
constexpr FrameNumber kFrame = 0x41424344;

Bytes operator+(Bytes front, const Bytes& back) {
  front.insert(front.end(), back.begin(), back.end());
  return front;
}

template <typename Put, typename... Fields>
Bytes written(Put put, const Fields&... fields) {
  Bytes bytes;
  ByteWriter out(bytes);
  put(out, fields...);
  return bytes;
}

Bytes tag() { return Bytes(kTagBytes); }

Bytes packet(uint16_t index, uint16_t count, size_t video_bytes) {
  return written(put_packet_header, PacketHeader{kFrame, index, count, kSent, 2}) + Bytes(video_bytes) +
         tag();
}

std::vector<uint16_t> every_index() {
  std::vector<uint16_t> indexes(kPacketsMax);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// The message has these bytes, reads back as itself, and is refused if cut short of `bytes_min`.
template <typename Message, typename Write, typename Parse>
void expect_layout(const Message& message, Write write, Parse parse, const Bytes& golden,
                   size_t bytes_min = SIZE_MAX) {
  EXPECT_EQ(write(message), golden);
  const auto parsed = parse(golden);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(write(*parsed), golden);
  for (size_t size = 0; size < std::min(bytes_min, golden.size()); ++size)
    EXPECT_FALSE(parse(ByteView(golden).first(size))) << "cut to " << size;
}

auto with(auto put) {
  return [=](const auto& message) { return written(put, message); };
}
auto tagged(auto put) {
  return [=](const auto& message) { return written(put, message) + tag(); };
}

Bytes write_message(const auto& message) {
  Bytes bytes;
  ByteWriter out(bytes);
  if constexpr (requires { message.heartbeat; }) {
    put_message(out, kStream, message);
  } else {
    put_message(out, message);
  }
  return bytes;
}
Bytes write_heartbeat(const Heartbeat& heartbeat) { return write_message(UpMessage{heartbeat}); }

std::optional<Heartbeat> read_heartbeat(ByteView body) {
  const auto message =
      parse_up_message({.kind = Kind::kHeartbeat, .stream = kStream, .day = day_of(kStream), .body = body});
  return message ? std::optional(message->heartbeat) : std::nullopt;
}
std::optional<Reply> parse_reply(ByteView body) {
  const auto message = parse_down_message({.kind = Kind::kReply, .body = body});
  return message ? std::optional(message->reply) : std::nullopt;
}

TEST(Layout, TheFirstByteHoldsVersionAndKind) {
  Bytes bytes;
  for (const Kind kind :
       {Kind::kOffer,    Kind::kJoin,     Kind::kWelcome,   Kind::kVideo,        Kind::kResend,
        Kind::kFeedback, Kind::kNotice,   Kind::kRecords,   Kind::kAttach,       Kind::kHeartbeat,
        Kind::kUpload,   Kind::kRelease,  Kind::kProbeUp,   Kind::kAnswerUp,     Kind::kAttached,
        Kind::kReply,    Kind::kRepair,   Kind::kProbeDown, Kind::kAnswerDown,   Kind::kLink,
        Kind::kLinked,   Kind::kBackhaul, Kind::kHail,      Kind::kRepeatedOffer}) {
    bytes.push_back(first_byte(kind));
    const Bytes datagram = Bytes{first_byte(kind)} + Bytes(40);
    EXPECT_EQ(parse_direct(datagram).has_value() + parse_cellular(datagram).has_value() +
                  parse_backhaul(datagram).has_value(),
              1);
  }
  EXPECT_EQ(bytes, hex("81 82 83 84 85 86 87 8e  88 89 8a 8b 8c 8d  90 91 92 93 94  98 99 9a  8f 96"));
  EXPECT_FALSE(kind_of({}));
  EXPECT_FALSE(kind_of(hex("24")));
  EXPECT_TRUE(kind_of(Bytes(kDatagramBytesMax, first_byte(Kind::kVideo))));
  EXPECT_FALSE(kind_of(Bytes(kDatagramBytesMax + 1, first_byte(Kind::kVideo))));
}

TEST(Layout, Headers) {
  const auto direct = [](const DirectDatagram& each) {
    return begin_direct(each.kind, each.stream, each.receiver);
  };
  expect_layout(DirectDatagram{Kind::kVideo, kStream}, direct, parse_direct,
                hex("84 0102030405060708 000000"));
  Bytes marked = begin_direct(Kind::kVideo, kStream);
  set_turn_mark(marked, {300us, 1500us, 1h});
  EXPECT_EQ(marked, hex("84 0102030405060708 02 0a ff"));
  EXPECT_EQ(parse_direct(marked).value().mark.elapsed, 1500us);
  expect_layout(DirectDatagram{Kind::kNotice, kStream, kCar}, direct, parse_direct,
                hex("87 0102030405060708 0a0b0c0d"));

  const Bytes rest = hex("99") + tag();
  const auto cellular = [&](const CellularDatagram& each) { return begin_cellular(each) + rest; };
  const StreamId stream = on_day(kStream, {});
  const Day day{std::chrono::days{0x5152}};
  expect_layout(CellularDatagram{Kind::kAttach, stream, kSite, {}, 0, kNoDay}, cellular, parse_cellular,
                hex("88 ffff 030405060708 0e0f") + rest);
  expect_layout(CellularDatagram{Kind::kUpload, stream, kNoSite, {}, 6, day}, cellular, parse_cellular,
                hex("8a 5152 030405060708 06") + rest);
  expect_layout(CellularDatagram{Kind::kProbeUp, stream, kNoSite, kCar, 300, day}, cellular, parse_cellular,
                hex("8c 5152 030405060708 0a0b0c0d ac02") + rest);
  expect_layout(CellularDatagram{Kind::kRepair, stream, kSite, {}, 0x80000006, day}, cellular, parse_cellular,
                hex("92 5152 030405060708 0e0f 8680808008") + rest);

  const auto backhaul = [&](const BackhaulDatagram& each) { return begin_backhaul(each) + rest; };
  expect_layout(BackhaulDatagram{Kind::kLink, kSite}, backhaul, parse_backhaul, hex("98 0e0f") + rest);
  expect_layout(BackhaulDatagram{Kind::kBackhaul, kSite, 5, 6}, backhaul, parse_backhaul,
                hex("9a 0e0f 0005 00000006") + rest);
}

TEST(Layout, Packet) {
  const auto write = [](const PacketHeader& header) {
    return written(put_packet_header, header) + hex("99") + tag();
  };
  expect_layout(PacketHeader{kFrame, 3, 4, kSent, 2}, write, parse_packet,
                hex("41424344 00c047ff 21222324 0002 99") + tag());
  EXPECT_EQ(written(put_packet_header, PacketHeader{kFrame, 1, 2, kSent, 0, true, 5}),
            hex("41424344 00402805 21222324 0000"));
}

TEST(Layout, Piece) {
  const Bytes video = hex("9998");
  const Coverage coverage{1280, 720, {16, 32, 384, 64}, Narrowing::kLoss};
  Bytes bytes;
  ByteWriter out(bytes);
  put_piece(out, {4, true, coverage, video}, 1);
  EXPECT_EQ(bytes, hex("0d 04 02 0500 02d0 0010 0020 0180 0040 01 9998"));
  EXPECT_FALSE(parse_piece(bytes));
  out.put_bytes(tag());
  EXPECT_EQ(parse_piece(bytes).value().coverage, coverage);
  bytes[7] = 0x40;
  EXPECT_FALSE(parse_piece(bytes)) << "its window is outside the picture";
}

TEST(Layout, Feedback) {
  expect_layout(Feedback{.counter = 7, .sent = kSent, .leaving = true, .searching = true},
                tagged(put_feedback), parse_feedback, hex("00000007 09 21222324 00 00 00 ffff 0000") + tag());
  const Feedback full{
      .counter = 7,
      .sent = kSent,
      .spent = 300,
      .key_wanted = true,
      .unreachable = true,
      .notice_wanted = true,
      .burst_loss = 1,
      .site = kSite,
      .repaired = 3,
      .decoded = Feedback::Decoded{kFrame, 0x0d},
      .delivered = Feedback::Delivered{true, 0x0506, kSent, 2ms},
      .decode_time = 2ms,
      .since_shown = 40ms,
      .requests = {{.frame = 1, .whole = true}, {.frame = 2, .packets = {3, 4, 12}, .doubtful = {12}}}};
  expect_layout(
      full, tagged(put_feedback), parse_feedback,
      hex("00000007 f6 21222324 ac02 00 ff 0e0f 0003 41424344 0000000d 01 0506 21222324 14  00 0a 05 02  "
          "00000001 00 00  "
          "00000002 01 02030302 010c01") +
          tag());
}

TEST(Layout, Notice) {
  expect_layout(Notice{.counter = 7, .ended = true, .rejoin = true, .receivers = 2}, tagged(put_notice),
                parse_notice, hex("00000007 32 00 ffff") + tag());
  const Notice full{.counter = 7,
                    .credit = 300,
                    .summons = 4,
                    .large_refused = true,
                    .site = kSite,
                    .receivers = 3,
                    .timing = Notice::Timing{{kSent, kLater}, kFrame, Timestamp{5}}};
  expect_layout(full, tagged(put_notice), parse_notice,
                hex("00000007 6d ac02 0e0f 04 21222324 31323334 41424344 00000005") + tag());
  const auto stamped = hex("00000007 00 00 ffff 00 00 21222324") + tag();
  EXPECT_EQ(tagged(put_notice)(Notice{.counter = 7, .sent = kSent}), stamped);
  EXPECT_EQ(parse_notice(stamped).value().sent, kSent);
  EXPECT_FALSE(parse_notice(stamped).value().shared_time);
}

TEST(Layout, HandshakePayloads) {
  const auto write = [](const auto& message) { return encode(message); };
  expect_layout(Attach{kCar, kWriter, 300, 6}, with(put_attach), parse_attach,
                hex("0a0b0c0d 1112131415161718 ac02 06 00"));
  const DownMessage attached{{.greeting = Reply::Greeting{}, .status = Reply::Status{}}};
  EXPECT_EQ(begin_cellular({Kind::kAttached}).size() + write_message(attached).size() + kTagBytes,
            kAttachedBytes);
  const Welcome welcome{.full = true,
                        .codec = Codec::kH264,
                        .stream_key = {0x99},
                        .tag_key = {0x88},
                        .timing = {{kSent, kLater}, kFrame, Timestamp{5}},
                        .credit = 300,
                        .wall = WallTime{7s},
                        .tags = {{0x77}}};
  expect_layout(Join{5, WallTime{7s}, 48, kWriter}, write, parse_join,
                hex("00000005 00000007 30 1112131415161718 00"));
  expect_layout(welcome, write, parse_welcome,
                hex("03 02 99000000000000000000000000000000 88000000000000000000000000000000 "
                    "21222324 31323334 41424344 00000005 ac02 00 00000007 770000000000000000000000"),
                kTagBytes);
}

TEST(Layout, ANoticesKeyComesLastWhateverElseItHas) {
  const Notice notice{.counter = 7, .rejoin = true, .receivers = 1, .key = Key{0x99}};
  expect_layout(notice, tagged(put_notice), parse_notice,
                hex("00000007 90 00 ffff 99000000000000000000000000000000") + tag());
  Notice stamped = notice;
  stamped.sent = kSent;
  const Notice parsed = parse_notice(written(put_notice, stamped) + tag()).value();
  EXPECT_EQ(parsed.sent, kSent);
  EXPECT_FALSE(parsed.shared_time);
  EXPECT_EQ(parsed.key, notice.key);
}

TEST(Layout, Offer) {
  SeededEntropy entropy(1);
  const Identity identity = Fleet(entropy).issue(Role::kCar, raw(kCar), entropy);
  Offer offer{kStream, kWriter, 5, Codec::kVp8, true, Pose{1, -1, -90, 25, Instant{-300ms}, 1.5, 7}, 6};
  offer.pose->altitude = 12;
  offer.pose->altitude_error = 0.5;
  offer.pose->grade = -0.02;
  offer.pose->origin = {{-3, 100}, -45};
  offer.trouble = SenderTrouble::kRadio;
  offer.claim = {Standing::kYielding, 31s, {0.03, 0.3, 40ms}, 0x0102, 1ms};
  Bytes golden = hex("81 0102030405060708 1112131415161718 00000005 01 03 00989680 ff676980 6978 09c4 012c "
                     "0f 07 00000006") +
                 written(put_credential, identity.credential) +
                 hex("06 03 0136 012c 0bb8 2710 0000000000000102 14  06 1400 05 f6 fd 64 e0");
  const Signature signature = identity.sign(golden);
  golden.insert(golden.end(), signature.begin(), signature.end());
  expect_layout(
      offer, [&](const Offer& each) { return sign_offer(each, identity); }, parse_offer, golden);
  EXPECT_EQ(golden.size(), 43 + 142 + 19 + 8 + 64);

  const Offer standing{.pose = Pose{1, -1}};
  EXPECT_EQ(parse_offer(sign_offer(standing, identity)).value().pose.value().heading, std::nullopt);
}

const auto kWrite = [](const auto& message) { return write_message(message); };

auto up(Kind kind) {
  return [=](ByteView body) { return parse_up_message({.kind = kind, .body = body}); };
}
auto down(Kind kind) {
  return [=](ByteView body) { return parse_down_message({.kind = kind, .body = body}); };
}

TEST(Layout, AnOfferWhosePositionMayBeLateHasOnlyTheFlagOfItsTime) {
  SeededEntropy entropy(1);
  const Identity identity = Fleet(entropy).issue(Role::kCar, raw(kCar), entropy);
  constexpr size_t kFlagsAt = 22;
  for (const bool slipped : {false, true}) {
    const Bytes offer = sign_offer({.pose = Pose{.time = GnssTime{258ms}, .slipped = slipped}}, identity);
    EXPECT_EQ(offer.at(kFlagsAt) & 0x06, slipped ? 0x04 : 0x06);
    EXPECT_EQ(Bytes(offer.end() - 68, offer.end() - 64), hex("00000102"));
  }
}

TEST(Layout, Heartbeat) {
  expect_layout(Heartbeat{.closing = true}, write_heartbeat, read_heartbeat, hex("02 00"));
  const Heartbeat full{
      true, false, true,
      UsageReport{9, {{kStream, kSite, {}, 300, 1}, {StreamId{2}, SiteId{3}, kWriter, 4, 5}}}};
  const Bytes fields = hex("05") + written(put_usage_report, *full.report, kStream) + hex("00");
  expect_layout(full, write_heartbeat, read_heartbeat, fields + hex("01 04 00000000"), fields.size());
  expect_layout(UpMessage{.invitations = {{kCar, kWriter, 300}, {CarId{2}, kWriter, 0, Credential{}}}},
                kWrite, up(Kind::kHeartbeat),
                hex("00 02  0a0b0c0d 1112131415161718 ac02 00  00000002 1112131415161718 00 01") +
                    written(put_credential, Credential{}));
}

TEST(Layout, Reply) {
  const Bytes record = hex("9998");
  const auto write = [](const Reply& reply) { return write_message(DownMessage{reply}); };
  expect_layout(Reply{.unfit = true, .more_revocations = true, .strangers = true, .echo = 9, .held = 1ms},
                write, parse_reply, hex("07 0009 0014"));
  const Bytes fields = hex("78 0009 ffff 0000000000000005 00000007 21222324 80 0006 ac02");
  expect_layout(Reply{false, false, false, 9, 1h, Reply::Greeting{5, WallTime{7s}}, Reply::Status{kSent, 128},
                      6, 300, record},
                write, parse_reply, fields + hex("01 02 9998"), fields.size());
}

TEST(Layout, Grants) {
  const Grant grant{kSent, kLater, {kCar, CarId{2}}};
  const Bytes golden = hex("21222324 31323334 02 0a0b0c0d 00000002");
  const Bytes last = packet(3, 4, 1);
  const auto write = [](const Upload& upload) { return written(put_upload, upload.grant, upload.packet); };
  expect_layout(Upload{grant, {}, last}, write, parse_upload, golden + last);
  expect_layout(Release{grant, kFrame, {200, 201}}, with(put_release), parse_release,
                golden + hex("41424344 01 c801 03"));
  EXPECT_EQ(golden.size(), grant_bytes(2));
}

TEST(Layout, Probe) {
  const Bytes sealed = hex("9998");
  expect_layout(UpMessage{.probe = Probe{true}}, kWrite, up(Kind::kProbeUp), hex("00 01"));
  const Probe full{true, Probe::Try{300, kSite, 6}, sealed, kCar, 5, true, false, 16ms};
  expect_layout(UpMessage{.probe = full}, kWrite, up(Kind::kProbeUp), hex("00 0f ac02 0e0f 06 02 9998"));
  expect_layout(DownMessage{.probes = {full, {.car = CarId{2}}}}, kWrite, down(Kind::kProbeDown),
                hex("00 0000 0000  02  0a0b0c0d 05 02 0f ac02 0e0f 02 9998  00000002 00 00 00"));
}

TEST(Layout, Answer) {
  const Bytes sealed = hex("9998");
  const Answer full{kCar, 9, 800ms, kSite, true, sealed};
  expect_layout(UpMessage{.answers = {{kCar}}}, kWrite, up(Kind::kAnswerUp), hex("00 01 0a0b0c0d 00"));
  expect_layout(UpMessage{.answers = {full, {CarId{2}}}}, kWrite, up(Kind::kAnswerUp),
                hex("00 02  0a0b0c0d 0f 0009 64 0e0f 02 9998  00000002 00"));
  expect_layout(DownMessage{.answer = full}, kWrite, down(Kind::kAnswerDown),
                hex("00 0000 0000  0f 0009 64 0e0f 02 9998"));
}

TEST(Layout, OriginAndDeposit) {
  const Bytes deposit = hex("9998");
  expect_layout(
      UpMessage{.heartbeat = {.deposit = deposit}, .probe = Probe{}, .origin = {{CarId{300}, kWriter, 5}}},
      kWrite, up(Kind::kProbeUp), hex("00 00  04 0b ac02 1112131415161718 05  05 02 9998"), 2);
}

TEST(Layout, AnOriginHasUpToTwoOtherLegs) {
  const UpMessage message{.probe = Probe{}, .origin = {{CarId{3}, kWriter, 5, {{1, 2}, {9, 3}}}}};
  const Bytes body = hex("00 00  04 0e 03 1112131415161718 05  11  18 0009");
  EXPECT_EQ(write_message(message), body);
  EXPECT_EQ(write_message(up(Kind::kProbeUp)(body).value()), body);
}

TEST(Limits, EarlierCountsAreNoLargerThanWhatWasPaidForThem) {
  const ReportEntry count{StreamId{UINT64_MAX}, kSite, kWriter, 0, kDownCountMax, {}, Side::kRelay};
  const Bytes body = write_message(DownMessage{{.earlier_counts = std::vector(kEarlierCountsMax, count)}});
  EXPECT_EQ(body.size() - write_message(DownMessage{}).size(), kEarlierCountsBytesMax);
  EXPECT_EQ(write_message(down(Kind::kReply)(body).value()), body);
  const Reply offer{.down_count = kDownCountMax >> 7, .unsaved = true, .has_earlier = true};
  EXPECT_LE(write_message(DownMessage{offer}).size(), kReplyBytesMax);
  EXPECT_LE(kDownlinkWrapBytes + kReplyBytesMax + kStatusBytes + kEarlierCountsBytesMax + kBareProbeBytesMax +
                kTryBytesMax + kSealedLengthBytes + kSealedBytesMax,
            kDatagramBytesMax);
}

TEST(Limits, NoDownlinkIsLargerThanWhatWasPaidForIt) {
  const Reply reply{.saved_report = 6, .down_count = UINT64_MAX};
  const auto added = [&](const DownMessage& message) {
    return write_message(message).size() - write_message(DownMessage{}).size();
  };
  const Bytes record(kRevocationBytesMax);
  const Probe probe{.counter = UINT32_MAX};
  EXPECT_EQ(write_message(DownMessage{reply}).size(), kReplyBytesMax);
  EXPECT_EQ(added({{.greeting = Reply::Greeting{}}}), kGreetingBytes);
  EXPECT_EQ(added({{.status = Reply::Status{}}}), kStatusBytes);
  EXPECT_EQ(added({{.revocations = record}}), kRevocationOptionBytesMax);
  EXPECT_EQ(added({.probes = {probe}}), kBareProbeBytesMax);
  EXPECT_EQ(added({.probes = {Probe{.trying = Probe::Try{UINT32_MAX}}}}),
            added({.probes = {Probe{}}}) + kTryBytesMax);
  EXPECT_EQ(added({.answer = Answer{.echo = 1, .elsewhere = kSite}}), kBareAnswerBytesMax);
}

TEST(Layout, BetweenRelays) {
  EXPECT_EQ(written(put_link_status, LinkStatus{5, true}), hex("0005 01"));
  EXPECT_EQ(written(put_link_status, LinkStatus{}).size(), kLinkStatusBytes);
}

TEST(Compatibility, UnknownFlagsAndTrailingBytesAreIgnored) {
  EXPECT_EQ(
      parse_feedback(hex("00000007 80 21222324 05 00 00 ffff 0000 fe 0000 21222324 00 00 00 9999") + tag())
          .value()
          .spent,
      5);
  EXPECT_EQ(parse_notice(hex("00000007 00 05 ffff 9999") + tag()).value().credit, 5);
  EXPECT_TRUE(read_heartbeat(hex("c2 00  7f 02 9999")).value().closing);
  const Bytes with_options = hex("80 0009 0000  7f 02 9999  01 01 98");
  EXPECT_EQ(parse_reply(with_options).value().revocations.size(), 1);
}

TEST(Limits, OnlyAFramesLastPacketMayBeShort) {
  EXPECT_TRUE(parse_packet(packet(0, kPacketsMax, kPayloadBytesMax)));
  EXPECT_TRUE(parse_packet(packet(1, 2, kPayloadBytesMax)));
  EXPECT_FALSE(parse_packet(packet(0, 2, kPayloadBytesMax - 1)));
  EXPECT_FALSE(parse_packet(packet(1, 2, kPayloadBytesMax + 1)));
  EXPECT_FALSE(parse_packet(packet(2, 2, kPayloadBytesMax)));
  EXPECT_FALSE(parse_packet(packet(0, kPacketsMax + 1, kPayloadBytesMax)));
}

TEST(Limits, TheLargestOfEachMessageFitsInADatagram) {
  const Grant grant{kSent, kLater, {CarId{1}, CarId{2}, CarId{3}}};
  const Bytes largest = packet(0, 2, kPayloadBytesMax);
  const Feedback feedback{
      .spent = UINT64_MAX,
      .decoded = Feedback::Decoded{},
      .requests = std::vector(kRequestsMax, Request{1, false, every_index(), every_index()})};
  const Bytes sealed = written(put_feedback, feedback) + tag();
  const ReportEntry entry{StreamId{2}, kSite, kWriter, UINT64_MAX, UINT64_MAX};
  const Heartbeat heartbeat{true, true, true, UsageReport{9, std::vector(kReportEntriesMax, entry)}};
  EXPECT_EQ(parse_feedback(sealed).value().requests.back().packets, every_index());
  for (const size_t bytes : {
           kUplinkWrapBytes + written(put_upload, grant, largest).size(),
           kUplinkWrapBytes + write_heartbeat(heartbeat).size(),
           kDownlinkWrapBytes + kReplyBytesMax + kRevocationOptionBytesMax,
           kDownlinkWrapBytes + kReplyBytesMax + kStatusBytes + kBareProbeBytesMax + kTryBytesMax +
               kSealedLengthBytes + sealed.size(),
       }) {
    EXPECT_LE(bytes, kDatagramBytesMax);
  }
  EXPECT_TRUE(up(Kind::kProbeUp)(write_message(UpMessage{.probe = Probe{.feedback = sealed}})));
}

TEST(Limits, CountsPastTheirLimitsAreRefused) {
  const auto feedback_parses = [](const std::vector<Request>& requests) {
    return parse_feedback(written(put_feedback, Feedback{.requests = requests}) + tag()).has_value();
  };
  EXPECT_FALSE(feedback_parses(std::vector(kRequestsMax + 1, Request{.whole = true})));
  EXPECT_FALSE(feedback_parses({{.packets = {kPacketsMax}}}));
  EXPECT_FALSE(feedback_parses({{.packets = {1}, .doubtful = {2}}}));
  for (const Receivers& receivers :
       {Receivers{}, Receivers{kCar, kCar}, Receivers{kCar, CarId{1}, CarId{2}, CarId{3}}})
    EXPECT_FALSE(parse_release(written(put_release, Release{{kSent, kLater, receivers}, kFrame, {1}})));
  EXPECT_FALSE(read_heartbeat(
      write_heartbeat({.report = UsageReport{9, std::vector<ReportEntry>(kReportEntriesMax + 1)}})));
  EXPECT_FALSE(read_heartbeat(write_heartbeat({.report = UsageReport{9, {{.up = UINT64_MAX}}}})));
  const Bytes too_long(kPayloadBytesMax);
  EXPECT_FALSE(up(Kind::kProbeUp)(write_message(UpMessage{.probe = Probe{.feedback = too_long}})));
  EXPECT_FALSE(up(Kind::kHeartbeat)(write_message(UpMessage{.invitations = Invitations(kReceiversMax + 1)})));
}

TEST(Limits, SpansRoundUpAndSaturate) {
  const Feedback feedback{.delivered = Feedback::Delivered{.spacing = -1ms},
                          .decode_time = 1us,
                          .since_shown = 1h,
                          .requests = {{.whole = true}}};
  const Feedback parsed = parse_feedback(written(put_feedback, feedback) + tag()).value();
  EXPECT_EQ(parsed.decode_time, 200us);
  EXPECT_EQ(parsed.delivered->spacing, 0us);
  EXPECT_EQ(parsed.since_shown, 2040ms);
}

TEST(Indexes, AnySetReadsBackAndAReleaseCostsNoMoreThanTheSenderSetsAside) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SeededEntropy draw(seed);
    const size_t count = 1 + draw.next() % (seed % 2 == 0 ? 20 : kPacketsMax);
    Release release{.grant = {.receivers = {kCar}}};
    for (size_t index = 0; index < count; ++index) {
      if (draw.next() % (1 + seed % 50) == 0) release.packets.push_back(static_cast<uint16_t>(index));
    }
    const Bytes bytes = written(put_release, release);
    ASSERT_EQ(parse_release(bytes).value().packets, release.packets) << "seed " << seed;
    ASSERT_LE(bytes.size(), grant_bytes(1) + kReleaseBytesMax + count / 8) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sidelink::wire
