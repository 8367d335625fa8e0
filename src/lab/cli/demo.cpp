// `sidelink demo`: two convoys, a blind corner and three relays on real processes, with a live page and a
// video.
#include "base/file.h"
#include "cli/lab.h"
#include "lab/cli/real_time.h"
#include "lab/demo/director.h"
#include "lab/demo/film.h"
#include "lab/demo/ledger_view.h"
#include "lab/report/report.h"
#include "lab/run/cores.h"

namespace sidelink::cli {
namespace {

using namespace lab::demo;

Result<int> conclude(const Settings& settings, Film& film, LivePage& page) {
  FinalBill bill;
  const auto judgement = lab::report::judge_and_report(
      settings.folder, 1, [&](const lab::check::Convoy& convoy) { bill.add(convoy, page); });
  if (!judgement) return fail(judgement.error());
  fmt::print("{}", judgement->verdict);
  const std::filesystem::path report = std::filesystem::absolute(settings.folder / lab::record::kReportFile);
  const std::filesystem::path video = std::filesystem::absolute(settings.folder / Film::kFile);
  const std::filesystem::path corner = std::filesystem::absolute(settings.folder / Film::kCornerFile);
  const Result<std::string> html = read_file(report);
  if (!html) return fail(html.error());
  page.show("verdict",
            {{"passed", judgement->passed},
             {"text", judgement->verdict},
             {"report", page.serve_report(*html)},
             {"files", fmt::format("The report is kept as {}, these four views as {}, and the corner as {}.",
                                   report.string(), video.string(), corner.string())}});
  const Result<uint64_t> left_out = film.finish();
  if (!left_out) return fail(left_out.error());
  fmt::print("Video:  {}\nCorner: {}\nReport: {}\n", video.string(), corner.string(), report.string());
  if (*left_out > 0)
    fmt::print("The machine was too busy to put {} of the frames in the video.\n", *left_out);
  page.wait_until_left();
  return judgement->passed ? kExitOk : kExitFailed;
}

Result<int> demo(const Settings& settings) {
  const Result<lab::Scenario> scenario = make_scenario(settings, lab::run::usable_cores().size());
  if (!scenario) return fail(scenario.error());
  const auto opened = LivePage::open(settings.port);
  if (!opened) return fail(opened.error());
  LivePage& page = **opened;
  page.show("picture", describe_picture(*scenario));

  std::optional<Film> film;
  const auto accompany = [&](node::EventLoop& loop, lab::run::Supervisor& run) {
    fmt::print(
        "{}\n\n    Watch it live at {}\n\nIt runs for {} s, or for up to {} s while that page is open.\n",
        describe_picture(*scenario), page.address(), settings.duration_s, scenario->duration_s);
    std::fflush(stdout);
    film.emplace(settings.folder, *scenario, page);
    return std::make_shared<Director>(loop, run, *scenario, settings, page);
  };
  const Result<bool> completed = run_in_real_time(
      *scenario, {.folder = settings.folder, .pictures = true, .open_ended = true}, accompany);
  std::error_code ignored;
  if (film) std::filesystem::remove_all(settings.folder / "views", ignored);
  if (!completed) return fail(completed.error());
  if (!*completed || !film) return kExitInterrupted;
  return conclude(settings, *film, page);
}

Action define(CLI::App& options) {
  const auto settings = std::make_shared<Settings>();
  options.add_option("--clip", settings->clip, "A video to stream in place of the drawn road");
  options.add_option("--out", settings->folder, "The folder for the video, the report and the records")
      ->capture_default_str();
  options.add_option("--port", settings->port, "The live page's port on loopback; by default a free one");
  options.add_option("--duration", settings->duration_s, "How many seconds it runs with nobody watching")
      ->check(CLI::Range(2, 3600))
      ->capture_default_str();
  options
      .add_option("--watched", settings->watched_s, "How many seconds it runs at most while its page is open")
      ->check(CLI::Range(0, 3600))
      ->capture_default_str();
  return [settings] { return demo(*settings); };
}

const Registration kRegistration({"demo", kDemoSummary, "sidelink demo --clip drive.mp4", define});

}  // namespace
}  // namespace sidelink::cli
