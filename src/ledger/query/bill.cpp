#include "ledger/query/bill.h"

#include "ledger/query/packing.h"

namespace sidelink::ledger {
namespace {

void add_to(Traffic& sum, const Traffic& part) {
  sum.up += part.up;
  sum.down += part.down;
}

bool far_apart(uint64_t a, uint64_t b) {
  const auto [low, high] = std::minmax(a, b);
  return high - low > kDisputeBytes &&
         static_cast<double>(high - low) > kDisputeShare * static_cast<double>(high);
}

// Everything in a line that adds up. The order is that of stored statements.
template <typename Line>
auto figures_of(Line& line) {
  const std::array first{&line.billed.up,     &line.billed.down,        &line.by_cars.up, &line.by_cars.down,
                         &line.by_relays.up,  &line.by_relays.down,     &line.video.due,  &line.video.shown,
                         &line.video.rescued, &line.video.stream_bytes, &line.disputed,   &line.unreported,
                         &line.unbilled,      &line.adjustment,         &line.open};
  std::array<decltype(&line.open), first.size() + kVideoCounts.size() - kVideoCountsOfFormat2> all{};
  auto next = std::ranges::copy(first, all.begin()).out;
  for (const auto count : std::span(kVideoCounts).subspan(kVideoCountsOfFormat2))
    *next++ = &(line.video.*count);
  return all;
}

// Its own inverse. What each end counted is close to what is billed, and so becomes a small number.
void toggle_against_billed(BillLine& line) {
  for (Traffic* end : {&line.by_cars, &line.by_relays})
    *end = {end->up ^ line.billed.up, end->down ^ line.billed.down};
}

}  // namespace

Day first_of_month(Day day) {
  const std::chrono::year_month_day date(day);
  return date.year() / date.month() / 1;
}

void put_figures(ByteWriter& out, BillLine line) {
  toggle_against_billed(line);
  const auto figures = figures_of(line);
  uint64_t present = 0;
  for (size_t i = 0; i < figures.size(); ++i) present |= uint64_t{*figures[i] != 0} << i;
  out.put_varint(present);
  for (const uint64_t* figure : figures) {
    if (*figure != 0) out.put_varint(*figure);
  }
}

void get_figures(ByteReader& in, BillLine& line) {
  const uint64_t present = in.get_varint();
  const auto figures = figures_of(line);
  for (size_t i = 0; i < figures.size(); ++i) *figures[i] = (present >> i & 1) != 0 ? in.get_varint() : 0;
  toggle_against_billed(line);
}

void put_line(ByteWriter& out, const BillLine& line) {
  out.put(line.car);
  out.put_varint(raw(line.stream));
  out.put(line.site);
  out.put_varint(line.day.time_since_epoch().count());
  put_figures(out, line);
}

BillLine get_line(ByteReader& in) {
  BillLine line{in.get<CarId>(), StreamId{in.get_varint()}, in.get<SiteId>(),
                std::chrono::sys_days{std::chrono::days(static_cast<uint32_t>(in.get_varint()))}};
  get_figures(in, line);
  return line;
}

void add_figures(BillLine& sum, const BillLine& part) {
  add_to(sum.billed, part.billed);
  add_to(sum.by_cars, part.by_cars);
  add_to(sum.by_relays, part.by_relays);
  sum.disputed += part.disputed;
  sum.unreported += part.unreported;
  sum.unbilled += part.unbilled;
  sum.adjustment += part.adjustment;
  sum.open += part.open;
  sum.video += part.video;
}

BillLine growth(const BillLine& before, BillLine after) {
  const auto old = figures_of(before);
  const auto figures = figures_of(after);
  for (size_t i = 0; i < figures.size(); ++i) *figures[i] -= std::min(*figures[i], *old[i]);
  return after;
}

void Bill::add(const Row& row) {
  if (row.key.section() == Section::kStatements) {
    for (const BillLine& line : unpack_statement(row)) {
      if (site_.value_or(line.site) == line.site) add(line);
    }
    return;
  }
  const EntryKey key = to_entry_key(row.key);
  // Cars of release 0.3.0 send such empty entries, as seals.
  if (key.site == kNoSite && row.up + row.down == 0 && row.video.empty()) return;
  if (leg_ && std::tie(leg_->car, leg_->stream, leg_->site) != std::tie(key.car, key.stream, key.site))
    close_leg();
  if (!leg_) leg_ = BillLine{key.car, key.stream, key.site, day_of(key.stream)};
  if (key.side == Side::kUnbilled) {
    leg_->unbilled += row.down;
  } else if (key.side == Side::kCarriedOn) {
    runs_up_[key.writer] = std::max(runs_up_[key.writer], row.up);
  } else {
    if (key.side == Side::kCar) runs_up_[key.writer] = row.up;
    add_to(key.side == Side::kCar ? leg_->by_cars : leg_->by_relays, {row.up, row.down});
  }
  if (!row.video.empty()) leg_->video += *row.video;
}

void Bill::close_leg() {
  const Traffic cars = leg_->by_cars;
  const Traffic relays = leg_->by_relays;
  uint64_t sent_up = 0;
  for (const auto& [run, up] : runs_up_) sent_up += up;
  runs_up_.clear();
  leg_->billed = {std::max(sent_up, relays.up), std::max(cars.down, relays.down)};
  leg_->disputed = far_apart(cars.up, relays.up) || far_apart(cars.down, relays.down) ? 1 : 0;
  const bool silent = cars.total() == 0 && relays.total() > 0;
  leg_->unreported = silent || relays.up > cars.up + kUnreportedBytes ? 1 : 0;
  leg_->open = leg_->billed.total();
  add(*leg_);
  leg_.reset();
}

void Bill::add(const BillLine& line) {
  BillLine group;
  if (grouping_.car) group.car = line.car;
  if (grouping_.stream) group.stream = line.stream;
  if (grouping_.site) group.site = line.site;
  if (grouping_.month) group.day = first_of_month(line.day);
  if (grouping_.day) group.day = line.day;
  add_figures(
      lines_.try_emplace(lines_.end(), {group.car, group.day, group.stream, group.site}, group)->second,
      line);
}

std::vector<BillLine> Bill::take() {
  if (leg_) close_leg();
  std::vector<BillLine> lines;
  lines.reserve(lines_.size());
  for (const auto& [group, line] : lines_) lines.push_back(line);
  lines_.clear();
  return lines;
}

}  // namespace sidelink::ledger
