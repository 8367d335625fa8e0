// Answers that are read from the ledger when they are asked for.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>

#include "base/number.h"
#include "console/answers.h"
#include "console/hours.h"
#include "ledger/rows/closed_days.h"
#include "wire/month.h"

namespace sidelink::console {
namespace {

using ledger::BillLine;

constexpr Duration kPatience = 700ms;
constexpr uint64_t kRowsUsual = 1000;

struct Cursor {
  uint64_t bill = 0;
  uint64_t line = 0;
};

// It names the days too, since the default ones change at midnight.
std::string next_of(const Asked& asked, const Bills::Job& job, uint64_t line) {
  return asked.path + asked.query.with({{"from", ledger::to_string(job.filter.day_first)},
                                        {"to", ledger::to_string(job.filter.day_last)},
                                        {"cursor", fmt::format("{:x}.{}", job.id, line)}});
}

std::optional<Cursor> read_cursor(Query& query) {
  const std::optional<std::string> text = query.text("cursor");
  if (!text) return {};
  const size_t dot = text->find('.');
  const auto bill = parse_number<uint64_t>(text->substr(0, dot), 16);
  const auto line = parse_number<uint64_t>(text->substr(dot + 1));
  if (dot != std::string::npos && bill && line) return Cursor{*bill, *line};
  query.reject("cursor", "is not one that this console gave");
  return {};
}

ledger::Grouping read_grouping(Query& query) {
  std::set<std::string> fields = absl::StrSplit(query.text("by").value_or("car"), ',');
  const auto by = [&](const char* field) { return fields.erase(field) > 0; };
  const ledger::Grouping grouping{by("car"), by("stream"), by("site"), by("day"), by("month")};
  if (!fields.empty())
    query.reject("by", fmt::format("'{}' is none of car, stream, site, day, month", *fields.begin()));
  return grouping;
}

using Page = std::function<Answer(const Bills::Job&, const HeldBill&, uint64_t first_line)>;

// Begins that bill, or finds the one that the cursor names, and gives a page of it once it has been read.
Answer with_bill(const Asked& asked, const ledger::Filter& filter, const ledger::Grouping& by,
                 const Page& page, bool by_sender = false) {
  const std::optional<Cursor> cursor = read_cursor(asked.query);
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const std::string question = fmt::format(
      "{} {} {} {} {}{}{}{}{}{}", ledger::to_string(filter.day_first), ledger::to_string(filter.day_last),
      filter.car ? int64_t{raw(*filter.car)} : -1, filter.site ? raw(*filter.site) : -1, by.car, by.stream,
      by.site, by.day, by.month, by_sender);
  const std::optional<Bills::Job> job = cursor ? asked.bills.find(cursor->bill, asked.picture.now)
                                               : asked.bills.begin({.question = question,
                                                                    .filter = filter,
                                                                    .grouping = by,
                                                                    .by_sender = by_sender,
                                                                    .as_of = asked.picture.now});
  if (job && job->question != question) return refusal(400, "cursor: is that of another question");
  if (!job && cursor) return refusal(410, "that bill is no longer held; ask again without the cursor");
  if (!job) return refusal(429, "too many bills are being read already; ask again shortly");
  const uint64_t line = cursor ? cursor->line : 0;
  if (!job->await(kPatience)) return Json{{"reading", true}, {"next", next_of(asked, *job, line)}};
  const Result<HeldBill>& bill = job->bill.get();
  if (!bill) return refusal(503, bill.error().message);
  return page(*job, *bill, line).map([&](const Json& body) {
    const Json head{{"from", ledger::to_string(job->filter.day_first)},
                    {"to", ledger::to_string(job->filter.day_last)}};
    return joined(joined(sureness_of_ledger(job->as_of, bill->warning()).json(), head), body);
  });
}

Json json_of(const Timeline& timeline, const Picture& picture) {
  Json hours = Json::array();
  for (const auto& [hour, sum] : timeline.hours)
    hours.push_back(
        joined({{"hour", text_of(hour)}, {"shared_out", sum.shared_out}}, video_figures(sum.video)));
  Json views = Json::array();
  for (const Timeline::View& view : timeline.views)
    views.push_back(
        joined({{"began", text_of(view.began)},
                {"ended", text_of(view.ended)},
                {"site", view.site == kNoSite ? Json() : Json(raw(view.site))},
                {"site_name", name_of_site(picture, view.site)},
                {"stream", view.stream ? Json(fmt::format("s{:016x}", raw(*view.stream))) : Json()}},
               video_figures(view.video)));
  return {
      {"untimed", video_figures(timeline.untimed)}, {"rows", std::move(hours)}, {"views", std::move(views)}};
}

}  // namespace

Answer answer_bill(const Asked& asked) {
  Query& query = asked.query;
  const wire::Month month = wire::month_of(asked.picture.now);
  const ledger::Period period = query.period({first_day(month), first_day(after(month)) - ledger::kOneDay});
  ledger::Filter filter{.day_first = period.first, .day_last = period.last};
  if (const auto car = query.number("car", 0, UINT32_MAX)) filter.car = static_cast<CarId>(*car);
  if (const auto site = query.number("site", 0, raw(kNoSite) - 1)) filter.site = static_cast<SiteId>(*site);
  const bool video = query.choice("video", {"false", "true"}) == "true";
  const uint64_t limit = query.number("limit", 1, kRowsMax).value_or(kRowsUsual);
  const auto page = [&](const Bills::Job& job, const HeldBill& bill, uint64_t first) -> Answer {
    const Result<std::vector<BillLine>> lines = bill.lines(first, limit);
    if (!lines) return refusal(500, lines.error().message);
    const ledger::StatementForm form{job.grouping, asked.picture.settings->price_per_gb()};
    const ledger::Sheet frame = form.frame(bill.total());
    const auto row_of = [&](const BillLine& line, const std::vector<ledger::Cell>& cells) {
      return joined(object_of(frame.columns, cells), video ? video_figures(line.video) : Json::object());
    };
    Json rows = Json::array();
    for (const BillLine& line : *lines) {
      Json& row = rows.emplace_back(row_of(line, form.row(line)));
      if (job.grouping.site) row["site_name"] = name_of_site(asked.picture, line.site);
    }
    const uint64_t end = first + lines->size();
    return Json{{"count", bill.size()},
                {"first", next_of(asked, job, 0)},
                {"next", end < bill.size() ? Json(next_of(asked, job, end)) : Json()},
                {"total", row_of(bill.total(), frame.total)},
                {"rows", std::move(rows)}};
  };
  return with_bill(asked, filter, read_grouping(query), page);
}

Answer answer_senders(const Asked& asked) {
  const Month& month = asked.month();
  const bool by_group = asked.query.choice("by", {"group", "release"}) == "group";
  const Day today = day_of(asked.picture.now);
  const ledger::Period period = asked.query.period({today, today});
  const auto page = [&](const Bills::Job&, const HeldBill& bill, uint64_t) -> Answer {
    std::map<std::string, Members> members = by_group ? month.groups : month.releases;
    std::map<std::string, Usage> sums;
    for (uint64_t first = 0; first < bill.size(); first += kRowsMax) {
      const Result<std::vector<BillLine>> lines = bill.lines(first, kRowsMax);
      if (!lines) return refusal(500, lines.error().message);
      for (const BillLine& line : *lines) {
        for (const std::string& name :
             by_group ? month.settings->groups_of(line.car) : std::vector{month.release_of(line.car)})
          sums[name] += usage_of(line);
      }
    }
    for (const auto& [name, sum] : sums) members.try_emplace(name);
    const Usage whole = usage_of(bill.total());
    Json rows = Json::array();
    for (const auto& [name, cars] : members) rows.push_back(split_row(month, name, &cars, sums[name], whole));
    return Json{{"total", split_row(month, {}, &month.fleet, whole, whole)}, {"rows", std::move(rows)}};
  };
  return with_bill(asked, {.day_first = period.first, .day_last = period.last}, {.site = false, .day = false},
                   page, true);
}

Answer answer_hours(const Asked& asked) {
  const Day today = day_of(asked.picture.now);
  const ledger::Period period = asked.query.period({today, today});
  if (period.last - period.first >= kTimelineMax)
    asked.query.reject("from", fmt::format("at most {} days can be asked for at once", kTimelineMax.count()));
  const ledger::Filter filter{.day_first = period.first, .day_last = period.last, .car = CarId{asked.number}};
  return with_bill(asked, filter, {}, [&](const Bills::Job&, const HeldBill& bill, uint64_t) -> Answer {
    const Result<std::vector<BillLine>> lines = bill.lines(0, bill.size());
    if (!lines) return refusal(500, lines.error().message);
    return json_of(timeline_of(*lines), asked.picture);
  });
}

}  // namespace sidelink::console
