#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct CellNaming : TripTest {
  // The names that reach a relay in the next 4 s, if the first `lost` do not.
  std::vector<wire::CellId> told(int lost = 0) {
    std::vector<wire::CellId> names;
    trip->drops = [&](const Datagram& datagram) {
      const auto parsed = wire::parse_cellular(datagram.bytes);
      if (!parsed || !wire::carries_heartbeat(parsed->kind)) return false;
      const auto cell = wire::parse_up_message(*parsed).value().heartbeat.cell;
      if (cell && lost-- > 0) return true;
      if (cell) names.push_back(*cell);
      return false;
    };
    for (int second = 0; second < 4; ++second) {
      if (at) trip->car(kSender).set_pose({at->latitude, at->longitude, {}, 0, trip->now()});
      trip->run(1s);
    }
    trip->drops = [](const Datagram&) { return false; };
    return names;
  }

  std::optional<Position> at;
};

TEST_F(CellNaming, OnlyASenderTellsItsCellAndOnlyUntilTheRelayHasIt) {
  Plan plan = Trip::plan();
  plan.relays = 1;
  begin(plan);
  const auto is_just = [](wire::CellId cell) {
    return testing::AnyOf(ElementsAre(cell), ElementsAre(cell, cell));
  };
  trip->car(kNear).set_cell(wire::cell_named("310-260-1"));
  EXPECT_THAT(told(), IsEmpty());
  at = {48.1, 11.5};
  EXPECT_THAT(told(), is_just(wire::cell_at(*at)));
  trip->car(kSender).set_cell(wire::cell_named("310-260-2"));
  EXPECT_THAT(told(1), is_just(wire::cell_named("310-260-2")));
  at = {48.2, 11.5};
  EXPECT_THAT(told(), IsEmpty());
  trip->car(kSender).set_cell(wire::cell_named(""));
  EXPECT_THAT(told(), is_just(wire::cell_at(*at)));
  at.reset();
  EXPECT_THAT(told(), is_just(wire::kNoCell));
}

TEST(CellAt, ChangesEveryHalfKilometreAtAnyLatitude) {
  for (const double latitude : {-54.8, 0.0, 37.7, 69.6}) {
    for (const Offset step : {Offset{10, 0}, Offset{0, 10}}) {
      std::set<wire::CellId> cells;
      for (int steps = 0; steps < 1000; ++steps)
        cells.insert(wire::cell_at(moved({latitude, 151.2}, step * steps)));
      EXPECT_NEAR(cells.size(), 21, 1) << latitude;
    }
  }
}

}  // namespace
}  // namespace sidelink::test
