// Bills that read every home as of one cut.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "ledger/open_store.h"
#include "ledger/query/bill.h"
#include "ledger/seeds.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

void merge_into(std::vector<Row>& all, std::span<const Row> more) {
  all.insert(all.end(), more.begin(), more.end());
  normalize(all);
}

bool covers(std::vector<Row> larger, const std::vector<Row>& smaller) {
  const std::vector<Row> before = larger;
  merge_into(larger, smaller);
  return larger == before;
}

TEST(Cuts, AViewHasAllThatWasNotSentAfterItsCutAndUntilAFoldNothingElse) {
  for_each_seed(300, [](uint64_t seed) {
    SeededEntropy dice(seed);
    const Shard shard = shard_of(CarId{1});
    LiveRows live;
    std::vector<Row> tables;
    std::vector<Row> all;
    std::map<Cut, std::vector<Row>> before{{Cut{1}, {}}};
    bool folded = false;
    for (int step = 0; step < 100; ++step) {
      if (dice.next() % 20 == 0) {
        before[Cut{before.size() + 1}] = all;
        folded = false;
      }
      const Cut newest = before.rbegin()->first;
      const Cut after = dice.next() % 3 == 0 ? Cut{} : newest;
      const std::vector rows{to_row(entry_of(1, dice.next() % 99, dice.next() % 99, dice.next() % 6))};
      live.add(rows, false, after);
      merge_into(all, rows);
      for (auto& [cut, earlier] : before) {
        if (cut != after) merge_into(earlier, rows);
      }
      if (dice.next() % 15 == 0) {
        merge_into(tables, live.unfolded(all_keys()));
        live.note_folded(shard);
        folded = true;
      }
      for (const auto& [cut, earlier] : before) {
        std::vector<Row> view = tables;
        merge_into(view, live.unfolded(all_keys(), cut));
        ASSERT_TRUE(covers(view, earlier) && covers(all, view));
        ASSERT_TRUE(cut != newest || folded || view == earlier);
      }
    }
  });
}

// Five replicas on real files. Two of them take in the entries of cars that all stream.
class StreamingCars : public testing::Test {
 protected:
  StreamingCars() {
    for (size_t i = 0; i < 5; ++i) {
      OpenStore& store = stores_.emplace_back(folder_ / std::to_string(i));
      replicas_.push_back(Replica::start(site(i), Plan(layout_.sites()), *store, entropy_).value());
    }
    for (uint32_t car = 1; cars_.size() < 200; ++car) {
      if (shard_of(CarId{car}) == 0) cars_.push_back(car);
    }
    run_until([&] {
      return std::ranges::all_of(replicas_, [](const auto& each) { return each->status().ready(); });
    });
    begun_ = true;
  }

  // Background repair would end a cut.
  void run_until(const std::function<bool()>& done) {
    for (; !done(); now_ += begun_ ? 200us : 1ms, std::this_thread::sleep_for(200us)) {
      for (size_t i = 0; i < replicas_.size(); ++i) {
        replicas_[i]->tick(now_);
        saved_ += replicas_[i]->take_saved().size();
        for (const Outgoing& message : replicas_[i]->take_messages()) {
          if (!begun_ || !std::holds_alternative<ListRequest>(decode(message.bytes).value().body))
            replicas_[raw(message.to)]->receive(site(i), message.bytes, now_);
        }
      }
    }
  }

  // Each car is billed one byte more, at every home.
  void drive() {
    ++step_;
    for (const uint32_t car : cars_) {
      const uint64_t age = step_ + car % 8;
      replicas_[car % 2]->submit(car, std::array{entry_of(car, std::min(step_, age % 8 + 1), 0, age / 8)});
    }
    run_until([&] {
      return saved_ == step_ * cars_.size() && std::ranges::all_of(stores_, [&](OpenStore& store) {
               std::vector<Row> rows = rows_in(*store, std::array{branch({}, Level::kSection)});
               return !rows.empty() && lines_of(rows, kAll).at(0).billed.up == saved_;
             });
    });
  }

  static constexpr Grouping kAll{false, false, false, false};
  const ScratchFolder folder_;
  const Layout layout_{first_sites(5)};
  SeededEntropy entropy_{1};
  Instant now_;
  std::deque<OpenStore> stores_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  std::vector<uint32_t> cars_;
  bool begun_ = false;
  uint64_t step_ = 0;
  uint64_t saved_ = 0;
};

TEST_F(StreamingCars, ABillIsOfItsOwnMomentAndMovesNoEntry) {
  size_t questions = 0;
  size_t rows = 0;
  Cut named{};
  const AskSite ask = [&](SiteId home, const Question& question) {
    drive();
    named = question.cut;
    Result<Answer> answer = replicas_[raw(home)]->answer(question);
    ++questions;
    rows += question.rows.size() + answer.value().rows.size();
    return answer;
  };
  const Question whole{layout_.fingerprint(), 0, {}, kAll};
  const AskSite cut = as_of_now(ask);
  ASSERT_TRUE(cut(site(0), addressed(layout_.epoch(0), whole)));
  const uint64_t before = saved_;
  // Only site 0 is told. The other relay that has cars hears of it from that one's writes.
  replicas_[0]->submit(0, std::array{entry_of(cars_.front(), 0, 0, 0)});
  run_until([&] { return saved_ > before; });
  saved_ = before;
  drive();
  const auto settled = [&](OpenStore& store) { return store->before(named)->changing(all_keys()).empty(); };
  run_until([&] { return std::ranges::all_of(stores_, settled); });
  questions = rows = 0;
  EXPECT_EQ(read_shard(layout_, whole, cut).value().at(0).billed.up, before);
  EXPECT_EQ(questions, 3);
  EXPECT_EQ(rows, 0);
}

TEST(Cuts, AHomeGivesAllThatAPullHasSeenOfIt) {
  const ScratchFolder folder;
  OpenStore store(folder.path());
  const std::vector rows{to_row(entry_of(1, 5))};
  ASSERT_TRUE(store.run({.rows = rows, .after = Cut{1}}).ok);
  EXPECT_THAT(rows_in(*store->before(Cut{1})), testing::IsEmpty());
  store.run({.kind = StoreJob::Kind::kList,
             .listing = {.range = shard_range(rows[0].key.shard()), .limit = 9, .compared = true}});
  ASSERT_TRUE(store.run({.rows = {to_row(entry_of(1, 6))}, .after = Cut{1}}).ok);
  EXPECT_EQ(rows_in(*store->before(Cut{1})), rows);
}

}  // namespace
}  // namespace sidelink::ledger
