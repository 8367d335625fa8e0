// How `run`, `sim` and `check` all end.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "lab/check/check.h"

namespace sidelink::lab::report {

// Fills in a page's {{look}}, {{library}} and {{script}}, so that it needs no other file.
std::string assemble_page(const char* page, const char* script);

// Judges the records in the folder, and leaves summary.json and report.html there. The caller prints the
// verdict.
Result<check::Judgement> judge_and_report(const std::filesystem::path& folder, unsigned threads = 0,
                                          const check::Onlooker& onlooker = {});

}  // namespace sidelink::lab::report
