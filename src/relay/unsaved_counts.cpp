#include "relay/unsaved_counts.h"

namespace sidelink::relay {
namespace {

constexpr size_t kOfCarMax = 8;
constexpr int kToldMax = 3;

}  // namespace

bool UnsavedCounts::Kept::is_owed_to(WriterId asker) const {
  return run != asker && told_of(asker) < kToldMax;
}

bool UnsavedCounts::has_earlier(CarId car, WriterId run) {
  return std::ranges::any_of(cars_.find(car).value_or(std::vector<Kept>()),
                             [&](const Kept& each) { return each.is_owed_to(run); });
}

void UnsavedCounts::keep(CarId car, WriterId run, const wire::ReportEntry& count, size_t cars_max) {
  cars_.change(car, [&](auto& part) {
    if (!part.contains(car) && !part.empty() && cars_.size() >= cars_max) part.erase(part.begin());
    std::vector<Kept>& kept = part[car];
    std::erase_if(kept, [&](const Kept& each) {
      return each.count.stream == count.stream && each.count.writer == count.writer;
    });
    if (kept.size() == kOfCarMax) kept.pop_back();
    kept.insert(kept.begin(), {run, count});
  });
}

void UnsavedCounts::forget(CarId car) {
  if (cars_.size() > 0) cars_.change(car, [&](auto& part) { part.erase(car); });
}

std::vector<wire::ReportEntry> UnsavedCounts::take_earlier(CarId car, WriterId run) {
  std::vector<wire::ReportEntry> counts;
  cars_.change(car, [&](auto& part) {
    if (!part.contains(car)) return;
    std::vector<Kept*> earlier;
    for (Kept& each : part.at(car))
      if (each.is_owed_to(run)) earlier.push_back(&each);
    std::ranges::stable_sort(earlier, {}, [&](const Kept* each) { return each->told_of(run); });
    earlier.resize(std::min(earlier.size(), wire::kEarlierCountsMax));
    for (Kept* each : earlier) {
      each->told = each->told_of(run) + 1;
      each->told_to = run;
      counts.push_back(each->count);
    }
  });
  return counts;
}

}  // namespace sidelink::relay
