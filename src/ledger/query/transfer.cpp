#include "ledger/query/transfer.h"

#include "ledger/files/check.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kBytesAtOnce = 4 << 20;  // a relay gives an operator's link a minute for each answer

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
    const Result<> done = attempt(homes[i], ask_home);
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

Result<> put_file(const Layout& layout, const FileName& name, std::shared_ptr<const Bytes> file,
                  const AskSite& ask) {
  const Question question{.layout = layout.fingerprint(),
                          .shard = name.shard,
                          .want = Question::Want::kPut,
                          .files = {name},
                          .content = std::move(file)};
  return ask_majority(layout, question, ask).map([](const std::vector<Answer>&) {});
}

Result<> get_files_from(SiteId site, std::vector<FileName>& names, const AskSite& ask, const FileSink& take,
                        uint64_t bytes_at_once) {
  Bytes begun;
  for (size_t next = 0; next < names.size();) {
    const auto asked = std::span(names).subspan(next, std::min(names.size() - next, kFilesAskedMax));
    Result<Answer> answer = ask(site, {.shard = asked.front().shard,
                                       .want = Question::Want::kGet,
                                       .files = {asked.begin(), asked.end()},
                                       .extent = {begun.size(), bytes_at_once}});
    if (!answer) return fail(answer.error());
    if (answer->contents.empty() || answer->contents.size() > asked.size() || begun.size() > kDayFileBytesMax)
      return fail("its answer is malformed");
    uint64_t bytes = 0;
    for (Bytes& content : answer->contents) {
      bytes += content.size();
      if (!begun.empty()) begun.insert(begun.end(), content.begin(), content.end());
      if (begun.empty()) begun = std::move(content);
      if (bytes >= bytes_at_once) break;
      Bytes file = std::exchange(begun, {});
      if (file.empty() || !check_file(names[next], file)) {
        ++next;
        continue;
      }
      if (Result<> taken = take(names[next], std::move(file)); !taken) return taken;
      names.erase(names.begin() + static_cast<ptrdiff_t>(next));
    }
  }
  return {};
}

Result<> get_files(const Layout& layout, std::vector<FileName> names, const AskSite& ask, const FileSink& take) {
  if (names.empty()) return {};
  Result<> taken;
  const FileSink take_and_note = [&](const FileName& name, Bytes file) {
    return taken = take(name, std::move(file));
  };
  const Result<> got = try_homes(layout, names.front().shard, ask, [&](SiteId home, const AskSite& ask_home) {
    const Result<> asked = get_files_from(home, names, ask_home, take_and_note, kBytesAtOnce);
    if (!taken || names.empty()) return Result<>();
    return asked ? fail(lacks(names.front())) : asked;
  });
  return taken ? got : taken;
}

Result<Bytes> get_file(const Layout& layout, const FileName& name, const AskSite& ask) {
  Bytes whole;
  const FileSink take = [&](const FileName&, Bytes file) {
    whole = std::move(file);
    return Result<>();
  };
  return get_files(layout, {name}, ask, take).map([&] { return std::move(whole); });
}

Result<> try_homes(const Layout& layout, Shard shard, const AskSite& ask,
                   const std::function<Result<>(SiteId, const AskSite&)>& attempt) {
  const Epoch tried = layout.epoch(shard);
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

Result<Answer> answer_from_shelf(const Shelf& shelf, const Question& question) {
  Answer answer;
  if (question.want == Question::Want::kPut) return fail("it takes no files");
  if (question.want == Question::Want::kHave) {
    answer.files = shelf.list(question.shard);
    std::erase_if(answer.files, [&](const FileName& name) {
      return name.day < question.filter.day_first || question.filter.day_last < name.day;
    });
    return answer;
  }
  Extent left{question.extent.offset, std::min(question.extent.bytes, kGetBytesMax)};
  for (const FileName& name : question.files) {
    Result<Bytes> content = shelf.read(name, left);
    if (!content && shelf.has(name)) return fail(content.error());
    left = {0, left.bytes - answer.contents.emplace_back(std::move(content).value_or(Bytes())).size()};
    if (left.bytes == 0) break;
  }
  return answer;
}

Result<Answer> put_on_shelf(Shelf& shelf, const Question& question) {
  if (question.files.size() != 1 || !question.content) return fail("the question is malformed");
  const FileName& name = question.files.front();
  if (shelf.has(name) && read_checked(shelf, name)) return Answer{};
  return check_file(name, *question.content)
      .and_then([&] { return shelf.keep(name, *question.content); })
      .map([] { return Answer{}; });
}

Result<Bytes> read_checked(const Shelf& shelf, const FileName& name) {
  Result<Bytes> file = shelf.read(name, {});
  if (!file) return file;
  const Result<> sound = check_file(name, *file);
  if (sound) return file;
  shelf.set_aside(name);
  return fail(sound.error());
}

}  // namespace sidelink::ledger
