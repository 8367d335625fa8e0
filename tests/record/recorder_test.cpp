// Real datagrams go into a recorder, and what comes back out of its files is compared with them.
#include "lab/record/recorder.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "base/random.h"
#include "lab/record/archive.h"
#include "lab/record/listing.h"
#include "support/scratch_folder.h"
#include "wire/cellular.h"
#include "wire/seal.h"

namespace sidelink::lab::record {
namespace {

using testing::HasSubstr;
using wire::Kind;

constexpr CarId kSender{1};
constexpr CarId kReceiver{2};
constexpr CarId kStranger{3};
constexpr StreamId kStream{0xef0123456789};

constexpr Instant at(Duration since_start) { return Instant{since_start}; }

// The meter has no keys, so any tag will do.
template <typename Put>
Bytes sealed(Bytes bytes, Put put) {
  ByteWriter out(bytes);
  put(out);
  bytes.resize(bytes.size() + wire::kTagBytes);
  return bytes;
}

Bytes packet(FrameNumber frame, uint16_t index, uint16_t count, Bytes before = {}) {
  return sealed(std::move(before), [&](ByteWriter& out) {
    wire::put_packet_header(out, {frame, index, count});
    out.put_bytes(Bytes(wire::kPayloadBytesMax));
  });
}

Bytes video(FrameNumber frame, uint16_t index, uint16_t count) {
  return packet(frame, index, count, wire::begin_direct(Kind::kVideo, kStream));
}

Bytes feedback(Bytes before = {}) {
  const wire::Feedback fields{.counter = 0x10005, .requests = {{7, false, {1, 2, 5}}, {8, true}}};
  return sealed(std::move(before), [&](ByteWriter& out) { wire::put_feedback(out, fields); });
}

template <typename Record>
auto rows(const std::vector<Record>& records) {
  std::vector<decltype(records.front().fields())> all;
  all.reserve(records.size());
  for (const Record& record : records) all.push_back(record.fields());
  return all;
}

const std::vector<PacketRange> kRequested{{7, 1, 2}, {7, 5, 5}, {8, 0, PacketRange::kToTheEnd}};

class RecorderTest : public testing::Test {
 protected:
  RecorderTest() {
    EXPECT_TRUE(begin_records(folder_.path(), run_));
    recorder_ = Recorder::open(folder_.path(), "a", run_).value();
  }

  void broadcast(Instant sent, const Bytes& datagram, Instant arrival) {
    recorder_->direct(sent, kSender, datagram, std::array{DirectFate{kReceiver, arrival}});
  }

  template <typename Put>
  void carry(Kind kind, Put put) {
    const Direction direction = wire::is_uplink(kind) ? Direction::kUp : Direction::kDown;
    recorder_->cellular({at(1s), kSender, SiteId{0}, direction},
                        sealed(wire::begin_cellular({kind, kStream}), put));
  }

  Result<ConvoyRecords> read(uint32_t convoy = 0) {
    EXPECT_TRUE(recorder_->close());
    return Archive::open(folder_.path()).and_then([&](const Archive& archive) {
      return archive.read_convoy(convoy);
    });
  }

  const ScratchFolder folder_;
  const std::filesystem::path file_ = folder_.path() / "records/a.slr";
  const RunInfo run_{
      .neighbours = {{}}, .groups = {{1ms, 48}}, .convoys = {{0, {kSender, kReceiver}}, {0, {kStranger}}}};
  std::unique_ptr<Recorder> recorder_;
};

TEST_F(RecorderTest, AFramesPacketsFoldIntoOneRecord) {
  const std::array arrivals{at(2ms), kNever, kNever, at(30ms), at(4ms)};
  for (size_t index = 0; index < arrivals.size(); ++index)
    broadcast(at(0s), video(7, index, 7), arrivals[index]);
  broadcast(at(33ms), video(8, 0, 1), at(35ms));
  const ConvoyRecords records = read().value();
  ASSERT_EQ(records.all<DirectFrame>().size(), 2);
  const DirectReception& reception = records.all<DirectFrame>()[0].receptions.at(0);
  EXPECT_EQ(reception.prompt_by, at(4ms));
  const std::vector<Stragglers> expected{{1, 2, kNever}, {3, 3, at(30ms)}, {5, 6, kNever}};
  EXPECT_EQ(rows(reception.stragglers), rows(expected));
  EXPECT_EQ(records.all<DirectTotals>().at(0).carried, 6);
  EXPECT_EQ(records.all<DirectTotals>().at(0).lost, 2);
}

TEST_F(RecorderTest, APacketSentAgainIsAResendWhateverItCallsItself) {
  broadcast(at(0s), video(0xffffffff, 0, 1), kNever);
  broadcast(at(33ms), video(0, 0, 1), at(35ms));
  broadcast(at(34ms), video(0xffffffff, 0, 1), at(36ms));
  broadcast(at(35ms), video(0, 0, 1), at(37ms));
  const ConvoyRecords records = read().value();
  EXPECT_EQ(records.all<DirectFrame>().size(), 2);
  ASSERT_EQ(records.all<DirectMessage>().size(), 2);
  EXPECT_EQ(records.all<DirectMessage>()[0].kind, DirectKind::kResend);
  EXPECT_EQ(records.all<DirectTotals>().at(0).other_bytes, 2 * video(0, 0, 1).size());
}

TEST_F(RecorderTest, RequestsAreReadOnBothLinks) {
  broadcast(at(0s), feedback(wire::begin_direct(Kind::kFeedback, kStream, kReceiver)), at(2ms));
  carry(Kind::kProbeDown, [](ByteWriter& out) {
    const Bytes sealed = feedback();
    wire::put_message(out, {.probes = {{.feedback = sealed, .car = kReceiver, .counter = 5},
                                       {.car = CarId{77}, .counter = 8}}});
  });
  const ConvoyRecords records = read().value();
  EXPECT_EQ(rows(records.all<DirectMessage>().at(0).packets), rows(kRequested));
  const MeteredDatagram& carried = records.all<MeteredDatagram>().at(0);
  EXPECT_EQ(rows(carried.packets), rows(kRequested));
  EXPECT_EQ(carried.receivers, (std::vector{kReceiver, CarId{77}}));
  EXPECT_EQ(carried.exchange_of(kReceiver), 5);
  EXPECT_EQ(carried.exchange_of(CarId{77}), 8);
  EXPECT_EQ(carried.exchange_of(CarId{78}), std::nullopt);
}

TEST_F(RecorderTest, GrantsAndRepairsNameTheirPackets) {
  const wire::Grant grant{.receivers = {kReceiver}};
  carry(Kind::kUpload, [&](ByteWriter& out) { wire::put_upload(out, grant, packet(7, 3, 9)); });
  carry(Kind::kRelease, [&](ByteWriter& out) { wire::put_release(out, {grant, 7, {3}}); });
  carry(Kind::kRepair, [&](ByteWriter& out) { out.put_bytes(packet(7, 3, 9)); });
  const auto datagrams = read().value().all<MeteredDatagram>();
  ASSERT_EQ(datagrams.size(), 3);
  const std::vector<PacketRange> expected{{7, 3, 3}};
  for (const MeteredDatagram& datagram : datagrams) {
    EXPECT_EQ(datagram.stream, kStream);
    EXPECT_EQ(rows(datagram.packets), rows(expected));
    EXPECT_EQ(datagram.receivers.size(), datagram.kind == CellularKind::kRepair ? 0 : 1);
  }
  EXPECT_EQ(datagrams[2].bytes,
            48 + wire::begin_cellular({Kind::kRepair}).size() + wire::kTagBytes + packet(7, 3, 9).size());
}

TEST_F(RecorderTest, AReportIsTiedToItsAcknowledgement) {
  carry(Kind::kHeartbeat, [](ByteWriter& out) {
    wire::put_message(out, kStream, {{.report = {{6, {{kStream, SiteId{0}, {}, 500, 70}}}}}});
  });
  carry(Kind::kReply, [](ByteWriter& out) { wire::put_message(out, {{.saved_report = 6}}); });
  const auto datagrams = read().value().all<MeteredDatagram>();
  EXPECT_EQ(datagrams.at(0).entries.at(0).totals.up, 500);
  EXPECT_EQ(datagrams.at(0).report, 6);
  EXPECT_EQ(datagrams.at(1).report, 6);
}

TEST_F(RecorderTest, AnUnreadableDatagramIsStillBilled) {
  recorder_->cellular({at(1s), kSender}, Bytes(5, 0xff));
  const MeteredDatagram datagram = read().value().all<MeteredDatagram>().at(0);
  EXPECT_EQ(datagram.bytes, 53);
  EXPECT_FALSE(datagram.stream);
}

TEST_F(RecorderTest, RecordsFromTwoWritersComeBackByConvoyAndInOrder) {
  const auto other = Recorder::open(folder_.path(), "b", run_).value();
  SeededEntropy random(1);
  std::vector<Shown> expected;
  for (int64_t i = 0; i < 40'000; ++i) {
    const Shown shown{at(Duration{i * 90'000 - 1'000'000}), random.next() % 2 == 0 ? kReceiver : kStranger,
                      kSender, static_cast<FrameNumber>(random.next()), random.next()};
    (random.next() % 2 == 0 ? recorder_ : other)->add(shown);
    if (shown.car == kStranger) expected.push_back(shown);
  }
  ASSERT_TRUE(other->close());
  EXPECT_TRUE(rows(read(1).value().all<Shown>()) == rows(expected));
}

TEST_F(RecorderTest, AKilledWritersFlushedRecordsSurviveATornTail) {
  recorder_->add(Blanked{at(1s), kReceiver, kSender});
  recorder_->flush();
  const uintmax_t flushed = std::filesystem::file_size(file_);
  recorder_->add(Blanked{at(2s), kReceiver, kSender});
  ASSERT_EQ(read().value().all<Blanked>().size(), 2);
  for (uintmax_t size = std::filesystem::file_size(file_) - 1; size >= flushed; --size) {
    std::filesystem::resize_file(file_, size);
    EXPECT_EQ(read().value().all<Blanked>().size(), 1);
  }
}

TEST_F(RecorderTest, DamageToAnyByteIsAnErrorThatNamesTheFile) {
  recorder_->add(Blanked{at(1s), kReceiver, kSender});
  ASSERT_TRUE(read());
  const std::string whole = read_file(file_).value();
  for (size_t i = 0; i < whole.size(); ++i) {
    std::string damaged = whole;
    damaged[i] ^= 0x10;
    ASSERT_TRUE(write_file_atomically(file_, damaged));
    const auto records = read();
    ASSERT_FALSE(records) << "byte " << i;
    EXPECT_THAT(records.error().message, HasSubstr("a.slr"));
  }
}

TEST_F(RecorderTest, AListingNamesEveryFieldAndIsInOrderOfTime) {
  recorder_->add(Blanked{at(2s), kReceiver, kSender});
  recorder_->add(CarFault{at(1500ms), kSender, CarTrouble::kKilled, kNever});
  ASSERT_TRUE(recorder_->close());
  std::ostringstream out;
  ASSERT_TRUE(list_convoy(folder_.path(), 0, out));
  EXPECT_EQ(out.str(), R"({"record":"car_fault","at":1.5,"car":1,"trouble":"kill_car","until":null}
{"record":"blanked","at":2.0,"car":2,"sender":1}
)");
  EXPECT_THAT(list_convoy(folder_.path(), 5, out).error().message, HasSubstr("no records of convoy 5"));
}

TEST_F(RecorderTest, ANameIsUsedOnceARun) {
  EXPECT_FALSE(Recorder::open(folder_.path(), "a", run_));
  ASSERT_TRUE(begin_records(folder_.path(), run_));
  EXPECT_TRUE(Recorder::open(folder_.path(), "a", run_));
}

}  // namespace
}  // namespace sidelink::lab::record
