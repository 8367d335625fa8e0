// What a convoy does to its cars and tells the meter, seen by cars that only take notes.
#include "lab/world/convoy.h"

#include <gmock/gmock.h>

#include "lab/record/archive.h"
#include "lab/world/cells.h"
#include "lab/world/emulated_car.h"
#include "lab/world/run_records.h"
#include "support/scratch_folder.h"

namespace sidelink::lab {
namespace {

using record::CellularFate;
using testing::ElementsAre;

struct NoteTaker final : CarPort {
  void note(const std::string& what) { notes.push_back(fmt::format("{} {}", *now / 1ms, what)); }
  void receive_direct(RunTime, ByteView) override { note("direct"); }
  void receive_cellular(RunTime, SiteId, ByteView) override { note("cellular"); }
  void set_coverage(SiteId site, ModemState modem) override {
    note(fmt::format("site {} {}", raw(site), std::array{"up", "down"}.at(raw(modem))));
  }
  void start(RunTime /*due*/) override { note("start"); }
  void kill() override { note("kill"); }
  void set_paused(bool paused) override { note(paused ? "pause" : "resume"); }
  RunTime advance() override {
    if (*now < alarm) return alarm;
    note("alarm");
    return alarm = kEndOfTime;
  }

  const RunTime* now = nullptr;
  RunTime alarm = kEndOfTime;
  std::vector<std::string> notes;
};

class ConvoyTest : public testing::Test, public Network {
 public:
  ConvoyTest() {
    scenario.duration_s = 1.5;
    scenario.city.sites = 2;
    group().count = 1;
    group().direct = {.delay_ms = {2, 2}, .reorder_share = 0, .fade_loss = 0, .burst_loss = 0};
    group().cellular = {.leg_delay_ms = {10, 10}, .spike_share = 0, .loss = 0};
  }

  RunTime now() override { return time; }
  void uplink(Uplink uplink) override { Cells(scenario, shares).carry_up(uplink, *recorder); }
  Group& group() { return scenario.groups[0]; }

  void begin() {
    const record::RunInfo info = run_info(scenario, "sim");
    ASSERT_TRUE(record::begin_records(folder.path(), info));
    recorder = record::Recorder::open(folder.path(), "test", info).value();
    convoy = std::make_unique<EmulatedConvoy>(scenario, 0, *this, shares, *recorder);
    cars.resize(group().cars);
    for (uint32_t position = 0; position < cars.size(); ++position) {
      cars[position].now = &time;
      convoy->seat(position, cars[position]);
    }
  }

  void run_until(RunTime end) {
    while (convoy->next_wakeup() <= end) convoy->advance(time = convoy->next_wakeup());
    time = end;
  }

  // One datagram each way for the first car.
  void exchange_at(RunTime at, uint32_t address) {
    run_until(at);
    convoy->host(0).send_cellular(SiteId{0}, datagram);
    convoy->downlink({CarId{1}, address, SiteId{0}, at, datagram}, at);
  }

  std::vector<CellularFate> fates(record::Direction direction) {
    recorder->flush();
    const auto records = record::Archive::open(folder.path()).value().read_convoy(0).value();
    std::vector<CellularFate> found;
    for (const auto& metered : records.all<record::MeteredDatagram>()) {
      if (metered.direction == direction) found.push_back(metered.fate);
    }
    return found;
  }

  ScratchFolder folder;
  Scenario scenario;
  std::vector<SiteShare> shares{2};
  RunTime time{};
  Bytes datagram = Bytes(50);
  std::unique_ptr<record::Recorder> recorder;
  std::unique_ptr<EmulatedConvoy> convoy;
  std::vector<NoteTaker> cars;
};

TEST_F(ConvoyTest, ABroadcastReachesTheCarsInRangeAndNoOthers) {
  group().chain = true;
  group().receivers = 2;
  group().cars = 7;
  begin();
  run_until(5ms);
  convoy->host(3).send_direct(datagram);
  run_until(1s);
  std::string heard;
  for (const NoteTaker& car : cars) heard += car.notes.back() == "7 direct" ? 'x' : '.';
  EXPECT_EQ(heard, ".xx.xx.");
}

TEST_F(ConvoyTest, ALateCallDeliversEveryDueDatagramBeforeATimerFires) {
  begin();
  cars[1].alarm = 1ms;
  run_until(0ms);
  for (int i = 0; i < 2; ++i) convoy->host(0).send_direct(datagram);
  convoy->advance(time = 20ms);
  EXPECT_THAT(cars[1].notes, ElementsAre("0 start", "0 site 0 up", "20 direct", "20 direct", "20 alarm"));
}

TEST_F(ConvoyTest, ACarThatStartsLateLosesNoPictureThatItsCameraHolds) {
  begin();
  const Product product = Product::configure(scenario, [](SiteId site) {
                            return Address{.port = static_cast<uint16_t>(1 + raw(site))};
                          }).value();
  EmulatedCar sender(scenario, convoy->plan(), 0, product, convoy->host(0), *recorder);
  convoy->seat(0, sender);
  convoy->advance(time = 60ms);
  recorder->flush();
  const auto records = record::Archive::open(folder.path()).value().read_convoy(0).value();
  ASSERT_FALSE(records.all<record::Captured>().empty());
  EXPECT_EQ(records.all<record::Captured>().front().at,
            recorded(convoy->plan().cars[0].sessions[0].span.from));
}

TEST_F(ConvoyTest, ACarIsNotToldOfASilentOutageAndItsUplinksAreLost) {
  group().handoff_every_s = {1, 1};
  group().cellular.handoff_outage_ms = {40, 40};
  group().cellular.silent_outages = true;
  begin();
  exchange_at(1020ms, 0);
  run_until(1500ms);
  EXPECT_THAT(cars[0].notes, ElementsAre("0 start", "0 site 0 up", "1040 site 1 up"));
  EXPECT_THAT(fates(record::Direction::kUp), ElementsAre(CellularFate::kLost));
}

TEST_F(ConvoyTest, AHandoffLosesTheOldAddressAndBillsItsDownlinks) {
  group().handoff_every_s = {1, 1};
  group().cellular.handoff_outage_ms = {40, 40};
  group().cellular.handoff_new_address = true;
  begin();
  exchange_at(995ms, 0);
  exchange_at(1020ms, 0);
  exchange_at(1100ms, 0);
  exchange_at(1200ms, 1);
  run_until(2s);
  EXPECT_THAT(cars[0].notes,
              ElementsAre("0 start", "0 site 0 up", "1000 site 0 down", "1040 site 1 up", "1210 cellular"));
  using enum CellularFate;
  EXPECT_THAT(fates(record::Direction::kUp), ElementsAre(kDelivered, kUnbilled, kDelivered, kDelivered));
  EXPECT_THAT(fates(record::Direction::kDown), ElementsAre(kLost, kLost, kLost, kDelivered));
}

TEST_F(ConvoyTest, ACellOutageBillsDownlinksOnly) {
  scenario.events = {{.fault = Fault::kCellOutage, .at = 100ms, .until = 200ms, .sites = {SiteId{0}}}};
  begin();
  exchange_at(150ms, 0);
  run_until(1s);
  EXPECT_THAT(cars[0].notes, ElementsAre("0 start", "0 site 0 up", "100 site 0 down", "200 site 0 up"));
  EXPECT_THAT(fates(record::Direction::kUp), ElementsAre(CellularFate::kUnbilled));
  EXPECT_THAT(fates(record::Direction::kDown), ElementsAre(CellularFate::kLost));
}

TEST_F(ConvoyTest, ACopyThatTheNetworkMakesArrivesButIsNotBilled) {
  group().cellular.duplicate_share = 1;
  begin();
  exchange_at(100ms, 0);
  run_until(1s);
  EXPECT_EQ(std::ranges::count(cars[0].notes, "110 cellular"), 2);
  EXPECT_EQ(fates(record::Direction::kUp).size(), 1);
  EXPECT_EQ(fates(record::Direction::kDown).size(), 1);
}

TEST_F(ConvoyTest, ADeadCarHearsNothingAndStartsAgain) {
  scenario.events = {{.fault = Fault::kKillCar, .at = 100ms, .until = 200ms},
                     {.fault = Fault::kPauseCar, .at = 300ms, .until = 400ms}};
  begin();
  exchange_at(150ms, 0);
  run_until(1s);
  EXPECT_THAT(cars[0].notes, ElementsAre("0 start", "0 site 0 up", "100 kill", "200 start", "200 site 0 up",
                                         "300 pause", "400 resume"));
}

}  // namespace
}  // namespace sidelink::lab
