#include "ledger/billing/bills_seen.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/file.h"
#include "base/random.h"
#include "ledger/billing/sliced_bill.h"
#include "ledger/billing/statement.h"
#include "ledger/query/doubts.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/read.h"
#include "wire/keys.h"

namespace sidelink::ledger {
namespace {

constexpr std::string_view kHeading =
    "# Bytes that `sidelink ledger` has seen, by day and shard. A bill with fewer is unsure.\n";
constexpr std::string_view kStreamsWord = "streams";
constexpr std::string_view kLegsWord = "legs";
constexpr std::string_view kCarsWord = "cars";
constexpr std::string_view kAdjustmentsWord = "adjustments";

// A loss is hidden only if all that it touched has grown since, which more lines than this make unlikely.
constexpr size_t kStreamsKeptByLegMax = 64;

constexpr uint64_t kLegsAtOnce = 2000;  // for each of many threads

// Long enough for a fleet that closes each month, and a bound for one that never does.
constexpr std::chrono::days kCarsKeptFor{62};
constexpr std::chrono::days kCarsReadAtOnce{8};

// Yesterday may be today by the cars' clocks.
bool is_running(Day day, Day today) { return day >= today - kOneDay; }

uint64_t own_bytes(const BillLine& line) { return line.billed.total() - line.adjustment; }
uint64_t lack(uint64_t before, uint64_t now) { return before - std::min(before, now); }
uint64_t name_of(const BillLine& line, bool by_leg) {
  const uint64_t stream = mix(mix(raw(line.stream)) + raw(line.car));
  return by_leg ? mix(stream + raw(line.site)) : stream;
}

// It is the file's first line, so that a file which is cut short still has it.
std::string checksum_line(std::string_view rest) {
  return fmt::format("sha256 {:02x}\n", fmt::join(wire::sha256(bytes_of(rest)), ""));
}

auto within(const Filter& filter, auto& days) {
  return std::ranges::subrange(days.lower_bound(filter.day_first), days.upper_bound(filter.day_last));
}

uint64_t made(const Proposal& statement) {
  return statement.manifest.value_or(Manifest{}).made.time_since_epoch().count();
}

// How much more this run of closed days bills for dated entries than the statements that stood at that time.
// A day that was open then counts with its adjustments, if it follows one that was closed again.
Result<int64_t> read_gain(const Layout& layout, Shard shard, const ClosedDays& days,
                          std::span<const Proposal> run, uint64_t as_of, const AskSite& ask) {
  int64_t gain = 0;
  const auto add = [&](const Proposal& statement, int sign, bool only_adjustments) {
    const Filter rows_of{.day_first = statement.day,
                         .day_last = statement.day,
                         .section = Section::kStatements,
                         .closed = {statement.id()}};
    return read_rows(layout, {layout.fingerprint(), shard, rows_of}, ask, [&](const std::vector<Row>& rows) {
      for (const Row& row : rows) {
        for (const BillLine& line : unpack_statement(row)) {
          if (is_adjustment(line) ? is_plausible(day_of(line.stream)) : !only_adjustments)
            gain += sign * static_cast<int64_t>(line.billed.total());
        }
      }
      return Result<>();
    });
  };
  bool closed_again = false;
  for (const Proposal& standing : run) {
    if (made(standing) <= as_of) continue;
    std::vector<Proposal> older = days.rivals(standing.day, standing.day);
    std::erase_if(older, [&](const Proposal& rival) { return made(rival) > as_of; });
    closed_again |= !older.empty();
    Result<> read = closed_again ? add(standing, 1, older.empty()) : Result<>();
    if (read && !older.empty()) read = add(std::ranges::max(older, {}, made), -1, false);
    if (!read) return fail(read.error());
  }
  return gain;
}

}  // namespace

// A user who may not look into the folder has noted nothing there.
Result<BillsSeen> BillsSeen::load(const std::filesystem::path& path) {
  BillsSeen seen;
  if (std::error_code error; !std::filesystem::exists(path, error) && !is_disk_fault(error.value()))
    return seen;
  const Result<std::string> text = read_file(path);
  if (!text) return fail(text.error());
  // The first files began with the heading, and had no checksum.
  const size_t heading = text->find(kHeading);
  const std::string_view rest = std::string_view(*text).substr(std::min(heading, text->size()));
  if (rest.empty() || (heading > 0 && text->substr(0, heading) != checksum_line(rest)))
    return fail("{}: it is damaged", path.string());
  for (const absl::string_view line :
       absl::StrSplit(absl::ClippedSubstr(*text, heading + kHeading.size()), '\n', absl::SkipEmpty())) {
    if (!seen.parse(absl::StrSplit(line, ' '))) return fail("{}: it is damaged", path.string());
  }
  return seen;
}

bool BillsSeen::parse(const std::vector<std::string>& words) {
  const std::string& kind = words.front();
  const size_t date =
      kind == kStreamsWord || kind == kLegsWord || kind == kCarsWord || kind == kAdjustmentsWord ? 1 : 0;
  if (words.size() < date + 2) return false;
  const Result<Period> day = parse_period(words[date]);
  if (!day) return false;
  std::vector<uint64_t> numbers;
  for (const std::string& word : std::span(words).subspan(date + 1)) {
    if (!absl::SimpleAtoi(word, &numbers.emplace_back())) return false;
  }
  if (date == 0) {
    if (numbers.size() != kShards) return false;
    for (size_t shard = 0; shard < kShards; ++shard) {
      if (numbers[shard] > 0) shards_[shard][day->first].bytes = numbers[shard];
    }
    return true;
  }
  if (numbers[0] >= kShards) return false;
  Figures& figures = shards_[numbers[0]][day->first];
  if (kind == kAdjustmentsWord) {
    if (numbers.size() != 4) return false;
    std::tie(figures.adjustments, figures.undated, figures.as_of) =
        std::tie(numbers[1], numbers[2], numbers[3]);
    return true;
  }
  figures.by_leg |= kind == kLegsWord;
  Streams& pairs = kind == kCarsWord ? figures.cars : figures.streams;
  for (size_t i = 1; i + 1 < numbers.size(); i += 2) pairs.emplace_back(numbers[i], numbers[i + 1]);
  return numbers.size() % 2 == 1;
}

std::string BillsSeen::text() const {
  std::map<Day, std::array<uint64_t, kShards>> totals;
  std::string text(kHeading);
  const auto out = std::back_inserter(text);
  const auto put_pairs = [&](std::string_view kind, Day day, size_t shard, const Streams& pairs) {
    if (pairs.empty()) return;
    fmt::format_to(out, "{} {} {}", kind, to_string(day), shard);
    for (const auto& [name, bytes] : pairs) fmt::format_to(out, " {} {}", name, bytes);
    text += '\n';
  };
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const auto& [day, figures] : shards_[shard]) {
      if (figures.bytes > 0) totals[day][shard] = figures.bytes;
      if (figures.adjustments + figures.undated > 0)
        fmt::format_to(out, "{} {} {} {} {} {}\n", kAdjustmentsWord, to_string(day), shard,
                       figures.adjustments, figures.undated, figures.as_of);
      put_pairs(figures.by_leg ? kLegsWord : kStreamsWord, day, shard, figures.streams);
      put_pairs(kCarsWord, day, shard, figures.cars);
    }
  }
  for (const auto& [day, bytes] : totals)
    fmt::format_to(out, "{} {}\n", to_string(day), fmt::join(bytes, " "));
  return checksum_line(text) + text;
}

Result<> BillsSeen::save(const std::filesystem::path& path) const {
  Result<BillsSeen> all = load(path);
  if (!all) return fail(all.error());
  bool changed = false;
  const auto raise = [&](uint64_t& known, uint64_t bytes) {
    changed |= std::exchange(known, std::max(known, bytes)) < bytes;
  };
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const auto& [day, figures] : shards_[shard]) {
      Figures& known = all->shards_[shard][day];
      raise(known.bytes, figures.bytes);
      raise(known.undated, figures.undated);
      // No figure is lowered for bytes that have moved, since this bill may not have the day that they went
      // to.
      if (figures.restated == 0) {
        if (figures.adjustments > 0) raise(known.as_of, figures.as_of);
        raise(known.adjustments, figures.adjustments);
      } else if (figures.as_of == known.as_of) {
        raise(known.adjustments,
              std::max<int64_t>(static_cast<int64_t>(figures.adjustments) + figures.restated, 0));
      }
      // A bill that was read earlier can be noted later.
      if (figures.bytes + figures.later_bytes >= known.bytes)
        changed |= std::exchange(known.cars, figures.cars) != figures.cars;
      if (figures.streams_read && figures.bytes == known.bytes) {
        changed |= std::exchange(known.streams, figures.streams) != figures.streams;
        known.by_leg = figures.by_leg;
      }
    }
  }
  return changed ? write_file_atomically(path, all->text()) : Result<>();
}

void BillsSeen::add(const BillLine& line) {
  if (!is_plausible(line.day)) return;
  Figures& figures = shards_[shard_of(line.car)][line.day];
  figures.bytes += own_bytes(line);
  figures.adjustments += line.adjustment;
  figures.open |= line.open > 0;
}

Result<> BillsSeen::read_totals(const Layout& layout, const Filter& filter, const AskSite& ask,
                                size_t threads) {
  const Filter days{.day_first = filter.day_first, .day_last = filter.day_last, .shard = filter.only_shard()};
  const Grouping by_car_and_day{.stream = false, .site = false};
  const auto keep = [&](const std::vector<BillLine>& lines) {
    for (const BillLine& line : lines) add(line);
    return Result<>();
  };
  return read_bill_in_slices(layout, days, by_car_and_day, ask, keep, threads);
}

const BillsSeen::Figures& BillsSeen::figures_of(Shard shard, Day day) const {
  static const Figures kNone;
  const auto found = shards_[shard].find(day);
  return found == shards_[shard].end() ? kNone : found->second;
}

// Each thread touches only its own shard's figures.
Result<> BillsSeen::read_details(const BillsSeen& earlier, Day today, const Layout& layout,
                                 const Filter& filter, const AskSite& ask, size_t threads) {
  return for_each_shard(filter, threads, [&](Shard shard) {
    return read_shard_details(earlier, today, layout, filter, shard, ask);
  });
}

Result<> BillsSeen::read_shard_details(const BillsSeen& earlier, Day today, const Layout& layout,
                                       const Filter& filter, Shard shard, const AskSite& ask) {
  Days& days = shards_[shard];
  for (const auto& [day, before] : within(filter, earlier.shards_[shard])) days.try_emplace(day);
  std::vector<Day> with_undated, short_days;
  for (auto& [day, figures] : within(filter, days)) {
    const Figures& before = earlier.figures_of(shard, day);
    const bool running = figures.open && is_running(day, today);
    bool undated_due = false;
    if (running || !before.streams.empty() || (figures.open && figures.adjustments > 0)) {
      Question question{layout.fingerprint(), shard, {day, day}, {.site = false}};
      const Result<std::vector<BillLine>> lines = read_shard_bill(layout, question, ask);
      if (!lines) return fail(lines.error());
      undated_due = figures.take_adjustments(*lines);
      if (Result<> read = figures.read_streams(*lines, before, running, layout, question, ask); !read)
        return read;
    }
    if (undated_due || before.undated > 0) with_undated.push_back(day);
  }
  if (Result<> read = read_cars(earlier, today, layout, filter, shard, ask); !read) return read;
  if (Result<> read = read_what_was_restated(earlier, layout, filter, shard, ask); !read) return read;
  for (const auto& [day, figures] : within(filter, days)) {
    const Figures& before = earlier.figures_of(shard, day);
    if (!figures.open && figures.lack_of_bytes(before) + figures.lack_of_adjustments(before) > 0)
      short_days.push_back(day);
  }
  const Result<uint64_t> undated = with_undated.empty() ? 0 : read_undated_bytes(layout, shard, ask);
  if (!undated) return fail(undated.error());
  for (const Day day : with_undated) days[day].undated = *undated;
  return short_days.empty() ? Result<>() : read_what_moved_on(earlier, short_days, layout, shard, ask);
}

// A day whose total is still the same to the byte is not read again.
Result<> BillsSeen::read_cars(const BillsSeen& earlier, Day today, const Layout& layout, const Filter& filter,
                              Shard shard, const AskSite& ask) {
  const auto keeps = [&](Day day) {
    return figures_of(shard, day).open && !is_running(day, today) && day >= today - kCarsKeptFor;
  };
  std::map<Day, std::map<uint64_t, uint64_t>> changed;
  for (auto& [day, figures] : within(filter, shards_[shard])) {
    const Figures& before = earlier.figures_of(shard, day);
    if (before.cars.empty() ? keeps(day) && figures.bytes > 0 : figures.bytes != before.bytes) {
      changed.try_emplace(day);
    } else if (keeps(day)) {
      figures.cars = before.cars;
    }
  }
  for (auto first = changed.begin(); first != changed.end();) {
    const auto end = changed.lower_bound(first->first + kCarsReadAtOnce);
    const Question question{
        layout.fingerprint(), shard, {first->first, std::prev(end)->first}, {.stream = false, .site = false}};
    const Result<std::vector<BillLine>> lines = read_shard_bill(layout, question, ask);
    if (!lines) return fail(lines.error());
    for (const BillLine& line : *lines) {
      if (changed.contains(line.day) && own_bytes(line) > 0)
        changed[line.day][raw(line.car)] += own_bytes(line);
    }
    first = end;
  }
  for (auto& [day, cars] : changed) {
    Figures& figures = shards_[shard][day];
    if (keeps(day)) figures.cars.assign(cars.begin(), cars.end());
    for (const auto& [car, kept] : earlier.figures_of(shard, day).cars) {
      if (const uint64_t lacking = lack(kept, cars[car])) figures.lacking_in_cars[car] = lacking;
    }
  }
  return {};
}

Result<> BillsSeen::read_what_was_restated(const BillsSeen& earlier, const Layout& layout,
                                           const Filter& filter, Shard shard, const AskSite& ask) {
  std::optional<ClosedDays> closed;
  for (auto& [day, figures] : within(filter, shards_[shard])) {
    const Figures& before = earlier.figures_of(shard, day);
    if (figures.adjustments + before.adjustments == 0) continue;
    if (!closed) {
      Result<ClosedDays> read = read_closed_days(layout, shard, ask);
      if (!read) return fail(read.error());
      closed = std::move(*read);
    }
    const std::vector<Proposal> run = closed->standing(closed->previous_open(day - kOneDay), day - kOneDay);
    for (const Proposal& each : run) figures.as_of = std::max(figures.as_of, made(each));
    if (before.adjustments == 0) continue;
    const Result<int64_t> gain = read_gain(layout, shard, *closed, run, before.as_of, ask);
    if (!gain) return fail(gain.error());
    figures.restated = *gain;
    if (*gain != 0) figures.as_of = before.as_of;
  }
  return {};
}

Result<> BillsSeen::read_what_moved_on(const BillsSeen& earlier, const std::vector<Day>& short_days,
                                       const Layout& layout, Shard shard, const AskSite& ask) {
  return read_adjustments_after(layout, shard, short_days.front(), ask, [&](const BillLine& line) {
    const Day own = day_of(line.stream);
    for (auto day = std::ranges::lower_bound(short_days, is_plausible(own) ? own : Day{});
         day != short_days.end() && *day < line.day; ++day) {
      Figures& figures = shards_[shard][*day];
      (*day == own ? figures.later_bytes : figures.later_adjustments) += line.billed.total();
      const auto car = figures.lacking_in_cars.find(raw(line.car));
      if (*day == own && car != figures.lacking_in_cars.end())
        car->second = lack(car->second, line.billed.total());
      const auto stream =
          figures.lacking_in_streams.find(name_of(line, earlier.figures_of(shard, *day).by_leg));
      if (stream != figures.lacking_in_streams.end())
        stream->second = lack(stream->second, line.billed.total());
    }
  });
}

// Says whether undated bytes are due.
bool BillsSeen::Figures::take_adjustments(const std::vector<BillLine>& lines) {
  bool undated_due = false;
  adjustments = 0;
  for (const BillLine& line : lines) {
    const bool may_move = line.open > 0 && !is_plausible(day_of(line.stream));
    if (!may_move) adjustments += line.adjustment;
    undated_due |= may_move;
  }
  return undated_due;
}

// `lines` answer the question, which is for one shard's day by stream.
Result<> BillsSeen::Figures::read_streams(const std::vector<BillLine>& lines, const Figures& before,
                                          bool keep, const Layout& layout, Question question,
                                          const AskSite& ask) {
  std::map<uint64_t, uint64_t> by_stream, legs;
  for (const BillLine& line : lines) {
    if (own_bytes(line) > 0) by_stream[name_of(line, false)] += own_bytes(line);
  }
  const bool few = by_stream.size() <= kStreamsKeptByLegMax;
  const bool had_legs = before.by_leg && !before.streams.empty();
  by_leg = few && keep;
  const LineSink take_legs = [&](const std::vector<BillLine>& some) {
    for (const BillLine& line : some) {
      const uint64_t name = name_of(line, true);
      if (own_bytes(line) > 0 &&
          (by_leg || std::ranges::binary_search(before.streams, name, {}, &Streams::value_type::first)))
        legs[name] += own_bytes(line);
    }
    return Result<>();
  };
  if (by_leg || had_legs) {
    question.grouping.site = true;
    question.filter.shard = question.shard;
    // A shard that has filled up since its legs were noted can have 100,000.
    Result<> read =
        few ? read_shard_bill(layout, question, ask).and_then(take_legs)
            : read_bill_in_slices(layout, question.filter, question.grouping, ask, take_legs, 1, kLegsAtOnce);
    if (!read) return read;
  }
  if (const auto& all = by_leg ? legs : by_stream; keep) streams.assign(all.begin(), all.end());
  streams_read = true;
  for (const auto& [name, kept] : before.streams) {
    if (const uint64_t lacking = lack(kept, (had_legs ? legs : by_stream)[name]))
      lacking_in_streams[name] = lacking;
  }
  return {};
}

uint64_t BillsSeen::Figures::lack_of_bytes(const Figures& before) const {
  uint64_t in_streams = 0;
  for (const auto& [name, lacking] : lacking_in_streams) in_streams += lacking;
  uint64_t in_cars = 0;
  for (const auto& [car, lacking] : lacking_in_cars) in_cars += lacking;
  return std::max({in_streams, in_cars, lack(before.bytes, bytes + later_bytes)});
}

uint64_t BillsSeen::Figures::lack_of_adjustments(const Figures& before) const {
  const int64_t due = static_cast<int64_t>(before.adjustments) - restated;
  return lack(std::max<int64_t>(due, 0), adjustments + later_adjustments);
}

std::map<Day, uint64_t> BillsSeen::shortfall(const BillsSeen& earlier, const Filter& filter) const {
  std::map<Day, uint64_t> lacking;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (filter.only_shard().value_or(shard) != shard) continue;
    for (const auto& [day, before] : within(filter, earlier.shards_[shard])) {
      const Figures& now = figures_of(shard, day);
      const uint64_t bytes = now.lack_of_bytes(before) +
                             std::max(now.lack_of_adjustments(before), lack(before.undated, now.undated));
      if (bytes > 0) lacking[day] += bytes;
    }
  }
  return lacking;
}

Result<std::map<Day, uint64_t>> BillsSeen::find_shortfall(Day today, const Layout& layout,
                                                          const Filter& filter, Shard shard,
                                                          const AskSite& ask) const {
  const auto noted = within(filter, shards_[shard]);
  if (noted.empty()) return {};
  const AskSite as_if_open = ignoring_undecided(ask);
  const auto read = [&](BillsSeen& seen, const Filter& days) {
    return seen.read_totals(layout, days, as_if_open, 1).and_then([&] {
      return seen.read_details(*this, today, layout, days, as_if_open, 1);
    });
  };
  const Filter period{.day_first = noted.front().first, .day_last = noted.back().first, .shard = shard};
  BillsSeen seen;
  if (const Result<> done = read(seen, period); !done) return fail(done.error());
  for (const auto& [day, bytes] : seen.shortfall(*this, period)) {
    const Filter one_day{.day_first = day, .day_last = day, .shard = shard};
    BillsSeen again;
    const Result<Doubts> doubts =
        read_with_doubts(layout, one_day, ask, 1, [&] { return read(again, one_day); });
    if (!doubts) return fail(doubts.error());
    std::map<Day, uint64_t> lacking = again.shortfall(*this, one_day);
    if (!lacking.empty() && doubts->losses.empty()) return lacking;
  }
  return {};
}

}  // namespace sidelink::ledger
