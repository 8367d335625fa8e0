// sidelink ledger backup, and restore.
#include "cli/ledger_options.h"
#include "cli/operator_files.h"
#include "ledger/query/sections.h"
#include "ledger/query/silent_sites.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/restore.h"
#include "wire/city_file.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

// A period's backup stands for its bill, so it is not made in doubt. A whole one is wanted then most of all.
Result<int> back_up(const LedgerOptions& options, const std::string& out) {
  const Result<Filter> filter = filter_of(options);
  if (!filter) return fail(filter.error());
  const Result<node::MemberFiles> member = load_operator(options.city, options.identity);
  if (!member) return fail(member.error());
  const QueryClient client(*member->city, member->identity);
  const Layout layout = client.layout();
  SilentSites silent;
  const auto connect = [&] { return silent.asking_last(client.ask()); };
  const Witnesses witnesses = witnesses_of(options.city);
  Lacking lacking(member->credentials);
  Result<> sure;
  Result<size_t> count;
  const Result<> done = lacking.go_on_without(layout, connect(), *filter, [&](const Filter& rest) {
    Witness witness(witnesses, layout, rest);
    sure =
        witness.vouch(connect()).and_then([&] { return witnesses.check_archives(layout, rest, connect()); });
    if (!sure && has_period(rest)) return sure;
    Result<> read;
    const auto copy = [&](const RowSink& take) {
      read = read_sections(layout, rest, connect(), take, kShardThreads);
      return read.and_then([&] { return take(witness.unrecorded_losses()); });
    };
    count = write_backup(out, copy, rest);
    return read;
  });
  if (!done) return unsure(done.error());
  if (!count) return fail(count.error());
  fmt::print("{}: {} rows\n", out, *count);
  const int code = sure ? kExitOk : unsure(sure.error());
  return lacking.shards().none() ? code : unsure({lacking.warning()});
}

Result<int> restore(const LedgerOptions& options, const std::string& data) {
  const Result<wire::City> city = wire::load_city(options.city);
  if (!city) return fail(city.error());
  const SiteId site{options.site.value()};
  if (city->find(site) == nullptr) return fail("{}: there is no site {}", options.city, raw(site));
  return restore_backup(options.backup, layout_of(*city), site, data).map([&](const Restored& restored) {
    if (restored.set_aside)
      fmt::print("{}: its ledger.db was damaged, and is now {}; what could be read of it is kept\n", data,
                 restored.set_aside->filename().string());
    fmt::print("{}: merged the {} rows that are at home on site {}\n", data, restored.rows, raw(site));
    const size_t lacking = narrow_to_backup(options.backup, {}).value_or(Filter{}).left_out.count();
    if (lacking == 0) return kExitOk;
    return unsure(
        {fmt::format("{} lacks {} shards; restore an earlier backup as well", options.backup, lacking)});
  });
}

}  // namespace

LedgerAction add_backup(CLI::App& parent, LedgerOptions& options) {
  const auto out = std::make_shared<std::string>();
  CLI::App* app = add_action(parent, "backup", "Copy the whole city's ledger into one file, while it runs",
                             "ledger-2027-01.db --month 2027-01");
  app->add_option("file", *out, "The backup to make")->required();
  add_query(*app, options);
  app->excludes(parent.get_option("--backup"));
  return {app, [out, &options] { return back_up(options, *out); }};
}

LedgerAction add_restore(CLI::App& parent, LedgerOptions& options) {
  const auto data = std::make_shared<std::string>();
  CLI::App* app = add_action(parent, "restore", "Merge a backup into the folder of a relay that is stopped",
                             "ledger-2027-01.db --site 0 --data data/relay-0");
  app->add_option("file", options.backup, "The backup")->required()->check(CLI::ExistingFile);
  app->add_option("--site", options.site, "The relay's site")->required();
  app->add_option("--data", *data, "The relay's folder")->required();
  add_city(*app, options);
  return {app, [data, &options] { return restore(options, *data); }};
}

}  // namespace sidelink::cli
