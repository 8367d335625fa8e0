#include "ledger/bill.h"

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

std::chrono::sys_days first_of_month(std::chrono::sys_days day) {
  const std::chrono::year_month_day date(day);
  return date.year() / date.month() / 1;
}

}  // namespace

void Bill::add(const Row& row) {
  const EntryKey key = to_entry_key(row.key);
  if (leg_ && std::tie(leg_->car, leg_->stream, leg_->site) != std::tie(key.car, key.stream, key.site))
    close_leg();
  if (!leg_) leg_ = BillLine{key.car, key.stream, key.site, day_of(key.stream)};
  if (key.side != Side::kUnbilled)
    add_to(key.side == Side::kCar ? leg_->by_cars : leg_->by_relays, {row.up, row.down});
}

void Bill::close_leg() {
  const Traffic cars = leg_->by_cars;
  const Traffic relays = leg_->by_relays;
  leg_->billed = {std::max(cars.up, relays.up), std::max(cars.down, relays.down)};
  leg_->disputed = far_apart(cars.up, relays.up) || far_apart(cars.down, relays.down) ? 1 : 0;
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
  BillLine& sum = lines_.try_emplace({group.car, group.day, group.stream, group.site}, group).first->second;
  add_to(sum.billed, line.billed);
  add_to(sum.by_cars, line.by_cars);
  add_to(sum.by_relays, line.by_relays);
  sum.disputed += line.disputed;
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
