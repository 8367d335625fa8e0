#include "ledger/query/day_lines.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "ledger/query/bill.h"
#include "ledger/query/packing.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

// Each line has one number, its car's or its site's, as a step from the last.
SumRows summing_by(bool car) {
  return [car](std::span<const Row> rows) {
    Bytes part;
    ByteWriter out(part);
    uint64_t before = 0;
    for (const BillLine& line : lines_of(rows, {.car = car, .stream = false, .site = !car, .day = false})) {
      const uint64_t number = car ? raw(line.car) : raw(line.site);
      out.put_varint(number - std::exchange(before, number));
      put_figures(out, line);
    }
    return part;
  };
}

// Adds up such parts of many days, far faster than a Bill would.
class Sums {
 public:
  explicit Sums(bool by_car) : by_car_(by_car) {}

  void add(ByteView part, uint64_t first, uint64_t last) {
    BillLine line;
    uint64_t number = 0;
    for (ByteReader in(part); in.remaining() > 0;) {
      number += in.get_varint();
      get_figures(in, line);
      if (first <= number && number <= last) add_figures(sum_for(number), line);
    }
  }

  void move_to(Bill& bill, Day day) {
    for (BillLine& line : lines_) {
      line.day = day;
      bill.add(line);
    }
    lines_.clear();
    places_.clear();
  }

 private:
  BillLine& sum_for(uint64_t number) {
    const auto [place, is_new] = places_.try_emplace(number, lines_.size());
    if (!is_new) return lines_[place->second];
    return lines_.emplace_back(by_car_ ? BillLine{.car = static_cast<CarId>(number)}
                                       : BillLine{.site = static_cast<SiteId>(number)});
  }

  bool by_car_;
  std::vector<BillLine> lines_;
  absl::flat_hash_map<uint64_t, size_t> places_;
};

// Reads the smallest part of each file that has the question's lines.
class FileReader {
 public:
  explicit FileReader(const Question& question)
      : filter_(question.filter),
        by_(question.grouping),
        first_(filter_.car.value_or(filter_.car_first)),
        last_(filter_.car.value_or(filter_.car_last)),
        needs_cars_(by_.car || filter_.car || filter_.sliced()),
        bill_(by_, filter_.site),
        sums_(needs_cars_) {}

  Result<> add(const DayFile& file) {
    const Day day = file.label().day();
    if (by_.day || (by_.month && first_of_month(day) != first_of_month(day_))) sums_.move_to(bill_, day_);
    day_ = day;
    if (!needs_cars_)
      return file.sites().map([&](const Bytes& part) {
        sums_.add(part, raw(filter_.site.value_or(SiteId{})), filter_.site ? raw(*filter_.site) : UINT64_MAX);
      });
    if (!by_.site && !filter_.site)
      return file.totals(first_, last_, [&](ByteView part) { sums_.add(part, raw(first_), raw(last_)); });
    const auto key_of = [&](CarId car) {
      return car_day_key(file.label().shard, Section::kStatements, day, car);
    };
    return file.scan({key_of(first_), branch(key_of(last_), Level::kCar).last}, [&](const Row& row) {
      bill_.add(row);
      return true;
    });
  }

  std::vector<BillLine> take() {
    sums_.move_to(bill_, day_);
    return bill_.take();
  }

 private:
  const Filter& filter_;
  const Grouping& by_;
  const CarId first_;
  const CarId last_;
  const bool needs_cars_;
  Bill bill_;
  Sums sums_;
  Day day_{};  // of those
};

}  // namespace

bool has_closers_manifest(const Proposal& statement) {
  return statement.manifest && (statement.manifest->basis != 0 || statement.manifest->made != WallTime{});
}

Bytes pack_day(Shard shard, StreamId statement, std::span<const Row> rows) {
  return write_day_file(shard, statement, rows, summing_by(false), summing_by(true));
}

bool is_whole(const Proposal& statement, std::span<const Row> rows) {
  uint64_t weight = 0;
  bool cut_short = false;
  std::set<CarId> without_legs;
  for_each_branch(rows, Level::kStream, [&](std::span<const Row> record) {
    const Section section = record.front().key.section();
    const CarId car = to_entry_key(record.front().key).car;
    cut_short |= record.size() != record.front().up;
    if (section == Section::kLegs) without_legs.erase(car);
    for (const Row& row : record) {
      if (section == Section::kStatements || section == Section::kDetails) weight += weight_of(row);
      if (section == Section::kStatements && !std::ranges::all_of(unpack_statement(row), is_adjustment))
        without_legs.insert(car);
    }
  });
  return weight >= statement.manifest.value_or(Manifest{}).weight &&
         (statement.statement < kFirstKeepingBallot || (!cut_short && without_legs.empty()));
}

bool proves(const DayLabel& label, const Proposal& statement) {
  const Manifest manifest = statement.manifest.value_or(Manifest{});
  return label.statement == statement.id() && has_closers_manifest(statement) &&
         label.weight == manifest.weight && label.hash == manifest.hash.value_or(label.hash);
}

Result<Answer> answer_from_files(const RowSource& store, const Question& question) {
  Answer answer;
  FileReader reader(question);
  for (const StreamId statement : question.filter.closed) {
    const Result<DayFile> file = store.day_file(question.shard, statement);
    if (!file) continue;
    if (const Result<> read = reader.add(*file); !read) {
      store.doubt_day_file(question.shard, statement);
      return fail("its file of {} is damaged: {}", to_string(day_of(statement)), read.error().message);
    }
    answer.files.push_back(file->label());
  }
  answer.car_days.push_back({.lines = reader.take()});
  return answer;
}

std::vector<BillLine> read_filed_lines(const Layout& layout, Question question,
                                       std::vector<Proposal>& statements, const AskSite& ask) {
  std::erase_if(statements, [](const Proposal& each) {
    return has_closers_manifest(each) && each.manifest->weight == 0;
  });
  question.want = Question::Want::kStated;
  question.filter.closed.clear();
  for (const Proposal& each : statements) {
    if (has_closers_manifest(each)) question.filter.closed.push_back(each.id());
  }
  if (question.filter.closed.empty()) return {};
  std::vector<BillLine> lines;
  // The first answer will do, since the homes that are asked last may be silent.
  std::ignore = ask_any_home(layout, question, ask, [&](Answer& answer) {
    std::vector<Proposal> left;
    auto file = answer.files.begin();
    for (const Proposal& each : statements)
      file != answer.files.end() && proves(*file, each) ? void(++file) : left.push_back(each);
    if (file == answer.files.end() && answer.car_days.size() == 1) {
      statements = std::move(left);
      lines = std::move(answer.car_days.front().lines);
    }
    return Result<>();
  });
  return lines;
}

}  // namespace sidelink::ledger
