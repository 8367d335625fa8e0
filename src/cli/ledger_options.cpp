#include "cli/ledger_options.h"

#include <fmt/format.h>

#include "cli/operator_files.h"
#include "cli/sureness.h"
#include "ledger/billing/sliced_bill.h"
#include "ledger/query/read.h"
#include "ledger/query/silent_sites.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/backup_folder.h"
#include "wire/city_file.h"

namespace sidelink::cli {

using namespace ledger;

namespace {

struct Source {
  Layout layout;
  AskSite ask;
  size_t threads = 1;
  bool is_file = false;  // then a failure to read is bad input, and not an unsure ledger
  Witnesses witnesses{};
  std::string doubt{};  // of any bill from it
  Lacking lacking{};
};

// Gives the bill's warning. `keep` gets its lines, and any before a call of `begin` do not count.
Result<std::string> read_once(const Source& source, const Filter& filter, const Grouping& grouping,
                              const std::function<void()>& begin, const LineSink& keep) {
  const auto read = [&](const AskSite& ask) {
    begin();
    return read_bill_in_slices(source.layout, filter, grouping, ask, keep, source.threads);
  };
  const Result<Verdict> verdict =
      judge_bill(source.witnesses, source.layout, source.ask, filter, read, source.threads);
  if (!verdict) return fail(verdict.error());
  // A backup that overlapped a close has the right totals, and can never be finished.
  if (const Result<> alike = verdict->closed_alike(); !alike && !source.is_file) return fail(alike.error());
  return source.doubt.empty() ? verdict->warning() : source.doubt;
}

Result<int> read_and_use(Source source, const Filter& filter, const Grouping& grouping, const BillUse& use) {
  std::optional<WholeBill> read;
  Result<> kept;
  const auto keep = [&](const std::vector<BillLine>& lines) {
    return kept = kept.and_then([&] { return read->lines.add(lines); });
  };
  const auto attempt = [&](const Filter& rest) {
    const auto begin = [&] { read.emplace(WholeBill{BillSpool(grouping), {}, rest.left_out}); };
    return read_once(source, rest, grouping, begin, keep).map([&](const std::string& warning) {
      read->warning = joined(source.lacking.warning(), warning);
    });
  };
  const Result<> done = source.is_file
                            ? attempt(filter)
                            : source.lacking.go_on_without(source.layout, source.ask, filter, attempt);
  if (!kept) return fail(kept.error());
  if (!done) return source.is_file ? Result<int>(fail(done.error())) : unsure(done.error());
  WholeBill& bill = read.value();
  if (bill.warning.empty()) return use(bill);
  fmt::print(stderr, "sidelink: the ledger cannot be sure: {}\n", bill.warning);
  return use(bill).map([](int code) { return code == kExitOk ? kExitFailed : code; });
}

Format format_named(const std::string& name) {
  return name == "csv" ? Format::kCsv : (name == "json" ? Format::kJson : Format::kTable);
}

Result<> output_fails() { return fail("cannot write the output: {}", std::strerror(errno)); }

Result<> write_output(std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stdout) == text.size() ? Result<>() : output_fails();
}

Result<> flush_output() { return std::fflush(stdout) == 0 ? Result<>() : output_fails(); }

}  // namespace

Result<Filter> filter_of(const LedgerOptions& options) {
  Filter filter{.lines_max = options.lines_max};
  for (const std::string* text : {&options.period, &options.from, &options.to}) {
    if (text->empty()) continue;
    const Result<Period> period = parse_period(*text);
    if (!period) return fail(period.error());
    if (text != &options.to) filter.day_first = period->first;
    if (text != &options.from) filter.day_last = period->last;
  }
  if (filter.day_first > filter.day_last)
    return fail("--from {} comes after --to {}", options.from, options.to);
  if (options.car) filter.car = CarId{*options.car};
  if (options.site) filter.site = SiteId{*options.site};
  if (!options.stream.empty()) {
    const Result<StreamId> stream = parse_stream(options.stream);
    if (!stream) return fail(stream.error());
    filter.stream = *stream;
  }
  return options.backup.empty() ? filter : narrow_to_backup(options.backup, filter);
}

int unsure(const Error& error) {
  fmt::print(stderr, "sidelink: {}\n", error.message);
  return kExitFailed;
}

Result<int> with_bill(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                      const Lacking& lacking, const Filter& filter, const Grouping& grouping,
                      const BillUse& use) {
  return read_and_use({layout, ask, kShardThreads, false, witnesses, {}, lacking}, filter, grouping, use);
}

Result<int> with_bill(const LedgerOptions& options, const Grouping& grouping, const BillUse& use) {
  const Result<Filter> filter = filter_of(options);
  if (!filter) return fail(filter.error());
  if (options.backup.empty())
    return load_operator(options.city, options.identity).and_then([&](const node::MemberFiles& member) {
      const QueryClient client(*member.city, member.identity);
      std::future<std::string> cut_off;
      if (options.names_sites && !options.car)
        cut_off = std::async(kAsideIfPossible, name_sites_cut_off, std::cref(member));
      SilentSites silent;
      Result<int> code = with_bill(client.layout(), silent.asking_last(client.ask()),
                                   witnesses_of(options.city, member.identity.credential),
                                   Lacking(options.city), *filter, grouping, use);
      if (const std::string note = cut_off.valid() ? cut_off.get() : ""; !note.empty())
        fmt::print(stderr, "sidelink: {}\n", note);
      return code;
    });
  Lacking lacking;
  if (!filter->car || filter->left_out[shard_of(*filter->car)])
    lacking.add(filter->left_out, "too few of their homes answered when the backup was made");
  return open_backup(options.backup, *filter).and_then([&](const AskSite& ask) {
    return doubt_of_backup(options.backup).and_then([&](const std::string& doubt) {
      return read_and_use(
          {.layout = lone_layout(), .ask = ask, .is_file = true, .doubt = doubt, .lacking = lacking}, *filter,
          grouping, use);
    });
  });
}

Result<> print(const Sheet& sheet, const std::string& format) {
  return write_output(render(sheet, format_named(format))).and_then(flush_output);
}

Result<> print(WholeBill& bill, const StatementForm& form, const std::string& format) {
  Sheet frame = form.frame(bill.lines.total());
  frame.warning = bill.warning;
  const auto rows = [&](const CellsVisitor& visit) {
    return bill.lines.for_each([&](const BillLine& line) { return visit(form.row(line)); });
  };
  return write_sheet(frame, rows, format_named(format), write_output).and_then(flush_output);
}

// CLI11's own range check lets "nan" through.
CLI::Validator between(double low, double high) {
  const auto check = [=](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= low && value <= high ? std::string()
                                         : fmt::format("{} is not from {} to {}", text, low, high);
  };
  return {check, ""};
}

CLI::Validator newest_backup() {
  const auto find = [](std::string& path) {
    const Result<std::filesystem::path> backup = backup_at(path);
    return backup ? CLI::ExistingFile(path = *backup) : backup.error().message;
  };
  return {find, "PATH"};
}

void add_city(CLI::App& app, LedgerOptions& options) {
  app.add_option("--city", options.city, "The city file")->capture_default_str();
}

void add_operator(CLI::App& app, LedgerOptions& options) {
  add_city(app, options);
  app.add_option("--identity", options.identity, "An operator's identity file")->capture_default_str();
}

void add_query(CLI::App& app, LedgerOptions& options) {
  add_operator(app, options);
  CLI::Option* period = app.add_option("--period,--month,--day", options.period,
                                       "Only this UTC month (2027-01) or day (2027-01-05)");
  app.add_option("--from", options.from, "From this day or month on")->excludes(period);
  app.add_option("--to", options.to, "Up to this day or month, included")->excludes(period);
}

void add_report(CLI::App& app, LedgerOptions& options) {
  add_query(app, options);
  app.add_option("--backup", options.backup, "Read this backup, or a folder's newest, and not the relays")
      ->transform(newest_backup());
  add_format(app, options);
}

void add_format(CLI::App& app, LedgerOptions& options) {
  app.add_option("--format", options.format)
      ->check(CLI::IsMember({"table", "csv", "json"}))
      ->capture_default_str();
}

CLI::App* add_action(CLI::App& app, const char* name, const char* summary, const char* example) {
  return app.add_subcommand(name, summary)
      ->footer(fmt::format("Example:\n  sidelink ledger {} {}", name, example));
}

}  // namespace sidelink::cli
