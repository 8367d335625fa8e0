// What a car counts, under which day, and how it reaches the wire.
#include <gmock/gmock.h>

#include "car/usage/frame_counter.h"

namespace sidelink::car {
namespace {

using std::chrono::days;
using testing::ElementsAre;

constexpr Day kToday{std::chrono::year{2027} / 1 / 5};
constexpr StreamId kStream = make_stream_id(Day{}, 0xabcd'0000);
constexpr SiteId kSite{2};
constexpr CarId kSender{9};
constexpr size_t kPayload = 72;  // billed as 100

struct Usage : testing::Test {
  // Each held entry's day, and its bytes up and down.
  std::vector<std::tuple<Day, uint64_t, uint64_t>> filed() const {
    std::vector<std::tuple<Day, uint64_t, uint64_t>> rows;
    for (const LedgerEntry& entry : usage->held()) {
      if (entry.key.side == Side::kCar) rows.emplace_back(day_of(entry.key.stream), entry.up, entry.down);
    }
    return rows;
  }

  void pass(std::chrono::seconds span) {
    context.wall += span;
    usage->advance(now += span);
  }

  void attach(WallTime relay_time) {
    usage->note_relay_time(relay_time);
    usage->count_received({.stream = kStream, .site = kSite, .day = day_of(relay_time)}, kPayload,
                          WriterId{7}, {});
  }

  Charge queue(StreamId stream = kStream) {
    Bytes datagram =
        wire::begin_cellular({.kind = wire::Kind::kAttach, .stream = stream, .day = usage->today()});
    datagram.resize(kPayload);
    return usage->charge_for(kSite, datagram);
  }
  void send(StreamId stream = kStream) { usage->settle(queue(stream), true); }

  void save(StreamId stream) {
    const wire::UsageReport report = usage->report(on_day(stream, kToday), kSite, 0, 16);
    usage->note_reported(report, WriterId{7});
    usage->note_reply({.saved_report = report.number});
  }

  uint64_t reported_up() const {
    return usage->report(on_day(kStream, kToday), kSite, 0, 16).entries.at(0).up;
  }

  SeededEntropy entropy{1};
  Context context{.entropy = entropy, .wall = WallTime{20s}};
  std::optional<UsageLog> usage{context};
  Instant now{};
};

TEST_F(Usage, ShortReportsToRelaysInTurnTellEachOfEveryLegAndTheLargestFirst) {
  attach(kToday + 30s);
  const StreamId stream = on_day(kStream, kToday);
  for (uint16_t site = 0; site < 9; ++site) {
    Charge charge = queue();
    charge.site = SiteId{site};
    charge.bytes = site == 8 ? 5000 : 1000 - site;
    usage->settle(charge, true);
  }
  std::map<uint16_t, std::vector<uint16_t>> told;
  for (int round = 0; round < 4; ++round) {
    for (const uint16_t site : {0, 1}) {
      const wire::UsageReport report = usage->report(stream, SiteId{site}, 0, 3, WriterId{site});
      usage->note_reported(report, WriterId{site});
      for (const wire::ReportEntry& entry : std::span(report.entries).subspan(1))
        told[site].push_back(raw(entry.site));
    }
  }
  EXPECT_THAT(told[0], ElementsAre(8, 2, 1, 3, 4, 5, 6, 7));
  EXPECT_THAT(told[1], ElementsAre(8, 2, 0, 3, 4, 5, 6, 7));
}

TEST_F(Usage, ACarWithAWrongClockLeavesItsFirstBytesUndatedAndThenTakesTheRelaysDate) {
  context.calendar.note_witness(kToday + 30s, now);
  send();
  attach(kToday + 30s);
  send();
  EXPECT_THAT(filed(), ElementsAre(std::tuple(kToday, 100, 100), std::tuple(kNoDay, 100, 0)));
  EXPECT_EQ(context.calendar.error(), WallTime{20s} - (kToday + 30s));
}

TEST_F(Usage, AStoredEntryKeepsItsKeyInEveryLaterRun) {
  send();
  const std::vector<LedgerEntry> stored = usage->to_store();
  ASSERT_EQ(day_of(stored.at(0).key.stream), kNoDay);
  for (const int run : {0, 1, 2}) {
    attach(kToday + days{run});
    EXPECT_THAT(usage->to_store(), testing::Contains(stored[0]));
    context.config.held_entries = stored;
    context.writer = static_cast<WriterId>(run + 1);
    usage.emplace(context);
  }
}

TEST_F(Usage, NeitherAReportNorTheDiskHasAnUplinkThatMayYetBeDropped) {
  attach(kToday + 1h);
  send();
  const uint64_t before = reported_up();
  const std::vector<LedgerEntry> stored = usage->to_store();
  queue();
  EXPECT_EQ(reported_up(), before);
  EXPECT_EQ(usage->to_store(), stored);
}

TEST_F(Usage, ASealThatAnEarlierReleaseStoredIsNeitherReportedNorKept) {
  context.config.held_entries = {
      {{context.id(), make_stream_id(kToday, 0), kNoSite, Side::kCar, WriterId{3}}}};
  usage.emplace(context);
  EXPECT_EQ(usage->report(on_day(kStream, kToday), kSite, 0, 16).entries.size(), 1);
  EXPECT_THAT(usage->to_store(), testing::IsEmpty());
}

TEST_F(Usage, ShortReportsTellOfEveryLegsBytesBeforeTheyRepeatAnyOrTellOfVideo) {
  attach(kToday + 1h);
  usage->count_video(kStream, {.due = 1});
  const std::vector<StreamId> ended{make_stream_id(Day{}, 0x1'0000), make_stream_id(Day{}, 0x2'0000)};
  for (const StreamId stream : ended) send(stream);
  const StreamId leading = on_day(kStream, kToday);
  EXPECT_EQ(usage->news_count(leading, kSite, WriterId{7}), 0);  // those streams may still make their own
  pass(1s);
  for (const StreamId stream : ended) {
    const wire::UsageReport report = usage->report(leading, kSite, 0, 2, WriterId{7});
    EXPECT_EQ(report.entries.at(1).stream, on_day(stream, kToday));
    usage->note_reported(report, WriterId{7});
  }
  EXPECT_EQ(usage->news_count(leading, kSite, WriterId{7}), 0);
  EXPECT_EQ(usage->news_count(leading, kSite, WriterId{8}), 2);
}

TEST_F(Usage, UndatedBytesAreReportedAtOnceAndFramesWaitForTheDate) {
  send();
  usage->count_video(kStream, {.due = 3});
  attach(kToday + 1h);
  const std::vector<wire::ReportEntry> entries = usage->report(on_day(kStream, kToday), kSite, 0, 16).entries;
  EXPECT_EQ(std::pair(day_of(entries.at(1).stream), entries.at(1).up), std::pair(kNoDay, uint64_t{100}));
  EXPECT_EQ(std::pair(day_of(entries.at(2).stream), entries.at(2).video.due), std::pair(kToday, uint64_t{3}));
}

TEST_F(Usage, ADownlinkGoesUnderTheDayThatItsRelayNamed) {
  attach(kToday + 24h - 1s);
  pass(2s);
  usage->count_received({.stream = kStream, .site = kSite, .day = kToday}, kPayload, WriterId{7}, {});
  send();
  EXPECT_THAT(filed(), ElementsAre(std::tuple(kToday, 0, 200), std::tuple(kToday + days{1}, 100, 0)));
}

TEST_F(Usage, WhatWasNotSentIsCountedOnNoDayThoughTheDateHasChanged) {
  const Charge undated = queue();
  attach(kToday + 1h);
  const Charge dated = queue();
  attach(kToday + days{40});
  send();
  usage->settle(undated, false);
  usage->settle(dated, false);
  pass(1s);
  EXPECT_THAT(filed(), ElementsAre(std::tuple(kToday, 0, 100), std::tuple(kToday + days{40}, 100, 100)));
}

TEST_F(Usage, ACarThatNeverReachedARelayAndWasParkedReportsTheDayOfItsDrive) {
  context.wall = kToday + 1h;
  context.calendar.note_witness(context.wall + 1s, now);
  pass(1s);
  send();
  context.config.held_entries = usage->held();
  context.writer = WriterId{5};
  context.wall += days{9};
  context.calendar = {};
  usage.emplace(context);
  attach(kToday + days{9});
  EXPECT_THAT(filed(), ElementsAre(std::tuple(kToday, 100, 0), std::tuple(kToday + days{9}, 0, 100)));
}

TEST_F(Usage, AViewsStartIsToldUntilItIsSavedAndTimeWithoutAStreamIsKeptByTheHour) {
  attach(context.wall = kToday + 8h + 59min + 30s);
  const auto view_for = [&](std::chrono::seconds span) {
    pass(span);
    usage->count_video(kStream, {.view_shown = static_cast<uint64_t>(span / kViewTimeUnit)});
    usage->count_video(wire::kManyStreams, {.nobody_ahead = 1});
    return usage->report(on_day(kStream, kToday), kSite, 0, 16).entries;
  };
  usage->note_serving(kStream, kSite);
  EXPECT_EQ(view_for(10s).at(0).video.view_began, kViewBegan + 539);
  std::vector<int64_t> hours;
  for (const wire::ReportEntry& entry : view_for(100s)) {
    if (entry.video.nobody_ahead > 0) hours.push_back(wire::hour_of_no_stream(entry.stream));
    if (entry.video.view_shown > 0)
      hours.push_back(static_cast<int64_t>(entry.video.view_began - kViewBegan));
  }
  EXPECT_THAT(hours, ElementsAre(539, 8, 9));
  save(kStream);
  EXPECT_EQ(view_for(10s).at(0).video, (Video{.view_shown = 1200}));
}

TEST_F(Usage, AReportReadsBackWholeAndVideoAddsAFewBytes) {
  attach(kToday + 1h);
  usage->set_home(kSite);
  const auto round_trip = [&] {
    const wire::UsageReport report = usage->report(on_day(kStream, kToday), kSite, 0, 16);
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_usage_report(out, report, on_day(kStream, kToday));
    ByteReader in(bytes);
    const wire::ReportEntry entry = wire::get_usage_report(in, on_day(kStream, kToday)).entries.at(0);
    EXPECT_TRUE(in.finished());
    EXPECT_EQ(entry.stream, on_day(kStream, kToday));
    return std::pair(bytes.size(), entry.video);
  };
  const size_t without = round_trip().first;
  const Video minute{1800, 1700, 120, 0};
  usage->count_video(kStream, minute);
  EXPECT_EQ(round_trip(), std::pair(without + 5, minute));
}

TEST_F(Usage, NarrowFramesAreCountedAndEachMissGetsTheCauseThatHeldThen) {
  usage->set_home(kSite);
  FrameCounter frames(context, *usage);
  const auto show = [&](FrameNumber number, const Coverage& coverage = {}) {
    frames.note_handed_over(
        {.sender = kSender, .stream = kStream, .number = number, .deadline = now, .coverage = coverage}, now);
    frames.note_outcome({kSender, kStream, number, true});
  };
  show(1);
  frames.note_circumstances(kSender, {.path = PathState::kOffline, .trouble = SenderTrouble::kTooOld}, now);
  show(3);
  frames.note_circumstances(kSender, {.path = PathState::kWorking, .channel_full = true}, now);
  show(6, {1280, 720, {0, 0, 384, 64}, Narrowing::kLoss});

  // The notice from before a burst says nothing of it.
  frames.note_circumstances(kSender, {.told_at = now, .refusal = MissCause::kSlowCell}, now);
  show(10);
  frames.note_circumstances(kSender, {.told_at = now + 50ms, .refusal = MissCause::kCap}, now + 50ms);
  EXPECT_EQ(usage->held().at(0).video, (Video{.due = 10,
                                              .shown = 4,
                                              .narrow = 1,
                                              .missed_cap = 3,
                                              .missed_full_channel = 2,
                                              .missed_camera = 1}));
}

TEST_F(Usage, PicturesThatAreSkippedAtHalfRateAreDueAndMissed) {
  usage->set_home(kSite);
  FrameCounter frames(context, *usage);
  for (const FrameNumber number : {1, 2, 3, 5, 6}) {
    const Coverage coverage{.cause = number == 1 || number == 6 ? Narrowing::kNone : Narrowing::kHalfRate};
    frames.note_handed_over(
        {.sender = kSender, .stream = kStream, .number = number, .deadline = now, .coverage = coverage}, now);
    frames.note_outcome({kSender, kStream, number, true});
  }
  const Video video = usage->held().at(0).video;
  EXPECT_EQ(std::tuple(video.due, video.shown, video.missed_full_channel), std::tuple(10, 5, 5));
}

TEST_F(Usage, FramesOfWhichNothingArrivedAreDueAndMissed) {
  attach(kToday + 1h);
  usage->set_home(kSite);
  FrameCounter frames(context, *usage);
  const auto hand_over = [&](FrameNumber number, Duration spare, bool repaired) {
    frames.note_handed_over({kSender, kStream, Codec::kGenerated, number, {}, now + spare, {}, repaired},
                            now);
    frames.note_newest(kSender, kStream, number);
  };
  hand_over(UINT32_MAX, 5ms, false);
  hand_over(3, 5ms, true);
  hand_over(4, -1ms, true);
  hand_over(5, 5ms, false);
  EXPECT_EQ(context.counters[Counter::kFramesShown], 0);
  for (const FrameNumber number : {3U, UINT32_MAX, 4U, 3U})
    frames.note_outcome({kSender, kStream, number, true});
  frames.note_outcome({kSender, kStream, 5, false});
  hand_over(6, 5ms, false);  // of which nothing is ever said
  frames.note_newest(kSender, kStream, 98);
  frames.forget(kSender);
  EXPECT_EQ(usage->held().at(0).video, (Video{.due = 100, .shown = 2, .rescued = 1, .missed_slow_cell = 98}));
  EXPECT_EQ(context.counters[Counter::kFramesDue], 100);
}

TEST_F(Usage, ALegThatIsTakenUpAgainGoesOnFromItsSavedTotals) {
  attach(kToday + 1h);
  send();
  usage->set_home(kSite);
  usage->count_video(kStream, {.due = 30});
  save(kStream);
  for (uint64_t other = 1; other <= 5000; ++other) {
    send(StreamId{other});
    save(StreamId{other});
    pass(10s);
  }
  ASSERT_THAT(filed(), testing::IsEmpty());
  send();
  send();
  usage->count_video(kStream, {.due = 30});
  EXPECT_THAT(filed(), ElementsAre(std::tuple(kToday, 300, 100)));
  EXPECT_EQ(usage->report(on_day(kStream, kToday), kSite, 0, 16).entries.at(0).video.due, 60);
}

TEST_F(Usage, ACarThatNeverReachesARelayCountsEveryFrameInABoundedState) {
  attach(kToday + 1h);
  usage->set_home(kSite);
  for (uint64_t stream = 1; stream <= 10'000; ++stream)
    usage->count_video(StreamId{stream}, {.due = 3, .shown = 2});
  Video all;
  for (const LedgerEntry& entry : usage->held()) all += entry.video;
  EXPECT_EQ(all, (Video{.due = 30'000, .shown = 20'000}));
  EXPECT_LT(usage->held().size(), 4200);
}

TEST_F(Usage, AStoredEntryThatIsTakenInTwiceCountsOnce) {
  attach(kToday + 1h);
  send();
  const std::vector<LedgerEntry> stored = usage->to_store();
  context.config.held_entries = stored;
  context.writer = WriterId{5};
  usage.emplace(context);
  usage->restore(stored);
  EXPECT_EQ(usage->to_store(), stored);
}

}  // namespace
}  // namespace sidelink::car
