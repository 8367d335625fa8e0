// A day's file gives back its rows and their lines, or says why it cannot.
#include "ledger/closing_city.h"
#include "ledger/drawn_days.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

Result<> open_and_check(const Bytes& bytes) {
  return DayFile::view(bytes).and_then([](const DayFile& file) { return file.check(); });
}

TEST(DayFile, GivesBackAnyRangeOfItsRows) {
  const DrawnDay drawn(day(0), 1, 700);
  const DayFile file = DayFile::view(drawn.file).value();
  ASSERT_TRUE(file.check());
  ASSERT_EQ(file.rows().value(), drawn.rows);
  std::mt19937_64 dice(1);
  for (int i = 0; i < 200; ++i) {
    const auto [first, last] = std::minmax({dice() % drawn.rows.size(), dice() % drawn.rows.size()});
    std::vector<Row> found;
    ASSERT_TRUE(file.scan({drawn.rows[first].key, drawn.rows[last].key}, [&](const Row& row) {
      found.push_back(row);
      return true;
    }));
    ASSERT_TRUE(std::ranges::equal(found, std::span(drawn.rows).subspan(first, last + 1 - first))) << i;
  }
}

TEST(DayFile, IsRefusedWithAnyByteAlteredAndAtAnyOtherLength) {
  const Bytes sound = DrawnDay(day(0), 2, 8).file;
  for (size_t i = 0; i < sound.size(); ++i) {
    Bytes bytes = sound;
    bytes[i] ^= 1 << i % 8;
    const Result<> altered = open_and_check(bytes);
    ASSERT_FALSE(altered) << i;
    ASSERT_THAT(altered.error().message, testing::AnyOf(HasSubstr("altered"), HasSubstr("not the file")));
    bytes = sound;
    bytes.resize(i);
    const Result<> cut = open_and_check(bytes);
    ASSERT_FALSE(cut) << i;
    ASSERT_THAT(cut.error().message, HasSubstr("cut short"));
  }
  Bytes longer = sound;
  longer.push_back(0);
  EXPECT_THAT(open_and_check(longer).error().message, HasSubstr("after its end"));
}

TEST(DayFile, KeepsItsHashUnderAFleetsMark) {
  const DrawnDay drawn(day(0), 3, 8);
  Bytes bytes = drawn.file;
  mark_day_file(bytes, wire::PublicKey{7});
  const DayFile file = DayFile::view(bytes).value();
  EXPECT_EQ(file.fleet(), wire::PublicKey{7});
  EXPECT_EQ(file.label(), drawn.label);
}

TEST(DayFile, AStatementThatLacksAnyOneRowIsNotWholeAndProvesNothing) {
  const DrawnDay drawn(day(0), 4, 30);
  ASSERT_TRUE(is_whole(drawn.proposal, drawn.rows));
  ASSERT_TRUE(proves(drawn.label, drawn.proposal));
  for (size_t i = 0; i < drawn.rows.size(); ++i) {
    std::vector<Row> rows = drawn.rows;
    rows.erase(rows.begin() + static_cast<ptrdiff_t>(i));
    ASSERT_FALSE(is_whole(drawn.proposal, rows)) << i;
    ASSERT_FALSE(
        proves(DayFile::of(pack_day(kDrawnShard, drawn.proposal.id(), rows))->label(), drawn.proposal));
  }
}

TEST(DayFile, ItsLinesAreThoseOfItsRowsForEveryGroupingAndFilter) {
  MemoryDisk disk;
  MemoryStore store(disk);
  std::vector<Proposal> all;
  for (const int number : {0, 1, 40}) {
    const DrawnDay drawn(day(number), number + 1, 300);
    ASSERT_TRUE(store.save_day(drawn.file));
    ASSERT_TRUE(store.save({drawn.ballot()}));
    all.push_back(drawn.proposal);
  }
  const std::vector<CarId> cars = cars_of_the_drawn_shard(300);
  for (const Filter& filter : std::vector<Filter>{{},
                                                  {.car = cars[256]},
                                                  {.site = site(2)},
                                                  {.car = cars[3], .site = site(1)},
                                                  {.car_first = cars[200], .car_last = cars[270]}}) {
    for (unsigned bits = 0; bits < 16; ++bits) {
      const Grouping by{(bits & 1) != 0, false, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0};
      Question question{lone_layout().fingerprint(), kDrawnShard, filter, by};
      std::vector<Proposal> left = all;
      const std::vector<BillLine> filed = read_filed_lines(lone_layout(), question, left, ask_store(store));
      EXPECT_THAT(left, testing::IsEmpty());
      question.filter.section = Section::kStatements;
      ASSERT_EQ(filed, read_shard(lone_layout(), question, ask_store(store)).value()) << bits;
      ASSERT_FALSE(filed.empty());
    }
  }
}

using FiledDays = Closing;

TEST_F(FiledDays, ABillAsksOneHomeOnceAndReadsNoRowOfAStatement) {
  save({count(0, Side::kCar, 10, 20), count(1, Side::kCar, 1, 2)});
  close(0, 2);
  size_t asked = 0;
  const AskSite ask = [&](SiteId home, const Question& question) {
    asked += question.want == Question::Want::kStated ? 1 : 0;
    EXPECT_FALSE(is_packed(question.filter.section));
    return city_.ask()(home, question);
  };
  EXPECT_EQ(sum_of(read_bill(layout_, {day(0), day(2), kCar}, kBySite, ask).value()).billed,
            (Traffic{11, 22}));
  EXPECT_EQ(asked, 1);
}

TEST_F(FiledDays, AHomeThatLacksAFileOrHasAnotherMakesNoBillLower) {
  save({count(0, Side::kCar, 10, 20), count(1, Side::kCar, 1, 2)});
  close(0, 1);
  const std::vector<std::function<void(SiteId, Question, Answer&)>> faults{
      [&](SiteId home, Question question, Answer& answer) {
        question.filter.closed.pop_back();
        answer = city_.ask()(home, question).value();
      },
      [](SiteId, const Question&, Answer& answer) {
        answer.files.front().hash[0] ^= 1;
        answer.car_days.front().lines.clear();
      },
      [](SiteId, const Question&, Answer& answer) {
        --answer.files.back().weight;
        answer.car_days.front().lines.clear();
      }};
  for (const auto& fault : faults) {
    const AskSite ask = [&](SiteId home, const Question& question) {
      Result<Answer> answer = city_.ask()(home, question);
      if (question.want == Question::Want::kStated) fault(home, question, *answer);
      return answer;
    };
    EXPECT_EQ(sum_of(read_bill(layout_, {day(0), day(1), kCar}, kBySite, ask).value()).billed,
              (Traffic{11, 22}));
  }
}

}  // namespace
}  // namespace sidelink::ledger
