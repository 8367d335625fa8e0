#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

Result<> try_each(const Epoch& epoch, Shard shard, const AskSite& ask,
                  const std::function<Result<>(SiteId, const AskSite&)>& attempt) {
  std::string reasons;
  std::vector<SiteId> homes = epoch.homes;
  if (!homes.empty()) std::ranges::rotate(homes, homes.begin() + shard % std::ssize(homes));
  for (size_t i = 0, first_turns = homes.size(); i < homes.size(); ++i) {
    bool passed_over = false;
    const AskSite ask_home = [&](SiteId site, Question question) -> Result<Answer> {
      question.last_resort = i >= first_turns;
      Result<Answer> answer = ask(site, addressed(epoch, std::move(question)));
      passed_over = !answer && answer.error().message == kPassedOver;
      if (answer && answer->referral) return fail("it knows other homes of the shard");
      return answer;
    };
    Result<> done = attempt(homes[i], ask_home);
    if (done) return done;
    if (passed_over && i < first_turns) {
      homes.push_back(homes[i]);
    } else {
      reasons += fmt::format("; site {}: {}", raw(homes[i]), done.error().message);
    }
  }
  return fail("the ledger cannot be sure: no home of shard {} gave a closed day{}", shard, reasons);
}

}  // namespace

Result<> put_file(const Layout& layout, Shard shard, StreamId statement, Bytes file, const AskSite& ask) {
  const Question question{.layout = layout.fingerprint(),
                          .shard = shard,
                          .filter = {.closed = {statement}},
                          .want = Question::Want::kPut,
                          .content = std::make_shared<const Bytes>(std::move(file))};
  return ask_majority(layout, question, ask).map([](const std::vector<Answer>&) {});
}

Result<> get_files(SiteId site, Shard shard, std::vector<StreamId>& statements, const AskSite& ask,
                   const FileSink& take, uint64_t bytes_at_once) {
  Bytes begun;
  for (size_t next = 0; next < statements.size();) {
    const auto asked =
        std::span(statements).subspan(next, std::min(statements.size() - next, kFilesAskedMax));
    Result<Answer> answer = ask(site, {.shard = shard,
                                       .filter = {.closed = {asked.begin(), asked.end()}},
                                       .want = Question::Want::kGet,
                                       .extent = {begun.size(), bytes_at_once}});
    if (!answer) return fail(answer.error());
    if (answer->contents.empty() || answer->contents.size() > asked.size() || begun.size() > kDayFileBytesMax)
      return fail("its answer is malformed");
    uint64_t bytes = 0;
    for (Bytes& content : answer->contents) {
      bytes += content.size();
      if (begun.empty()) {
        begun = std::move(content);
      } else {
        begun.insert(begun.end(), content.begin(), content.end());
      }
      if (bytes >= bytes_at_once) break;
      const Result<bool> taken = begun.empty() ? false : take(statements[next], std::exchange(begun, {}));
      if (!taken) return fail(taken.error());
      *taken ? void(statements.erase(statements.begin() + static_cast<ptrdiff_t>(next))) : void(++next);
    }
  }
  return {};
}

Result<> try_homes(const Layout& layout, Shard shard, const AskSite& ask,
                   const std::function<Result<>(SiteId, const AskSite&)>& attempt) {
  const Epoch& tried = layout.epoch(shard);
  Result<> done = try_each(tried, shard, ask, attempt);
  if (done) return done;
  const Question of_no_day{.layout = layout.fingerprint(),
                           .shard = shard,
                           .filter = {.day_last = {}},
                           .want = Question::Want::kCars};
  if (!ask_majority(layout, of_no_day, ask) || layout.epoch(shard) == tried) return done;
  return try_each(layout.epoch(shard), shard, ask, attempt);
}

Result<> ask_any_home(const Layout& layout, const Question& question, const AskSite& ask,
                      const std::function<Result<>(Answer&)>& take) {
  return try_homes(layout, question.shard, ask, [&](SiteId home, const AskSite& ask_home) {
    return ask_home(home, question).and_then([&](Answer answer) { return take(answer); });
  });
}

Result<Answer> show_files(const RowSource& store, const Question& question) {
  const Filter& filter = question.filter;
  if (question.want == Question::Want::kPut) return fail("it takes no files");
  if (question.want == Question::Want::kHave)
    return store.day_files(question.shard, filter.day_first, filter.day_last)
        .map([](std::vector<DayLabel> files) { return Answer{.files = std::move(files)}; });
  Answer answer;
  Extent left{question.extent.offset, std::min(question.extent.bytes, kGetBytesMax)};
  for (const StreamId statement : filter.closed) {
    Result<Bytes> content = store.day_file(question.shard, statement).and_then([&](const DayFile& file) {
      return file.read(left.offset, left.bytes);
    });
    left = {0, left.bytes - answer.contents.emplace_back(std::move(content).value_or(Bytes())).size()};
    if (left.bytes == 0) break;
  }
  return answer;
}

}  // namespace sidelink::ledger
