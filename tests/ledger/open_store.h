// An SQLite store whose jobs a test can wait for.
#pragma once

#include <gtest/gtest.h>

#include <semaphore>

#include "ledger/sqlite/sqlite_store.h"

namespace sidelink::ledger {

inline const std::array kEverything = {Range{Key{}, shard_range(kShards - 1).last}};

inline std::vector<Row> rows_in(const RowSource& store, std::span<const Range> ranges = kEverything) {
  std::vector<Row> rows;
  const Result<> scanned = store.scan(ranges, [&](const Row& row) { rows.push_back(row); });
  EXPECT_TRUE(scanned.has_value()) << scanned.error().message;
  return rows;
}

class OpenStore {
 public:
  explicit OpenStore(const std::filesystem::path& folder, const std::string& vfs = {})
      : store_(open_sqlite_store({folder, vfs, [this] { ready_.release(); }}).value()) {}

  StoreOutcome run(StoreJob job) {
    store_->submit(std::move(job), {});
    for (;; wait()) {
      if (auto outcome = store_->poll({})) return *outcome;
    }
  }
  void wait() { ready_.acquire(); }
  Store& operator*() { return *store_; }
  Store* operator->() { return store_.get(); }

 private:
  std::counting_semaphore<> ready_{0};
  std::unique_ptr<Store> store_;
};

}  // namespace sidelink::ledger
