// What queries read of a store's entries: all that it has, or all from before a cut.
#pragma once

#include "ledger/sqlite/store_file.h"

namespace sidelink::ledger {

class StoreView final : public RowSource {
 public:
  explicit StoreView(StoreFile& file, Cut cut = {}) : file_(file), cut_(cut) {}

  Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const override {
    return file_.read([&](LedgerFile& file, bool again) {
      file.scan(ranges, again ? [](const Row&) {} : visit, file_.live(), cut_in(file_.live()));
    });
  }
  Result<std::vector<Summary>> skim(std::span<const KeyRange> ranges, std::span<const Row> legs,
                                    const RowVisitor& visit) const override {
    std::vector<Summary> rests;
    const auto read = [&](LedgerFile& file, bool again) {
      const RowVisitor take = again ? [](const Row&) {} : visit;
      const LiveRows* live = file_.live();
      if (live == nullptr) return file.scan(ranges, take);
      rests = file.skim(ranges, legs, take, *live, cut_in(live));
    };
    return file_.read(read).map([&] { return std::move(rests); });
  }
  Result<std::vector<RowKey>> days(const KeyRange& range) const override {
    std::vector<RowKey> keys;
    return file_.read([&](LedgerFile& file, bool) { keys = file.days(range, file_.live()); }).map([&] {
      return keys;
    });
  }
  Result<std::vector<Summary>> cars(std::span<const KeyRange> ranges) const override {
    std::vector<Summary> all;
    const auto read = [&](LedgerFile& file, bool) {
      all.clear();
      for (const KeyRange& range : ranges)
        std::ranges::copy(file.list({range, Level::kCar, SIZE_MAX}).summaries, std::back_inserter(all));
    };
    return file_.read(read).map([&] { return std::move(all); });
  }
  std::vector<Row> changing(const KeyRange& range) const override {
    std::vector<Row> rows;
    std::ignore = file_.read([&](LedgerFile&, bool) {
      const LiveRows* live = file_.live();
      if (live != nullptr && live->age_of(cut_).value_or(0s) < kCutSettles)
        rows = live->changed_within(kChangingFor, range);
    });
    return rows;
  }

 private:
  // By then every relay has heard of the cut, and what it sent before has come, or been repeated.
  static constexpr Duration kCutSettles = 400ms;

  Cut cut_in(const LiveRows* live) const { return live != nullptr && live->age_of(cut_) ? cut_ : Cut{}; }

  StoreFile& file_;
  const Cut cut_;
};

}  // namespace sidelink::ledger
