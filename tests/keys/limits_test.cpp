// How limits are written and signed, and how relays come to know the month's totals.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "fleet/month_totals.h"
#include "fleet/settings_edition.h"
#include "ledger/homes/shards.h"

namespace sidelink::fleet {
namespace {

using testing::HasSubstr;
using enum wire::Setting;

constexpr WallTime kDate{1'800'000'000s};

struct LimitsFile : testing::Test {
  wire::Slips at_relay(const std::string& text) const {
    wire::Slips slips;
    add_slips(settings_edition(parse_settings(text, "s.toml").value(), 1, kDate, fleet.keys()), slips);
    return slips;
  }

  Edition by(const wire::Identity& signer, uint32_t version, WallTime date = kDate) const {
    Edition edition =
        settings_edition(parse_settings("repair = false", "s.toml").value(), version, date,
                         wire::SigningKeys::from_secret(signer.signing_secret), &signer.credential);
    edition.sign(version, signer, fleet.trust());
    return edition;
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
};

std::set<uint32_t> drawn(const std::string& name, const std::string& cars, double percent) {
  const auto text = fmt::format("[[groups]]\nname = '{}'\ncars = [{}]\npercent = {}", name, cars, percent);
  const SettingsPlan plan = parse_settings(text, "s.toml").value();
  std::set<uint32_t> all;
  for (const auto& [first, last] : plan.groups.at(name)) {
    for (uint32_t car = first; car <= last; ++car) all.insert(car);
  }
  return all;
}

TEST_F(LimitsFile, ATrialHasItsShareOfTheCarsFromAllOverAndKeepsThemAsItGrows) {
  const std::set<uint32_t> one = drawn("trial", "'1-40000'", 1);
  ASSERT_EQ(one.size(), 400);
  EXPECT_NEAR(std::distance(one.begin(), one.lower_bound(20'000)), 200, 40);
  EXPECT_TRUE(std::ranges::includes(drawn("trial", "'1-40000'", 10), one));
  EXPECT_FALSE(std::ranges::includes(drawn("other", "'1-40000'", 10), one));
  EXPECT_EQ(drawn("trial", "'1-5'", 1).size(), 1);

  const wire::Slips slips =
      at_relay("[[groups]]\nname = 'trial'\ncars = ['1-40000']\npercent = 1\nresend = true");
  for (uint32_t car = 1; car <= 40'000; ++car)
    ASSERT_EQ(slips.value_of(CarId{car}, kResend).has_value(), one.contains(car)) << car;
  for (const char* bad : {"percent = 0", "percent = 101", "percent = '1%'", "percent = 50"})
    EXPECT_THAT(parse_settings(fmt::format("[[groups]]\nname = 'a'\ncars = ['1-4000000']\n{}", bad), "s.toml")
                    .error()
                    .message,
                HasSubstr("percent"));
}

TEST_F(LimitsFile, TakesBytesOrMoneyForEachCarOrForAllTogether) {
  const wire::Slips slips = at_relay(
      "price_per_gb = '2.50 €'\ncar_limit = '1.5GB'\ntotal_limit = '1000 €'\n"
      "[[groups]]\nname = 'vans'\ncars = ['5-9', 3, '4-6']\ncar_limit = '2\u00a0GiB'\ntotal_limit = '8 PB'\n"
      "[[cars]]\nid = 4\ncar_limit = 'none'");
  EXPECT_EQ(slips.value_of(CarId{1}, kCarLimit), 1.5e9);
  EXPECT_EQ(slips.value_of(CarId{3}, kCarLimit), 0x1p31);
  EXPECT_EQ(slips.settings_of(CarId{4}), (wire::Settings{{kPooled, 1}}));
  EXPECT_EQ(slips.pools().at("").limit, 400'000'000'000);
  EXPECT_EQ(slips.pools().at("vans").limit, wire::kLimitMax);
  EXPECT_EQ(slips.pools().at("vans").cars.size(), 1);
  EXPECT_FALSE(at_relay("car_limit = 'none'\ntotal_limit = 'none'").has_limits());
}

TEST_F(LimitsFile, AFaultIsNamed) {
  const std::string group = "[[groups]]\ncars = [1]\nname = ";
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"car_limit = '-1 GB'", "s.toml:1: car_limit: '-1 GB' is negative"},
           {"total_limit = '5 Gb'", "'Gb' is an unknown unit"},
           {"car_limit = 5", "needs a unit"},
           {"car_limit = '5'", "is not a number and a unit"},
           {"car_limit = '1,5 GB'", "is not a number and a unit"},
           {"car_limit = '1e3 MB'", "is not a number and a unit"},
           {"car_limit = '0 GB'", "`repair = false` stops repairs"},
           {"car_limit = '99999999999999999999 TB'", "is over"},
           {"car_limit = '5 EUR'", "a currency that price_per_gb names"},
           {"price_per_gb = '2 USD'\ncar_limit = '5 EUR'", "'EUR' is an unknown unit"},
           {"price_per_gb = '0 USD'", "more than 0"},
           {"price_per_gb = '2 GB'", "not a currency"},
           {"[[cars]]\nid = 1\ntotal_limit = '1 GB'", "total_limit"},
           {group + "''", "needs a name"},
           {fmt::format("{}'{:x<65}'\ntotal_limit = '1 GB'", group, ""), "at most 64 bytes"},
           {fmt::format("{0}'a'\ncar_limit = '1 GB'\n{0}'b'\ncar_limit = '2 GB'", group), "another value"}}) {
    const Result<SettingsPlan> plan = parse_settings(text, "s.toml");
    EXPECT_THAT(plan ? "" : plan.error().message, HasSubstr(cause)) << text;
  }
}

TEST_F(LimitsFile, DrawnGroupsAreSummedAndTheStepsOfTheirCarsFitInATwentieth) {
  constexpr uint32_t kCars = 3000;
  relay::CarTotals totals;
  for (uint32_t car = 0; car < kCars; ++car) totals.emplace_back(CarId{car}, entropy.next() % 2'000'000'000);
  std::string text;
  std::map<std::string, std::vector<uint32_t>> members;
  std::map<std::string, int64_t> spent;
  for (const std::string name : {"a", "b", "c", "d"}) {
    for (uint32_t car = 0; car < kCars; ++car) {
      if (entropy.next() % 5 != 0) continue;
      members[name].push_back(car);
      spent[name] += totals[car].second;
    }
    text += fmt::format("[[groups]]\nname = '{}'\ncars = [{}]\ntotal_limit = '{} GB'\n", name,
                        fmt::join(members[name], ","), name == "b" ? 100 : 1000 + entropy.next() % 1000);
  }
  const wire::Slips slips = at_relay(text);
  const auto shared = std::make_shared<const relay::CarTotals>(totals);
  const relay::Spending spending(slips, nullptr, {wire::Month{1}, shared, shared});
  for (const relay::Spending::Pool& pool : spending.pools()) {
    EXPECT_EQ(pool.spent, spent[pool.name]);
    int64_t steps = 0;
    for (const uint32_t car : members[pool.name]) {
      const wire::Holdings held{.settings_version = slips.settings_rank(), .month = {{wire::Month{1}, true}}};
      const wire::MonthWord word =
          wire::parse_month_word(spending.news_for(CarId{car}, held).value()).value();
      ASSERT_EQ(word.closed, std::ranges::count(members["b"], car) > 0);
      steps += word.closed ? 0 : word.ceiling - totals[car].second;
    }
    EXPECT_LE(steps, pool.limit / 20);
  }
  EXPECT_EQ(spending.pools().size(), 4);
}

TEST_F(LimitsFile, AnOperatorSignsOnlySettingsAndOnlyWhileItsKeyHolds) {
  const wire::Identity signer = fleet.issue(wire::Role::kOperator, 1, entropy, kDate);
  EXPECT_TRUE(check_head(by(signer, 1).head, fleet.trust()));
  EXPECT_FALSE(check_head(by(signer, 1, kDate + 48h).head, fleet.trust()));
  for (const wire::Role role : {wire::Role::kCar, wire::Role::kRelay, wire::Role::kReader})
    EXPECT_FALSE(check_head(by(fleet.issue(role, 1, entropy), 1).head, fleet.trust()));
  EXPECT_FALSE(
      check_head(by(wire::Fleet(entropy).issue(wire::Role::kOperator, 1, entropy), 1).head, fleet.trust()));
  Edition list = edition_of(wire::CredentialList());
  list.sign(1, signer, fleet.trust());
  EXPECT_FALSE(check_head(list.head, fleet.trust()));

  Depot depot({}, {[&] { return fleet.trust(); }, [](const auto&) { return Result<>(); }, [] {}});
  const auto takes = [&](const Edition& edition) {
    const auto call = [&](const std::string& request) { return depot.answer(1, request, Instant(1h)); };
    return hand_over(edition, call, [] { return true; }).value_or(false);
  };
  const wire::Identity other = fleet.issue(wire::Role::kOperator, 2, entropy);
  ASSERT_TRUE(takes(by(signer, UINT32_MAX)));
  EXPECT_FALSE(takes(by(other, 2)));
  fleet.revoke(wire::Role::kOperator, 1);
  EXPECT_TRUE(takes(by(other, 2)));
  EXPECT_FALSE(takes(by(signer, 3)));
}

// Seven relays, whose homes all say that each of a thousand cars has spent its own number.
struct MonthTotals : testing::Test {
  MonthTotals() {
    for (uint32_t car = 0; car < 1000; ++car) all.emplace_back(CarId{car}, car);
    for (const SiteId site : layout.sites()) {
      desks[site].vouch_for(layout.shards_of(site), now);
      summers.emplace_back([this, desk = &desks[site]](const std::stop_token& stop) {
        while (const auto job = desk->await_job(stop)) {
          relay::CarTotals own = all;
          std::erase_if(own, [&](const auto& each) { return ledger::shard_of(each.first) != job->shard; });
          ++sums;
          desk->note_summed(*job, now, own);
        }
      });
    }
  }

  Result<relay::CarTotals> gather(const std::set<int>& dead = {}, wire::Month month = wire::Month{1}) {
    const auto call = [&](SiteId site) -> DepotCall {
      return [&, site](const std::string& request) -> Result<std::string> {
        if (dead.contains(raw(site))) return fail("down");
        return desks.at(site).answer(request, now);
      };
    };
    const auto wait = [] {
      std::this_thread::yield();
      return true;
    };
    return gather_totals(layout, {month, [] { return Duration(0); }, wait, call});
  }

  const ledger::Layout layout{{SiteId{0}, SiteId{1}, SiteId{2}, SiteId{3}, SiteId{4}, SiteId{5}, SiteId{6}}};
  std::atomic<Instant> now = Instant(1h);
  relay::CarTotals all;
  std::atomic<size_t> sums = 0;
  std::map<SiteId, TotalsDesk> desks;
  std::vector<std::jthread> summers;
};

TEST_F(MonthTotals, AreSummedOnceForAllWhoAskAndAgainWhenTheyAreOld) {
  EXPECT_EQ(gather(), all);
  EXPECT_EQ(gather(), all);
  EXPECT_EQ(sums, ledger::kShards);
  now = now.load() + 1s;
  EXPECT_EQ(gather(), all);
  EXPECT_EQ(sums, 2 * ledger::kShards);
}

TEST_F(MonthTotals, AreKeptThoughARelayWithAWrongClockAsksForAnotherMonth) {
  for (const wire::Month month : {wire::Month{1}, wire::Month{25}, wire::Month{1}})
    EXPECT_EQ(gather({}, month), all);
  EXPECT_EQ(sums, 2 * ledger::kShards);
}

TEST_F(MonthTotals, ComeWholeFromOtherHomesOrNotAtAll) {
  desks[SiteId{2}].vouch_for({}, now);
  EXPECT_EQ(gather({0, 5}), all);
  EXPECT_THAT(gather({0, 1, 3, 4, 5}).error().message, HasSubstr("have no home in reach"));
  now = now.load() + 1min;  // as in relays whose loops hang
  EXPECT_FALSE(gather());
}

}  // namespace
}  // namespace sidelink::fleet
