#include "ledger/billing/stamps_seen.h"

#include "base/file.h"
#include "base/random.h"
#include "ledger/query/read.h"
#include "wire/keys.h"

namespace sidelink::ledger {
namespace {

// After it come the random number, each shard's stamps and statements, and the SHA-256 of all that.
constexpr std::string_view kHeading = "sidelink stamps 1\n";
constexpr size_t kChecksumBytes = 32;

uint32_t name_of(const Row& stamp) { return raw(to_entry_key(stamp.key).car); }

uint64_t hash_of_place(const std::filesystem::path& path) {
  std::error_code error;
  const std::string place =
      read_file("/etc/machine-id").value_or("") + std::filesystem::weakly_canonical(path, error).string();
  return ByteReader(wire::sha256(bytes_of(place))).get<uint64_t>();
}

// It touches each day that `was_closed` does not vouch for.
Losses new_loss(Shard shard, const ClosedDays& days,
                const std::function<bool(StreamId statement)>& was_closed) {
  std::vector<Day> open;
  for (const StreamId statement : days.statements({}, kNoDay)) {
    if (!was_closed(statement)) open.push_back(day_of(statement));
  }
  const Row loss = emptied_row(shard, kNoSite, SystemEntropy().next());
  std::vector<Row> rows = Losses({loss}).still_open(open, days);
  rows.push_back(loss);
  return Losses(std::move(rows));
}

}  // namespace

Result<StampsSeen> StampsSeen::load(const std::filesystem::path& path) {
  StampsSeen seen;
  seen.path_ = path;
  seen.random_ = SystemEntropy().next();
  if (const Result<> read = seen.read_file(); !read) return fail(read.error());
  seen.machine_ = seen.random_ ^ hash_of_place(path);
  if (std::ranges::none_of(seen.shards_, [](const Seen& shard) { return shard.stamps.empty(); })) return seen;
  return OldSums::load(path.parent_path() / "bills-seen.txt").map([&](OldSums sums) {
    seen.old_sums_ = std::move(sums);
    return std::move(seen);
  });
}

Result<> StampsSeen::read_file() {
  if (is_absent(path_)) return {};
  const Result<std::string> content = sidelink::read_file(path_);
  if (!content) return fail(content.error());
  const ByteView all = bytes_of(*content);
  const ByteView body = all.first(all.size() - std::min(all.size(), kChecksumBytes));
  if (!content->starts_with(kHeading) || !std::ranges::equal(wire::sha256(body), all.subspan(body.size())))
    return fail("{}: it is damaged", path_.string());
  ByteReader in(body);
  in.get_bytes(kHeading.size());
  random_ = in.get<uint64_t>();
  for (Seen& shard : shards_) {
    for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
      const auto name = in.get<uint32_t>();
      shard.stamps[name] = in.get_varint();
    }
    for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left)
      shard.statements.insert(shard.statements.end(), in.get<StreamId>());
  }
  return in.finished() ? Result<>() : fail("{}: it is damaged", path_.string());
}

Result<> StampsSeen::save() const {
  if (std::ranges::all_of(changes_, [](const Change& change) { return change.added.stamps.empty(); }))
    return {};
  StampsSeen all;
  all.path_ = path_;
  all.random_ = random_;
  if (Result<> read = all.read_file(); !read) return read;
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_bytes(bytes_of(kHeading));
  out.put(all.random_);
  for (size_t shard = 0; shard < kShards; ++shard) {
    auto& [stamps, statements] = all.shards_[shard];
    const auto& [added, given_up] = changes_[shard];
    for (const auto& [name, count] : given_up.stamps) stamps.erase(name);
    for (const StreamId statement : given_up.statements) statements.erase(statement);
    for (const auto& [name, count] : added.stamps) stamps[name] = std::max(stamps[name], count);
    statements.insert(added.statements.begin(), added.statements.end());
    out.put_varint(stamps.size());
    for (const auto& [name, count] : stamps) {
      out.put(name);
      out.put_varint(count);
    }
    out.put_varint(statements.size());
    for (const StreamId statement : statements) out.put(statement);
  }
  out.put_bytes(wire::sha256(bytes));
  return write_file_atomically(path_, std::string(bytes.begin(), bytes.end()));
}

// The days are read first, so that stamps which are still there vouch for their statements.
Result<StampsSeen::Look> StampsSeen::look(const Layout& layout, Shard shard, const AskSite& ask) const {
  uint64_t name = machine_;
  Result<ClosedDays> days = read_closed_days(layout, shard, [&](SiteId home, const Question& question) {
    Result<Answer> answer = ask(home, question);
    if (answer && question.want != Question::Want::kWrite) name += mix(raw(home));
    return answer;
  });
  if (!days) return fail(days.error());
  Look look{shard, std::move(*days), Losses(), {stamp_key(shard, static_cast<uint32_t>(mix(name)))}};

  const Seen& seen = shards_[shard];
  std::set<RowKey> keys{look.next_stamp.key};
  for (const auto& [known, count] : seen.stamps) keys.insert(stamp_key(shard, known));
  std::vector<Row> rows;
  std::vector<Row> not_written_back;  // a stamp must not reach a home ahead of what it stands for
  const Result<> read =
      merge_rows(layout, {layout.fingerprint(), shard}, std::vector(keys.begin(), keys.end()), ask,
                 append_to(rows), &not_written_back);
  if (!read) return fail(read.error());
  std::map<uint32_t, uint64_t> held;
  for (const Row& row : rows) held[name_of(row)] = row.up;
  // It passes a count that was lost too, or a copy from before that loss would seem to have it.
  const uint32_t next = name_of(look.next_stamp);
  look.next_stamp.up = 1 + std::max(held[next], seen.stamps.contains(next) ? seen.stamps.at(next) : 0);

  if (std::ranges::any_of(seen.stamps, [&](const auto& stamp) { return held[stamp.first] < stamp.second; }))
    look.lost =
        new_loss(shard, look.days, [&](StreamId statement) { return seen.statements.contains(statement); });
  if (!seen.stamps.empty()) return look;
  return old_sums_.first_short_day(layout, shard, look.days, ask).map([&](std::optional<Day> day) {
    if (day)
      look.lost = new_loss(shard, look.days, [&](StreamId statement) { return day_of(statement) < *day; });
    return std::move(look);
  });
}

// One old disk would bring the stamps back, and only the relays' own record can tell whether that is enough.
Result<> StampsSeen::note(const Layout& layout, const Look& look, const AskSite& ask) {
  if (look.lost.rows().empty()) return stamp(layout, look, ask);
  return read_losses(layout, look.shard, ask).map([&](const Losses& recorded) {
    constexpr uint32_t kNeverWritten = 0;
    if (!recorded.await_a_last_day(layout)) changes_[look.shard].added.stamps[kNeverWritten] = 1;
  });
}

Result<> StampsSeen::stamp(const Layout& layout, const Look& look, const AskSite& ask) {
  std::vector<Row> rows = look.lost.rows();
  rows.push_back(look.next_stamp);
  const Result<Losses> losses = write_rows(layout, look.shard, rows, ask).and_then([&] {
    return read_losses(layout, look.shard, ask);
  });
  if (!losses) return fail(losses.error());
  auto& [added, given_up] = changes_[look.shard];
  added.stamps[name_of(look.next_stamp)] = look.next_stamp.up;
  if (!look.lost.rows().empty()) given_up.stamps = shards_[look.shard].stamps;
  // The record of a loss can be lost in its turn, and must not take its doubt with it.
  for (const Proposal& each : look.days.standing({}, kNoDay))
    (losses->touch(layout, look.days, each.day, each.day) ? given_up : added).statements.insert(each.id());
  return {};
}

}  // namespace sidelink::ledger
