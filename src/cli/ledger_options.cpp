#include "cli/ledger_options.h"

#include "cli/operator_files.h"
#include "ledger/billing/statement.h"
#include "ledger/sqlite/backup.h"

namespace sidelink::cli {

using namespace ledger;

Result<Filter> filter_of(const LedgerOptions& options) {
  Filter filter;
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
  if (options.stream.empty()) return filter;
  return parse_stream(options.stream).map([&](StreamId stream) {
    filter.stream = stream;
    return filter;
  });
}

Result<QueryClient> client_of(const LedgerOptions& options) {
  return load_operator(options.city, options.identity).map([](const node::MemberFiles& member) {
    return QueryClient(*member.city, member.identity);
  });
}

int unsure(const Error& error) {
  fmt::print(stderr, "sidelink: {}\n", error.message);
  return kExitFailed;
}

// Bad input is an error, but a ledger that cannot be sure has an exit code of its own.
Result<int> with_bill(const LedgerOptions& options, const Grouping& grouping,
                      const std::function<Result<int>(const std::vector<BillLine>&)>& use) {
  const Result<Filter> filter = filter_of(options);
  if (!filter) return fail(filter.error());
  if (!options.backup.empty()) return bill_from_backup(options.backup, *filter, grouping).and_then(use);
  return client_of(options).and_then([&](const QueryClient& client) {
    const auto lines = client.bill(*filter, grouping);
    return lines ? use(*lines) : unsure(lines.error());
  });
}

Result<> print(const Sheet& sheet, const std::string& format) {
  const std::string text =
      render(sheet, format == "csv" ? Format::kCsv : (format == "json" ? Format::kJson : Format::kTable));
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0)
    return fail("cannot write the output: {}", std::strerror(errno));
  return {};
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
  app.add_option("--backup", options.backup, "Read this backup, and not the relays")
      ->check(CLI::ExistingFile);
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
