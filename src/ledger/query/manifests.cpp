#include "ledger/query/manifests.h"

namespace sidelink::ledger {

Result<std::vector<uint64_t>> weigh_statements(const Layout& layout, Shard shard,
                                               std::span<const Proposal> statements, const AskSite& ask,
                                               std::launch launch) {
  std::vector<uint64_t> weights(statements.size());
  // An answer adds up a car's day, so one question names statements of ascending days.
  for (size_t first = 0, end = 0; first < statements.size(); first = end) {
    Question question{.layout = layout.fingerprint(), .shard = shard, .launch = launch};
    Filter& filter = question.filter;
    filter.day_first = statements[first].day;
    for (; end < statements.size() && (end == first || statements[end].day > filter.day_last); ++end) {
      filter.day_last = statements[end].day;
      filter.closed.push_back(statements[end].id());
    }
    for (const Section section : {Section::kStatements, Section::kDetails}) {
      filter.section = section;
      Result<std::map<Day, uint64_t>> found = weigh_days(layout, question, ask);
      if (!found) return fail(found.error());
      for (size_t i = first; i < end; ++i) weights[i] += (*found)[statements[i].day];
    }
  }
  return weights;
}

Result<> check_statements(const Layout& layout, Shard shard, std::vector<Proposal> statements,
                          const AskSite& ask, std::launch launch) {
  const auto weight_due = [](const Proposal& each) { return each.manifest.value_or(Manifest{}).weight; };
  std::erase_if(statements, [&](const Proposal& each) { return weight_due(each) == 0; });
  const Result<std::vector<uint64_t>> weights = weigh_statements(layout, shard, statements, ask, launch);
  if (!weights) return fail(weights.error());
  for (size_t i = 0; i < statements.size(); ++i) {
    if ((*weights)[i] < weight_due(statements[i])) return fail(statement_missing(statements[i].day));
  }
  return {};
}

Error statement_missing(Day day) {
  return {
      fmt::format("the ledger cannot be sure: {} was closed, but part of its statement is missing. Start the "
                  "relays that have "
                  "it, or restore that day's archive",
                  to_string(day))};
}

}  // namespace sidelink::ledger
