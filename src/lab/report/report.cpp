#include "lab/report/report.h"

#include <absl/strings/str_replace.h>

#include "base/file.h"
#include "lab/record/run_info.h"

namespace sidelink::lab::report {
namespace {

#include "assets.inc"

std::string render(const check::Judgement& judgement) {
  const nlohmann::ordered_json data{{"summary", judgement.summary}, {"charts", judgement.charts}};
  // A scenario's name is the user's text, and must not be able to end the script element that holds it.
  const std::string text = absl::StrReplaceAll(data.dump(), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(assemble_page(kPage, kScript), {{"{{data}}", text}});
}

}  // namespace

std::string assemble_page(const char* page, const char* script) {
  return absl::StrReplaceAll(
      page, {{"{{look}}", kLook}, {"{{library}}", kLibrary}, {"{{script}}", std::string(kHelpers) + script}});
}

Result<check::Judgement> judge_and_report(const std::filesystem::path& folder, unsigned threads,
                                          const check::Onlooker& onlooker) {
  auto judgement = check::judge(folder, threads, onlooker);
  if (!judgement) return judgement;
  auto written = write_file_atomically(folder / record::kSummaryFile, judgement->summary.dump(2) + "\n");
  if (written) written = write_file_atomically(folder / record::kReportFile, render(*judgement));
  if (!written) return fail(written.error());
  return judgement;
}

}  // namespace sidelink::lab::report
