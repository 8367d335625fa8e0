// The console's answers, from a ledger in memory and relays' reports that the tests make up.
#include "console/console.h"

#include <gmock/gmock.h>

#include <random>

#include "console/diagnosis.h"
#include "console/forecast.h"
#include "console/hours.h"
#include "fleet/settings_edition.h"
#include "ledger/closing/closer.h"
#include "ledger/memory/memory_store.h"
#include "wire/usage.h"

namespace sidelink::console {
namespace {

using namespace std::chrono;
using testing::HasSubstr;

constexpr Day kFirst = 2027y / 1 / 1;
constexpr Day kToday = 2027y / 1 / 11;

struct Answers : testing::Test {
  Answers() {
    for (const uint16_t site : {0, 1})
      reports.push_back(
          {{.id = SiteId{site}, .name = site == 0 ? "=cmd, \"Dock\"" : ""}, node::RelayStatus()});
  }

  void drive(uint32_t car, Day day, uint64_t bytes, const Video& video = {}, uint16_t site = 0) {
    const StreamId stream = make_stream_id(day, ++streams << 16);
    ASSERT_TRUE(store.save({ledger::to_row({{CarId{car}, stream, SiteId{site}}, 0, bytes, video})}));
  }

  void apply(const std::string& text) {
    settings = fleet::settings_edition(fleet::parse_settings(text, "s.toml").value(), 1, now, keys.keys());
    settings.sign(1, keys);
    reports[0].status->editions["settings"] = {1, settings.head.id.digest};
  }

  void read() {
    for (SiteReport& report : reports) {
      if (report.status) report.status->time_s = now.time_since_epoch().count();
    }
    console.watcher().poll_relays();
    console.watcher().read_month();
  }

  http::Response ask(const std::string& target) {
    const size_t mark = std::min(target.find('?'), target.size());
    return console.answer({.method = "GET",
                           .path = target.substr(0, mark),
                           .host = "localhost",
                           .peer = loopback_address(1),
                           .query = target.substr(mark)});
  }

  Json get(const std::string& target, int status = 200) {
    const http::Response response = ask(target);
    Json body = Json::parse(response.body);
    if (response.status == 202) return get(body.at("next"), status);
    EXPECT_EQ(response.status, status) << target << ": " << response.body;
    return body;
  }

  std::vector<Json> all_rows(Json next) {
    std::vector<Json> rows;
    while (!next.is_null()) {
      const Json page = get(next);
      rows.insert(rows.end(), page.at("rows").begin(), page.at("rows").end());
      next = page.at("next");
    }
    return rows;
  }

  Result<std::string> read_ledger(const ledger::Filter& filter, const LedgerUse& use) {
    first_day_read.reset();
    const ledger::AskSite noting = [&](SiteId site, const ledger::Question& question) {
      if (question.want == ledger::Question::Want::kLines && !first_day_read)
        first_day_read = question.filter.day_first;
      return ask_store(store)(site, question);
    };
    return use({ledger::lone_layout(), noting, filter}).and_then([&] { return verdict; });
  }

  SeededEntropy entropy{1};
  wire::Fleet keys{entropy};
  ledger::MemoryDisk disk;
  ledger::MemoryStore store{disk};
  uint64_t streams = 0;
  WallTime now = kToday + 12h;
  std::optional<Day> first_day_read;  // by the last reading
  std::vector<SiteReport> reports;
  fleet::Edition settings;
  Result<std::string> verdict = "";
  Sources sources{[this] { return reports; }, [this](SiteId) { return settings; },
                  std::bind_front(&Answers::read_ledger, this), [this] { return now; }};
  Console console{sources, std::nullopt};
};

TEST_F(Answers, EveryOrderAndGroupingPagesThroughAllOnceAndAddsUp) {
  std::mt19937 dice(1);
  uint64_t total = 0;
  std::set<uint32_t> cars;
  for (int line = 0; line < 2500; ++line) {
    const uint64_t bytes = 1 + dice() % 5;  // so that many cars tie
    drive(*cars.insert(dice() % 900).first, kFirst + days(dice() % 11), bytes,
          {.view_shown = 600, .dark_loss = dice() % 3}, dice() % 2);
    total += bytes;
  }
  drive(1, kFirst - days(1), 77);
  read();
  const auto sum = [](const auto& rows) {
    uint64_t bytes = 0;
    for (const Json& row : rows) bytes += row.at("bytes").get<uint64_t>();
    return bytes;
  };
  for (const std::string order : {"car", "dearest", "worst"}) {
    const std::vector<Json> rows = all_rows("/v1/cars?limit=97&order=" + order);
    EXPECT_EQ(rows.size(), cars.size());
    EXPECT_EQ(sum(rows), total);
    if (order != "dearest") continue;
    EXPECT_TRUE(std::ranges::is_sorted(rows, std::greater{},
                                       [](const Json& row) { return row.at("bytes").get<int>(); }));
  }
  for (const std::string by : {"car", "site,day", "car,stream,site,day"})
    EXPECT_EQ(sum(all_rows("/v1/bill?limit=333&by=" + by)), total);
  for (const std::string by : {"release", "site"})
    EXPECT_EQ(sum(get("/v1/splits?by=" + by).at("rows")), total);
  EXPECT_EQ(sum(get("/v1/month").at("days")), total);
  EXPECT_EQ(get("/v1/bill?from=2026-12&to=2026-12").at("total").at("bytes"), 77);
}

TEST_F(Answers, ABillsPagesAreOfOneReadingUntilItIsForgotten) {
  for (const uint32_t car : {1, 2}) drive(car, kToday, 10);
  read();
  const std::string next = get("/v1/bill?limit=1").at("next");
  drive(2, kToday, 5);
  EXPECT_EQ(get(next).at("rows").at(0).at("bytes"), 10);
  now += 16min;
  EXPECT_EQ(get("/v1/bill").at("rows").at(1).at("bytes"), 15);
  get(next, 410);
}

TEST_F(Answers, ClosedDaysAreReadOnceAndALateEntryStillCounts) {
  drive(1, kFirst, 100);
  drive(1, kToday - days(1), 10);
  const ledger::AskSite writing = [&](SiteId, const ledger::Question& question) {
    return answer_or_save(store, question);
  };
  ASSERT_EQ(
      close_days(ledger::lone_layout(), ledger::shard_of(CarId{1}), std::array{kFirst}, entropy, writing),
      true);
  read();
  drive(1, kFirst, 1);
  read();
  EXPECT_EQ(first_day_read, kFirst + days(1));
  EXPECT_EQ(get("/v1/cars/1").at("bytes"), 111);
  EXPECT_EQ(get("/v1/splits?by=site").at("rows").at(0).at("bytes"), 111);
}

TEST_F(Answers, AGroupIsSetAgainstItsLimitAndAgainstTheOtherCars) {
  apply(
      "price_per_gb = '2 EUR'\ncar_limit = '1 GB'\n[[groups]]\nname = 'vans'\ncars = ['1-2']\ntotal_limit = "
      "'2 GB'");
  for (Day day = kFirst; day < kToday; day += days(1)) {
    drive(1, day, 100'000'000, {.due = 100, .shown = 99});
    drive(3, day, 50'000'000, {.due = 100, .shown = 90});
  }
  read();
  const Json vans = get("/v1/month").at("rows").at(1);
  EXPECT_EQ(vans.at("bytes"), 1'000'000'000);
  EXPECT_EQ(vans.at("forecast_bytes"), 3'050'000'000);
  EXPECT_EQ(vans.at("limit_reached_on"), "2027-01-21");
  const Json split = get("/v1/splits?from=2027-01-09").at("rows").at(0);
  EXPECT_EQ(split.at("cost"), 0.4);
  EXPECT_EQ(split.at("missed_share"), 0.01);
  EXPECT_EQ(split.at("others").at("missed_share"), 0.1);
  EXPECT_EQ(get("/v1/cars?group=vans").at("count"), 1);
  EXPECT_EQ(get("/v1/cars/3").at("limit_bytes"), 1'000'000'000);
}

TEST_F(Answers, AFleetThatHasJustBegunIsForecastByThePaceThatWasSeen) {
  now -= 100s;
  drive(1, kToday, 1000);
  read();
  now += 100s;
  drive(1, kToday, 1000);
  read();
  EXPECT_EQ(get("/v1/month").at("rows").at(0).at("forecast_bytes"), 2000 + 20.5 * 864'000);
}

TEST_F(Answers, ATrialIsJudgedByThoseWhoWatchedItsCars) {
  apply("[[groups]]\nname = 'trial'\ncars = [1]\nbitrate_mbps = 2");
  for (const auto& [sender, viewer, shown] : {std::tuple{1, 2, 99U}, {3, 1, 80U}}) {
    drive(sender, kToday, 100, {.stream_bytes = 5000});
    --streams;
    drive(viewer, kToday, 10, {.due = 100, .shown = shown});
  }
  read();
  EXPECT_EQ(get("/v1/splits").at("rows").at(0).at("missed_share"), 0.2);
  const Json sent = get("/v1/senders").at("rows").at(0);
  EXPECT_EQ(sent.at("missed_share"), 0.01);
  EXPECT_EQ(sent.at("bytes"), 110);
  EXPECT_EQ(sent.at("others").at("missed_share"), 0.2);
}

TEST_F(Answers, OneBadMomentMakesNoWorstCar) {
  drive(1, kToday, 1, {.dark_loss = 10});
  drive(2, kToday, 1, {.view_shown = 30'000, .dark_camera = 6000});
  drive(3, kToday, 1);
  read();
  const Json rows = get("/v1/cars?order=worst").at("rows");
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows.at(0).at("car"), 2);
  EXPECT_EQ(rows.at(0).at("view_lost_cause"), "camera");
}

TEST_F(Answers, SaysWhyItIsUnsureAndKeepsOldFiguresWhenAReadingFails) {
  get("/v1/month", 503);
  drive(1, kToday, 10);
  read();
  EXPECT_EQ(get("/v1/month").at("sure"), true);
  verdict = "disks were lost";
  read();
  for (const char* path :
       {"/v1/month", "/v1/cars", "/v1/cars/1", "/v1/splits", "/v1/bill", "/v1/cars/1/hours"}) {
    EXPECT_EQ(get(path).at("sure"), false);
    EXPECT_THAT(get(path).at("doubts").dump(), HasSubstr("disks were lost"));
  }
  EXPECT_THAT(ask("/v1/cars?format=csv").body, testing::EndsWith(",false\n"));
  verdict = fail("no majority");
  drive(1, kToday, 10);
  read();
  EXPECT_EQ(get("/v1/month").at("total").at("bytes"), 10);
  EXPECT_THAT(get("/v1/month").at("doubts").dump(), HasSubstr("no majority"));
  get("/v1/bill?by=day", 503);
  verdict = "";
  reports[1].status = fail("refused");
  read();
  EXPECT_THAT(get("/v1/month").at("doubts").dump(), HasSubstr("does not answer"));
  EXPECT_EQ(get("/v1/sites/1").at("health"), "down");
}

TEST_F(Answers, ANameStaysTextInCsv) {
  drive(1, kToday, 10);
  read();
  for (const char* path :
       {"/v1/sites?format=csv", "/v1/splits?by=site&format=csv", "/v1/bill?by=site&format=csv"})
    EXPECT_THAT(ask(path).body, HasSubstr("\"'=cmd, \"\"Dock\"\"\""));
}

TEST_F(Answers, RefusesBadInputWithItsCause) {
  read();
  for (const auto& [target, cause] :
       std::map<std::string, std::string>{{"/v1/cars?limit=0", "limit"},
                                          {"/v1/cars?limit=5001", "limit"},
                                          {"/v1/cars?order=best", "none of"},
                                          {"/v1/cars?group=x", "no group"},
                                          {"/v1/cars?cursor=7", "cursor"},
                                          {"/v1/cars?limit=1&limit=2", "twice"},
                                          {"/v1/bill?by=vin", "vin"},
                                          {"/v1/bill?from=2027-02-30", "neither"},
                                          {"/v1/bill?from=2027-03", "after"},
                                          {"/v1/bill?car=-1", "car"},
                                          {"/v1/month?x=%ff", "no such parameter"},
                                          {"/v1/splits?from=2026-12", "this month"},
                                          {"/v1/cars/1/hours?from=2026-01", "31 days"}})
    EXPECT_THAT(get(target, 400).at("error").get<std::string>(), HasSubstr(cause));
  for (const char* path : {"/v1/cars/9", "/v1/cars/4294967296", "/v1/cars/hours", "/v1/sites/65536", "/../x"})
    get(path, 404);
}

TEST_F(Answers, OnlyThisMachineOrTheTokensHolderMayRead) {
  http::Request request{.method = "GET", .path = "/", .host = "evil.example", .peer = loopback_address(1)};
  EXPECT_EQ(console.answer(request).status, 403);
  Console guarded(sources, "secret");
  for (const auto& [header, status] : std::map<std::string, int>{{"", 401},
                                                                 {"secret", 401},
                                                                 {"Bearer secre", 401},
                                                                 {"Basic secret", 401},
                                                                 {"Bearer secret", 200},
                                                                 {"Basic bWU6c2VjcmV0", 200}}) {
    request.authorization = header;
    EXPECT_EQ(guarded.answer(request).status, status) << header;
  }
  request.authorization = "Bearer secret";
  request.method = "POST";
  EXPECT_EQ(guarded.answer(request).status, 405);
}

TEST_F(Answers, SaysWhyVideoIsBadAtASite) {
  const auto why = [&](std::map<std::string, uint64_t> growth) {
    growth["frames_due"] = 1000;
    reports[0].status->recent.growth = growth;
    read();
    const Json site = get("/v1/sites/0");
    return site.at("health").get<std::string>() + ": " + site.at("why").get<std::string>();
  };
  EXPECT_THAT(why({{"frames_shown", 990}}), HasSubstr("good: "));
  EXPECT_THAT(why({{"frames_shown", 800}, {"frames_missed_camera", 150}}),
              HasSubstr("bad: 20.0% of frames are missed, 75% of them because senders' cameras"));
  EXPECT_THAT(why({{"frames_shown", 900}, {"frames_rescued", 50}, {"frames_missed_slow_cell", 90}}),
              HasSubstr("fair: 10.0%"));
  EXPECT_THAT(why({{"frames_shown", 900}, {"frames_missed_slow_cell", 90}}),
              HasSubstr("bad: Repairs rescue next to nothing"));
  EXPECT_EQ(get("/v1/sites/0").at("history").size(), 4);
  EXPECT_THAT(why({{"frames_shown", 800}, {"frames_missed_no_relay", 200}}),
              HasSubstr("no working way to a relay"));
  EXPECT_EQ(get("/v1/sites/1").at("health"), "idle");
}

TEST(Cut, IsToldFromAQuietNightByTheLastSilenceAlone) {
  const auto is_cut = [](const node::Recent& one, const node::Recent& other, uint64_t cars = 0,
                         uint64_t uptime_s = 9000) {
    const node::RelayStatus first{.uptime_s = 9000, .cars = cars, .recent = one};
    const node::RelayStatus second{.uptime_s = uptime_s, .recent = other};
    return find_cut(std::array{&first, &second}).has_value();
  };
  const node::Recent lost{.silence_age_s = 600, .streams_lost = 1};
  EXPECT_FALSE(is_cut({}, {}));
  EXPECT_TRUE(is_cut(lost, {}));
  EXPECT_FALSE(is_cut(lost, {}, 1));
  EXPECT_FALSE(is_cut(lost, {}, 0, 500));
  EXPECT_FALSE(is_cut(lost, {.silence_age_s = 60, .cars_left = 1}));
  EXPECT_TRUE(is_cut(lost, {.silence_age_s = 6000, .cars_left = 9}));
}

TEST(Pace, TheRestKeepsReadingsToHalfAPercentOfTheRelaysWork) {
  const auto rest = [](double cores, double cpu_s) {
    ReadingDebt debt;
    debt.add({{{}, node::RelayStatus{.cores_busy = cores, .query_cpu_s = 5}}},
             {{{}, node::RelayStatus{.query_cpu_s = 5 + cpu_s}}});
    return debt.rest();
  };
  EXPECT_EQ(rest(2, 10), 1000s);
  EXPECT_EQ(rest(0.01, 0.1), 200s);
  EXPECT_EQ(rest(2, -4), 0s);  // it has restarted
}

TEST_F(Answers, AReadingInABusyMomentIsPaidForByTheWorkThatFollows) {
  reports.resize(1);
  reports[0].status->cores_busy = 2;
  sources.ask_relays = [&] {
    reports[0].status->query_cpu_s += 10;
    return reports;
  };
  read();
  EXPECT_EQ(console.watcher().picture().month_due, now + 1000s);
  reports[0].status->cores_busy = 0.5;
  console.watcher().poll_relays();
  EXPECT_GT(console.watcher().picture().month_due, now + 3900s);
}

TEST(Pace, WorkPaysTheDebtOffAndSavesNothingUp) {
  const std::vector<SiteReport> busy{{{}, node::RelayStatus{.cores_busy = 2}}};
  const std::vector<SiteReport> after{{{}, node::RelayStatus{.query_cpu_s = 10}}};
  ReadingDebt debt;
  debt.add(busy, after);
  debt.pay(busy, 400s);
  EXPECT_EQ(debt.rest(), 600s);
  debt.pay(busy, 1h);
  debt.add(busy, after);
  EXPECT_EQ(debt.rest(), 1000s);
}

TEST_F(Answers, ASilentRelayIsDownOnlyIfThoseThatAnswerDoNotHearIt) {
  const auto health = [&] {
    read();
    return get("/v1/sites/1").at("health");
  };
  reports[1].status = fail("too slow");
  EXPECT_EQ(health(), "down");
  reports[0].status->peers_heard = {1};
  EXPECT_EQ(health(), "unknown");
  EXPECT_EQ(get("/v1/sites/1").at("sure"), false);
  reports[0].status = fail("too slow");
  EXPECT_EQ(health(), "unknown");
  EXPECT_EQ(get("/v1/sites").at("findings").at(0).at("health"), "down");
}

TEST(Forecasts, LeaveOutTheDayOnWhichAFleetBegan) {
  const ledger::Period month{kFirst, 2027y / 1 / 31};
  const Forecast young = forecast_of(
      {{kToday - days(3), {1}}, {kToday - days(2), {100}}, {kToday - days(1), {300}}}, month, kToday);
  EXPECT_EQ(young.bytes, 401 + 21 * 200);
  EXPECT_EQ(young.bytes_low, 401 + 21 * 100);
  EXPECT_TRUE(young.is_rough());
  EXPECT_EQ(forecast_of({{kFirst, {50}}}, month, kFirst + 12h).bytes, 3100);
  EXPECT_EQ(forecast_of({}, month, kToday).bytes, 0);
}

ledger::BillLine view_at(minutes start, seconds span, StreamId stream = StreamId{5}) {
  const uint64_t time = span / kViewTimeUnit;
  return {.stream = on_day(stream, kToday),
          .day = kToday,
          .video = {.due = 3 * time, .view_shown = time, .view_began = kViewBegan + start.count()}};
}

TEST(Hours, AViewThatCrossesAnHourIsSharedOutAndSaysSo) {
  ledger::BillLine late = view_at(1h, 5s);
  late.day += days(1);
  const Timeline timeline = timeline_of({view_at(8h + 59min, 50s), view_at(11h + 40min, 1h),
                                         view_at(20h + 1min, 40min, wire::no_stream_in(20)), late});
  ASSERT_EQ(timeline.hours.size(), 4);
  EXPECT_EQ(timeline.views.front().began, kToday + 8h + 59min + 30s);
  EXPECT_FALSE(timeline.hours.at(kToday + 8h).shared_out);
  EXPECT_TRUE(timeline.hours.at(kToday + 11h).shared_out);
  EXPECT_EQ(timeline.hours.at(kToday + 11h).video.view_shown, 11'700);
  EXPECT_EQ(timeline.hours.at(kToday + 20h).video.view_shown, 24'000);
  EXPECT_EQ(timeline.untimed.view_shown, 50);
}

TEST(Hours, AddUpToTheBillWhateverACarHasReported) {
  std::mt19937_64 dice(2);
  for (int round = 0; round < 300; ++round) {
    std::vector<ledger::BillLine> lines;
    Video billed;
    for (int count = 0; count < 5; ++count) {
      auto& line = lines.emplace_back(
          view_at(minutes(dice() % 1500), seconds(dice() % (2 << dice() % 18)), StreamId{dice() % 3}));
      billed += line.video;
    }
    Timeline timeline = timeline_of(lines);
    for (const auto& [hour, sum] : timeline.hours) {
      EXPECT_EQ(day_of(hour), kToday);
      timeline.untimed += sum.video;
    }
    timeline.untimed.view_began = billed.view_began;  // which is no figure
    ASSERT_EQ(timeline.untimed, billed);
  }
}

}  // namespace
}  // namespace sidelink::console
