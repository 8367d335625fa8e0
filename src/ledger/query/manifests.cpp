#include "ledger/query/manifests.h"

#include "ledger/query/day_lines.h"

namespace sidelink::ledger {
namespace {

// Takes out those of which a majority has the file.
Result<> drop_filed(const Layout& layout, Shard shard, std::vector<Proposal>& statements,
                    const AskSite& ask) {
  if (statements.empty()) return {};
  const auto [first, last] = std::ranges::minmax(statements, {}, &Proposal::day);
  const Question have{layout.fingerprint(), shard, {first.day, last.day}, {}, Question::Want::kHave};
  return ask_majority(layout, have, ask).map([&](const std::vector<Answer>& answers) {
    std::erase_if(statements, [&](const Proposal& each) {
      return std::ranges::all_of(answers, [&](const Answer& answer) {
        const auto file = std::ranges::lower_bound(answer.files, each.id(), {}, &DayLabel::statement);
        return file != answer.files.end() && proves(*file, each);
      });
    });
  });
}

}  // namespace

Question about_statements(Question question, std::span<const Proposal> statements) {
  Filter& filter = question.filter;
  filter.section = Section::kStatements;
  std::tie(filter.day_first, filter.day_last) = std::pair(statements.front().day, statements.back().day);
  filter.closed.resize(statements.size());
  std::ranges::transform(statements, filter.closed.begin(), &Proposal::id);
  return question;
}

Result<std::vector<uint64_t>> weigh_statements(const Layout& layout, Shard shard,
                                               std::span<const Proposal> statements, const AskSite& ask) {
  std::vector<uint64_t> weights(statements.size());
  // An answer adds up a car's day, so one question names statements of ascending days.
  for (size_t first = 0, end = 0; first < statements.size(); first = end) {
    Question question{.layout = layout.fingerprint(), .shard = shard};
    Filter& filter = question.filter;
    filter.day_first = statements[first].day;
    for (; end < statements.size() && (end == first || statements[end].day > filter.day_last); ++end) {
      filter.day_last = statements[end].day;
      filter.closed.push_back(statements[end].id());
    }
    std::map<Day, uint64_t> stated;
    std::map<Day, uint64_t> detailed;
    const auto weigh = [&](Section section, std::map<Day, uint64_t>& days) {
      Question of_section = question;
      of_section.filter.section = section;
      return weigh_days(layout, of_section, ask).map([&](std::map<Day, uint64_t> found) {
        days = std::move(found);
      });
    };
    const Result<> weighed = side_by_side(layout, {[&] { return weigh(Section::kStatements, stated); },
                                                   [&] { return weigh(Section::kDetails, detailed); }});
    if (!weighed) return fail(weighed.error());
    for (size_t i = first; i < end; ++i) weights[i] = stated[statements[i].day] + detailed[statements[i].day];
  }
  return weights;
}

Result<> check_statements(const Layout& layout, Shard shard, std::vector<Proposal> statements,
                          const AskSite& ask) {
  const auto weight_due = [](const Proposal& each) { return each.manifest.value_or(Manifest{}).weight; };
  std::erase_if(statements, [&](const Proposal& each) { return weight_due(each) == 0; });
  if (Result<> asked = drop_filed(layout, shard, statements, ask); !asked) return asked;
  const Result<std::vector<uint64_t>> weights = weigh_statements(layout, shard, statements, ask);
  if (!weights) return fail(weights.error());
  for (size_t i = 0; i < statements.size(); ++i) {
    if ((*weights)[i] < weight_due(statements[i])) return fail(statement_missing(statements[i].day));
  }
  return {};
}

Result<> WholeStatements::check(const Layout& layout, Shard shard, std::vector<Proposal> statements,
                                const AskSite& ask) {
  const std::scoped_lock lock(turn_);
  std::erase_if(statements, [&](const Proposal& each) { return passed_.contains(each.id()); });
  return check_statements(layout, shard, statements, ask).map([&] {
    for (const Proposal& each : statements) passed_.emplace(each.id(), each);
  });
}

Result<> WholeStatements::check_again(const Layout& layout, Shard shard, const AskSite& ask) {
  const std::scoped_lock lock(turn_);
  std::vector<Proposal> statements;
  statements.reserve(passed_.size());
  for (const auto& [id, each] : passed_) statements.push_back(each);
  return check_statements(layout, shard, std::move(statements), ask);
}

Error statement_missing(Day day) {
  return {
      fmt::format("the ledger cannot be sure: {} was closed, but part of its statement is missing. Start the "
                  "relays that have "
                  "it, or restore that day's archive",
                  to_string(day))};
}

}  // namespace sidelink::ledger
