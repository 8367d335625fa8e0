// `sidelink expiring`: the cars that will soon be shut out, because they have not taken a renewal.
#include "cli/ledger_options.h"
#include "cli/operator_files.h"
#include "ledger/query/silent_sites.h"
#include "ledger/query/standings.h"
#include "wire/city_file.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

struct Options : LedgerOptions {
  int days = kExpiryNotice.count();
};

const char* need_of(const ExpiringCar& car, WallTime now, WallTime until) {
  if (car.is_void) return car.renewal > now ? "file" : "renewal";
  if (car.renewal.value_or(car.expiry) <= until) return "renewal";
  if (now > car.expiry + wire::kExpiryGrace) return "file";
  return car.key_unknown ? "unknown" : "drive";
}

Sheet sheet_of(const std::vector<ExpiringCar>& cars, WallTime now, WallTime until) {
  Sheet sheet{.columns = {"car", "expires", "renewed_until", "last_seen", "version", "needs"}};
  for (const ExpiringCar& car : cars) {
    const bool reported = car.standing && car.standing->version != Version{};
    sheet.rows.push_back({uint64_t{raw(car.car)}, wire::date_of(car.expiry),
                          car.renewal ? Cell{wire::date_of(*car.renewal)} : Cell{},
                          reported ? Cell{wire::date_of(car.standing->seen)} : Cell{},
                          reported ? Cell{to_string(car.standing->version)} : Cell{},
                          need_of(car, now, until)});
  }
  return sheet;
}

Result<int> run(const Options& options) {
  const Result<node::MemberFiles> member = load_operator(options.city, options.identity);
  if (!member) return fail(member.error());
  const Result<wire::CredentialList> list = load_members_beside(options.city);
  if (!list) return fail(list.error());
  if (list->members().empty())
    fmt::print(stderr, "sidelink: there is no {} beside {}, so cars that no relay has seen are left out\n",
               wire::kCredentialListName, options.city);
  const QueryClient client(*member->city, member->identity);
  const Layout layout = client.layout();
  SilentSites silent;
  const AskSite ask = silent.asking_last(client.ask());
  Lacking lacking(options.city);
  Standings standings;
  const Result<> read = lacking.go_on_without(layout, ask, {}, [&](const Filter& rest) {
    return read_standings(layout, ask, kBulkThreads, rest).map([&](Standings all) {
      standings = std::move(all);
    });
  });
  if (!read) return unsure(read.error());
  const WallTime now = node::Clock().wall();
  const WallTime until = now + std::chrono::days(options.days);
  std::vector<ExpiringCar> cars = expiring_cars(*list, standings, member->city->trust, until);
  std::erase_if(cars, [&](const ExpiringCar& car) { return lacking.shards()[shard_of(car.car)]; });
  Sheet sheet = sheet_of(cars, now, until);
  sheet.warning = lacking.warning();
  return print(sheet, options.format).map([&] {
    return sheet.warning.empty() ? kExitOk : unsure({sheet.warning});
  });
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--days", options->days, "How soon")->check(CLI::Range(0, 3650))->capture_default_str();
  add_operator(app, *options);
  add_format(app, *options);
  return [options] { return run(*options); };
}

const Registration kRegistration({"expiring",
                                  "List the cars that will expire soon and have not taken a renewal",
                                  "sidelink expiring --days 30 --format csv", define});

}  // namespace
}  // namespace sidelink::cli
