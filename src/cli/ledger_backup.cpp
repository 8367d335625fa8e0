// sidelink ledger backup, and restore.
#include "cli/ledger_options.h"
#include "cli/operator_files.h"
#include "cli/sureness.h"
#include "cli/upload.h"
#include "ledger/query/sections.h"
#include "ledger/query/silent_sites.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/backup_folder.h"
#include "ledger/sqlite/restore.h"
#include "node/io/clock.h"
#include "node/relay/folder_mark.h"
#include "wire/city_file.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

struct BackupOptions {
  std::string out;
  std::string remote;
};

// A period's backup stands for its bill, so it is not made in doubt. A whole one is wanted then most of all.
Result<int> back_up(const LedgerOptions& options, const BackupOptions& own) {
  const Result<Filter> filter = filter_of(options);
  if (!filter) return fail(filter.error());
  std::error_code ignored;
  const bool in_folder = own.out.ends_with('/') || std::filesystem::is_directory(own.out, ignored);
  if (in_folder && has_period(*filter))
    return fail("a folder holds only whole backups; give a period's a file's name");
  if (!in_folder && !own.remote.empty()) return fail("--upload needs a folder of backups, such as backups/");
  const Result<node::MemberFiles> member = load_operator(options.city, options.identity);
  if (!member) return fail(member.error());
  const FleetMark fleet = member->city->trust.root().key;
  const auto folder = in_folder ? BackupFolder::open(own.out, fleet, node::Clock().wall()) : nullptr;
  if (!folder) return fail(folder.error());
  BackupFolder* const place = folder->get();
  const std::string out = in_folder ? place->next_backup().string() : own.out;
  const auto files = [&] { return in_folder ? place->take_files() : std::vector<DayLabel>(); };
  const QueryClient client(*member->city, member->identity);
  const Layout layout = client.layout();
  SilentSites silent;
  const auto connect = [&] { return silent.asking_last(client.ask()); };
  const Witnesses witnesses = witnesses_of(options.city, member->identity.credential);
  Lacking lacking(options.city);
  Result<> sure;
  Result<size_t> count;
  const Result<> done = lacking.go_on_without(layout, connect(), *filter, [&](const Filter& rest) {
    Result<> read;
    std::string doubt;
    const auto copy = [&](const RowSink& take) {
      const auto copy_rows = [&](const Verdict& before) {
        return (has_period(rest) ? before.vouched() : Result<>()).and_then([&] {
          return read_sections(layout, rest, connect(), take, kBulkThreads, place);
        });
      };
      return read = judge(witnesses, layout, connect(), rest, Purpose::kRows, copy_rows)
                        .and_then([&](const Verdict& verdict) {
                          const Result<> vouched = verdict.vouched();
                          sure = verdict.recorded.endless
                                     ? fail("the ledger cannot be sure: {}", verdict.warning())
                                     : vouched;
                          // Rows of a loss say which days it touches. Any other doubt is of the whole file.
                          if (verdict.unrecorded_losses.empty()) doubt = verdict.unrecorded;
                          if (!verdict.archived) doubt = verdict.archived.error().message;
                          return !vouched && has_period(rest) ? vouched : take(verdict.unrecorded_losses);
                        });
    };
    files();  // of an attempt that failed
    count = write_backup(out, copy, rest, {fleet, [&] { return doubt; }, files});
    return read;
  });
  if (!done) return unsure(done.error());
  if (!count) return fail(count.error());
  fmt::print("{}: {} rows{}\n", out, *count,
             in_folder ? fmt::format(", and {} new files of closed days", place->files_added()) : "");
  if (const Result<> sent = own.remote.empty() ? Result<>() : upload(own.out, own.remote); !sent)
    return unsure(sent.error());
  const int code = sure ? kExitOk : unsure(sure.error());
  return lacking.shards().none() ? code : unsure({lacking.warning()});
}

struct RestoreOptions {
  std::string data;
  bool own_shards = false;
  bool of_this_fleet = false;
};

Result<int> restore(const LedgerOptions& options, const RestoreOptions& own) {
  const std::string& data = own.data;
  const Result<wire::City> city = wire::load_city(options.city);
  if (!city) return fail(city.error());
  const SiteId site{options.site.value()};
  if (city->find_relay(site) == nullptr) return fail("{}: there is no site {}", options.city, raw(site));
  RestoreOrder order{.site = site, .fleet = city->trust.root().key, .of_this_fleet = own.of_this_fleet};
  if (own.own_shards) order.only = layout_of(*city).shards_of(site);
  node::keep_signs_of_copy(data);
  return restore_backup(options.backup, data, order).map([&](const Restored& restored) {
    if (restored.set_aside)
      fmt::print("{}: its ledger.db was damaged, and is now {}; what could be read of it is kept\n", data,
                 restored.set_aside->filename().string());
    const std::string files = restored.files == 0 ? ""
                                                  : fmt::format(" and {} files of closed days from {}",
                                                                restored.files, options.backup);
    fmt::print("{}: merged {} rows{}, of {} of the {} shards\n", data, restored.rows, files, restored.shards,
               kShards);
    const int code =
        restored.doubt.empty()
            ? kExitOk
            : unsure({fmt::format(
                  "{} may lack bytes, so restore an earlier backup as well. When it was made, {}",
                  options.backup, restored.doubt)});
    const size_t lacking = narrow_to_backup(options.backup, {}).value_or(Filter{}).left_out.count();
    if (lacking == 0) return code;
    return unsure(
        {fmt::format("{} lacks {} shards; restore an earlier backup as well", options.backup, lacking)});
  });
}

}  // namespace

LedgerAction add_backup(CLI::App& parent, LedgerOptions& options) {
  const auto own = std::make_shared<BackupOptions>();
  CLI::App* app =
      add_action(parent, "backup", "Copy the whole city's ledger into a folder or a file, while it runs",
                 "backups/ --upload s3:fleet-backups");
  app->add_option("file", own->out,
                  "A folder, with a slash at its end, to add what is new to; or one file to make")
      ->required();
  app->add_option("--upload", own->remote, "Then copy what is new in the folder to this remote of rclone's");
  add_query(*app, options);
  app->excludes(parent.get_option("--backup"));
  return {app, [own, &options] { return back_up(options, *own); }};
}

LedgerAction add_restore(CLI::App& parent, LedgerOptions& options) {
  const auto own = std::make_shared<RestoreOptions>();
  CLI::App* app = add_action(parent, "restore", "Merge a backup into the folder of a relay that is stopped",
                             "ledger-2027-01.db --site 0 --data data/relay-0");
  app->add_option("file", options.backup, "The backup, or a folder of them for its newest")
      ->required()
      ->transform(newest_backup());
  app->add_option("--site", options.site, "The relay's site")->required();
  app->add_option("--data", own->data, "The relay's folder")->required();
  app->add_flag("--own-shards", own->own_shards,
                "For a disk that cannot hold them all: only the shards that the city file or the folder "
                "gives this site");
  app->add_flag(
      "--of-this-fleet", own->of_this_fleet,
      "Take a file of the fleet that this one replaces. Or take one from before 0.7.0, which names no fleet, "
      "though it has another statement of a closed day");
  add_city(*app, options);
  return {app, [own, &options] { return restore(options, *own); }};
}

}  // namespace sidelink::cli
