// `sidelink check`: judges a run's records again.
#include <iostream>

#include "cli/command.h"
#include "cli/lab.h"
#include "lab/record/listing.h"
#include "lab/report/report.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::string folder;
  std::string part;
  std::optional<uint32_t> listed;
  unsigned threads = 0;
};

Result<int> check(const Options& options) {
  if (options.listed)
    return lab::record::list_convoy(options.folder, *options.listed, std::cout).map([] { return kExitOk; });
  if (!options.part.empty())
    return lab::check::judge_part(options.folder, options.part, options.threads).map([] { return kExitOk; });
  const auto judgement = lab::report::judge_and_report(options.folder, options.threads);
  if (!judgement) return fail(judgement.error());
  fmt::print("{}", judgement->verdict);
  return judgement->passed ? kExitOk : kExitFailed;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIR", options->folder, "The --out folder of `sidelink run` or `sidelink sim`")->required();
  app.add_option(
      "--part", options->part,
      "For runs on several machines: give no verdict, but reduce this machine's records to a small "
      "FILE.tally. Checking a folder with run.json and every machine's file gives the verdict");
  app.add_option("--list", options->listed,
                 "Give no verdict, but print the records of this convoy, as JSON lines")
      ->excludes("--part");
  app.add_option("--threads", options->threads, "How many convoys to check at once (default: one a core)")
      ->check(CLI::Range(1, 1024));
  return [options] { return check(*options); };
}

const Registration kCheck({"check", kCheckSummary, "sidelink check out/street", define});

}  // namespace
}  // namespace sidelink::cli
