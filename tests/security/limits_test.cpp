// Monthly limits, from the ledger through relays to cars. Bytes are judged by a tap on the cellular links,
// and the fixture's meter checks the cap throughout.
#include "fleet/month_totals.h"
#include "fleet/settings_file.h"
#include "relay/car_runs.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using car::Bar;
using car::PathState;
using Path = Datagram::Path;

constexpr std::array kCars{kSender, kNear, kFar};
constexpr std::array kSites{SiteId{0}, SiteId{1}};
constexpr int64_t kMegabyte = 1'000'000;

// It does for the street what the processes do around their cores.
class Limits : public TripTest {
 protected:
  void set_out(uint64_t seed = 1) {
    Plan plan = Trip::plan();
    plan.seed = seed;
    plan.step = 1ms;
    trip.emplace(plan);
    trip->packet_spacing = 0us;
    trip->drops = [this](const Datagram& datagram) {
      const bool up = datagram.path == Path::kToRelay;
      const CarId car = Street::car_at(up ? datagram.from : datagram.to);
      const bool cellular = datagram.path != Path::kDirect && !wire::is_backhaul(datagram.kind());
      if (cellular) billed[car] += std::ssize(datagram.bytes) + static_cast<int64_t>(kIpv4HeaderBytes);
      return cellular ? cellular_cut : datagram.path != Path::kDirect && backhaul_cut;
    };
    lose_a_packet_of_every(3);
    run(3s);
  }

  void apply(const std::string& text, const wire::Identity* signer = nullptr) {
    const auto fresh = std::make_shared<wire::Slips>();
    const auto keys = signer ? wire::SigningKeys::from_secret(signer->signing_secret) : trip->fleet.keys();
    ++version;
    for (const Bytes& slip :
         slips_of(fleet::parse_settings(text, "settings.toml").value(), version, kStart + version * 1s, keys))
      fresh->add(slip);
    if (signer != nullptr) fresh->add(wire::signer_slip(signer->credential));
    slips = fresh;
    for (const SiteId site : kSites) trip->core(site).relay().set_slips(slips);
    publish();
  }

  void publish() {
    if (!readings.earlier || !slips) return;
    const auto spending = std::make_shared<const relay::Spending>(*slips, nullptr, readings);
    for (const SiteId site : kSites) trip->core(site).relay().set_spending(spending);
  }

  void read_ledger() {
    const wire::Month month = wire::month_of(trip->wall);
    relay::CarTotals totals;
    const auto ask = [&](SiteId site, const ledger::Question& each) { return trip->core(site).answer(each); };
    for (const CarId car : kCars) {
      const auto lines =
          read_bill(trip->core(kSites[0]).layout(), {.day_first = first_day(month), .car = car},
                    {.stream = false, .site = false, .day = false}, ask);
      if (!lines) return;
      if (!lines->empty()) totals.emplace_back(car, lines->front().billed.total());
    }
    readings = {month, std::make_shared<const relay::CarTotals>(totals),
                month == readings.month ? readings.newest : nullptr};
    publish();
  }

  void run(std::chrono::seconds span) {
    for (; span > 0s; --span) {
      trip->run(1s);
      trip->wall += 1s;
      for (const CarId car : kCars)
        disks[car] = {trip->car(car).slips().all(), trip->car(car).month().to_store()};
      if (!backhaul_cut && trip->wall.time_since_epoch() % 2s == 0s) read_ledger();
    }
  }

  void restart(CarId car, bool with_disk) {
    trip->start_car(trip->car_identities.at(car));
    if (!with_disk) return;
    trip->car(car).restore({}, disks[car].first);
    trip->car(car).month().restore(disks[car].second);
  }

  size_t repairs_in(std::chrono::seconds span, std::optional<CarId> car = {}) {
    trip->repairs.clear();
    run(span);
    return car ? std::ranges::count(trip->repairs, *car, &Trip::Repair::car) : trip->repairs.size();
  }

  void run_until(CarId car, Bar bar) {
    for (int second = 0; second < 600 && bar_of(car) != bar; ++second) run(1s);
    ASSERT_EQ(bar_of(car), bar);
  }

  Bar bar_of(CarId car) { return trip->car(car).month().bar(); }
  int64_t all_billed() { return billed[kSender] + billed[kNear] + billed[kFar]; }

  std::map<CarId, int64_t> billed;
  bool cellular_cut = false;
  bool backhaul_cut = false;
  uint32_t version = 0;
  std::shared_ptr<const wire::Slips> slips;
  relay::Readings readings;
  std::map<CarId, std::pair<std::vector<Bytes>, Bytes>> disks;
};

TEST_F(Limits, AStopReachesARunningStreamWithinSecondsAndSoDoesItsEnd) {
  for (const char* whom : {"", "[[cars]]\nid = 1\n", "[[groups]]\nname = 'viewers'\ncars = ['2-3']\n"}) {
    set_out();
    const auto stream = trip->car(kSender).own_stream();
    ASSERT_GT(repairs_in(2s), 10);
    apply(std::string(whom) + "repair = false");
    run(3s);
    const int64_t before = all_billed();
    EXPECT_EQ(repairs_in(20s), 0) << whom;
    EXPECT_LT(all_billed() - before, 20 * 1000) << whom;
    EXPECT_EQ(trip->car(kNear).path_state(), PathState::kOff);
    apply("");
    run(9s);
    for (const CarId car : {kNear, kFar}) EXPECT_GT(repairs_in(2s, car), 10) << whom;
    EXPECT_EQ(trip->car(kSender).own_stream(), stream);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST_F(Limits, AStopCostsNoPictureAndSparesTheOtherViewer) {
  set_out();
  trip->loses = [](const wire::PacketHeader&) { return false; };
  apply("[[cars]]\nid = 2\nrepair = false");
  EXPECT_EQ(trip->run_counting_missed(5s), 0);
  trip->wall += 5s;
  lose_a_packet_of_every(3);
  EXPECT_EQ(repairs_in(3s, kNear), 0);
  EXPECT_GT(repairs_in(3s, kFar), 10);
}

TEST_F(Limits, ACarStopsShortOfItsOwnAndStillHearsOfRevocationsAndAHigherOne) {
  for (const CarId car : {kSender, kNear}) {
    billed.clear();
    readings = {};
    set_out();
    apply(fmt::format("[[cars]]\nid = {}\ncar_limit = '1 MB'", raw(car)));
    run_until(car, Bar::kOwnLimit);
    EXPECT_GT(billed[car], 790'000);
    run(1s);
    EXPECT_EQ(repairs_in(10s, kNear), 0);
    EXPECT_EQ(trip->car(car).path_state(), PathState::kLimited);
    trip->fleet.revoke(wire::Role::kCar, raw(kFar));
    trip->publish();
    apply("car_limit = '2 MB'");
    run(12s);
    EXPECT_GT(repairs_in(2s, kNear), 10);
    EXPECT_EQ(trip->car(kSender).receiver_count(), 1);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST_F(Limits, ACarThatLosesItsDiskLearnsItsMonthAgain) {
  set_out();
  apply("[[cars]]\nid = 2\ncar_limit = '1 MB'");
  run_until(kNear, Bar::kOwnLimit);
  run(6s);
  restart(kNear, false);
  run(8s);
  EXPECT_EQ(bar_of(kNear), Bar::kOwnLimit);
  EXPECT_NEAR(trip->car(kNear).month().status().bytes, billed[kNear], 50'000);
  EXPECT_LT(billed[kNear], kMegabyte);
}

TEST_F(Limits, ALimitThatIsAlreadyPassedLeavesAWayToHearOfTheNext) {
  set_out();
  while (billed[kSender] < 1'100'000) run(5s);
  apply("car_limit = '1 MB'");
  run(20s);
  EXPECT_EQ(bar_of(kSender), Bar::kOwnLimit);
  apply("");
  run(9s);
  EXPECT_GT(repairs_in(2s), 10);
}

TEST_F(Limits, AGroupStopsAtItsTotalAndGoesOnInTheNextMonth) {
  set_out();
  apply("[[groups]]\nname = 'a'\ncars = [2]\ntotal_limit = '3 MB'");
  run_until(kNear, Bar::kPoolSpent);
  EXPECT_GT(billed[kNear], 3 * kMegabyte);
  EXPECT_LT(billed[kNear], 3'200'000);
  run(1s);
  EXPECT_EQ(repairs_in(5s, kNear), 0);
  EXPECT_GT(repairs_in(3s, kFar), 10);
  trip->wall = first_day(after(wire::month_of(trip->wall)));
  run(12s);
  EXPECT_GT(repairs_in(3s, kNear), 10);
}

TEST_F(Limits, WhileRelaysAreCutOffACarGoesOnForOneStep) {
  set_out();
  apply("total_limit = '100 MB'");
  run(10s);
  backhaul_cut = true;
  const int64_t before = billed[kNear];
  EXPECT_GT(repairs_in(20s), 100);
  run_until(kNear, Bar::kPoolUnheard);
  run(10s);
  EXPECT_LT(billed[kNear] - before, wire::kStepMin);
  backhaul_cut = false;
  run(20s);
  EXPECT_GT(repairs_in(2s), 10);
}

TEST_F(Limits, AnOperatorsSettingsHoldAcrossARestartAndEndWithItsKey) {
  set_out();
  const wire::Identity reader = trip->fleet.issue(wire::Role::kReader, 1, trip->entropy);
  apply("repair = false", &reader);
  run(4s);
  EXPECT_GT(repairs_in(2s), 10);
  const wire::Identity signer = trip->fleet.issue(wire::Role::kOperator, 1, trip->entropy);
  apply("repair = false", &signer);
  run(4s);
  restart(kSender, true);
  EXPECT_EQ(bar_of(kSender), Bar::kStopped);
  EXPECT_EQ(repairs_in(5s), 0);
  trip->fleet.revoke(wire::Role::kOperator, 1);
  trip->publish();
  run(12s);
  EXPECT_GT(repairs_in(2s), 10);
}

class DrawnLimits : public Limits, public testing::WithParamInterface<uint64_t> {};

TEST_P(DrawnLimits, HoldThroughRestartsLostDisksAndCuts) {
  SeededEntropy dice(GetParam());
  const auto draw = [&](uint64_t count) { return static_cast<int64_t>(dice.next() % count); };
  const int64_t own = kMegabyte + draw(kMegabyte);
  const int64_t total = kMegabyte + draw(3 * kMegabyte);
  const bool has_own = draw(2) == 0;
  set_out(GetParam());
  apply((has_own ? fmt::format("car_limit = '{} kB'\n", own / 1000) : "") +
        fmt::format("total_limit = '{} kB'", total / 1000));
  for (int round = 0; round < 16; ++round) {
    run(6s + draw(10) * 1s);
    const int64_t fault = draw(7);
    cellular_cut = fault == 0;
    if (fault == 1) backhaul_cut = !backhaul_cut;
    if (fault == 4) {
      const SiteId site = kSites.at(draw(kSites.size()));
      trip->start_relay(site);
      trip->core(site).relay().set_slips(slips);
    }
    // A lost disk's total can be learnt only from a ledger that has it.
    if (fault == 2 || fault == 3) restart(kCars.at(draw(kCars.size())), fault == 2 || backhaul_cut);
  }
  for (const CarId car : kCars) EXPECT_LE(billed[car], has_own ? own : INT64_MAX) << raw(car);
  EXPECT_LE(all_billed(), total + 3 * wire::kStepMin);
  EXPECT_GT(all_billed(), 800'000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnLimits, testing::Range<uint64_t>(1, 9));

TEST_F(Limits, TwoCarsWithOneKeyAreFoundAndARestartIsNot) {
  relay::CarRuns runs;
  const Instant start{1h};
  runs.note_heard(kNear, WriterId{1}, start);
  runs.note_heard(kNear, WriterId{2}, start + 1s);
  runs.note_heard(kNear, WriterId{1}, start + 3s);
  runs.note_heard(kNear, WriterId{2}, start + 1min);
  EXPECT_THAT(runs.twins(start + 1min), IsEmpty());
  runs.note_heard(kNear, WriterId{1}, start + 1min);
  EXPECT_THAT(runs.twins(start + 1min), ElementsAre(kNear));
  EXPECT_THAT(runs.twins(start + 2h), IsEmpty());
}

}  // namespace
}  // namespace sidelink::test
