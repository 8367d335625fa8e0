#include "lab/check/findings.h"

#include <cmath>

#include "lab/record/codec.h"

namespace sidelink::lab::check {
namespace {

void keep_earliest(Breaches& breaches) {
  while (breaches.examples.size() > Breaches::kExamplesMax)
    breaches.examples.erase(std::prev(breaches.examples.end()));
}

// Every case is commutative but for the order of lists, so a summary does not depend on the threads.
struct Merger {
  static void add(uint64_t& into, uint64_t from) { into += from; }
  static void add(Peak& into, const Peak& from) { into.raise(from.value); }
  static void add(std::string& into, const std::string& from) { into = std::max(into, from); }

  static void add(Breaches& into, const Breaches& from) {
    into.count += from.count;
    add(into.examples, from.examples);
    keep_earliest(into);
  }

  template <typename T>
  static void add(std::vector<T>& into, const std::vector<T>& from) {
    into.insert(into.end(), from.begin(), from.end());
  }

  template <typename Key, typename T>
  static void add(std::map<Key, T>& into, const std::map<Key, T>& from) {
    for (const auto& [key, value] : from) add(into[key], value);
  }

  template <record::HasFields T>
  static void add(T& into, const T& from) {
    std::apply(
        [&](auto&... sums) {
          std::apply([&](const auto&... parts) { (add(sums, parts), ...); }, from.fields());
        },
        into.fields());
  }
};

}  // namespace

void ExactHistogram::add(Duration span) {
  const Duration step = span > 100ms ? 1000us : 100us;
  ++counts[(span + step - 1us) / step * step];
  max_ms.raise(to_ms(span));
}

uint64_t ExactHistogram::total() const {
  uint64_t sum = 0;
  for (const auto& [span, count] : counts) sum += count;
  return sum;
}

double ExactHistogram::quantile_ms(double share) const {
  const double wanted = std::ceil(share * static_cast<double>(total()));
  uint64_t seen = 0;
  for (const auto& [span, count] : counts) {
    seen += count;
    if (static_cast<double>(seen) >= wanted) return std::min(to_ms(span), max_ms.value);
  }
  return 0;
}

void Findings::violate(const Rule& rule, Instant at, std::string detail) {
  Merger::add(violations[rule.promise][rule.clause], Breaches{1, {{at, std::move(detail)}}});
}

void Findings::set_aside(const Rule& rule, Instant at, std::string detail) {
  Merger::add(exemptions[rule.promise][rule.clause], Breaches{1, {{at, std::move(detail)}}});
}

void merge(GroupSums& into, const GroupSums& from) { Merger::add(into, from); }
void merge(Findings& into, const Findings& from) { Merger::add(into, from); }

}  // namespace sidelink::lab::check
