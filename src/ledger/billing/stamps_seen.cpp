#include "ledger/billing/stamps_seen.h"

#include "base/file.h"
#include "base/random.h"
#include "ledger/billing/reported_loss.h"
#include "ledger/query/aside.h"
#include "ledger/query/found_stamps.h"
#include "ledger/query/read.h"
#include "wire/keys.h"

namespace sidelink::ledger {
namespace {

// After it come the random number, what was seen of each shard, and the SHA-256 of all that.
constexpr std::string_view kHeading = "sidelink stamps 2\n";
constexpr std::string_view kHeadingOfFormat1 = "sidelink stamps 1\n";
constexpr size_t kChecksumBytes = 32;

constexpr uint32_t kNeverWritten = 0;  // a stamp of this name keeps its shard in doubt
constexpr uint64_t kStampsStayed = 2;  // its count, if a later closer could still find the others
constexpr int kLooksMax = 8;

uint64_t id_of(const Loss& loss) {
  return mix(static_cast<uint64_t>(loss.when.time_since_epoch().count()) << 16 | raw(loss.site));
}

Incarnation life_of(SiteId home, const Answer& answer) {
  const auto own = std::ranges::find(answer.lives, home, &SiteIncarnation::site);
  return own == answer.lives.end() ? Incarnation{} : own->incarnation;
}

uint64_t hash_of_place(const std::filesystem::path& path) {
  std::error_code error;
  const std::string place =
      read_file("/etc/machine-id").value_or("") + std::filesystem::weakly_canonical(path, error).string();
  return ByteReader(wire::sha256(bytes_of(place))).get<uint64_t>();
}

// The events also count how often a shard's stamps have been given up.
uint64_t next_giving_up(const std::set<uint64_t>& events) {
  uint64_t count = 1;
  while (events.contains(count)) ++count;
  return count;
}

// The events also have each start that was new when a loss was seen, since it may be lost in its turn. A
// statement keeps only the low half of its id.
uint64_t as_suspect(uint64_t start) { return uint64_t{UINT32_MAX} << 32 | start; }

std::set<uint32_t> unknown_starts(const FoundStamps& found, const std::set<uint64_t>& events) {
  std::set<uint32_t> starts = found.starts;
  for (const uint64_t known : events) {
    if (known != as_suspect(known)) starts.erase(static_cast<uint32_t>(known));
  }
  return starts;
}

bool found_a_suspect(const FoundStamps& found, const std::set<uint64_t>& events) {
  return !found.is_whole() || std::ranges::any_of(unknown_starts(found, events), [&](uint32_t start) {
    return events.contains(as_suspect(start));
  });
}

// Among the statements, it stands for one that was yet to be made. Giving up the stamps voids it.
StreamId as_begun(StreamId statement, const std::set<uint64_t>& events) {
  return StreamId{mix(raw(statement) + next_giving_up(events))};
}

void put_set(ByteWriter& out, const auto& ids) {
  out.put_varint(ids.size());
  for (const auto id : ids) out.put(id);
}

template <typename Set>
void get_set(ByteReader& in, Set& ids) {
  for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left)
    ids.insert(ids.end(), in.get<typename Set::value_type>());
}

uint64_t count_in(const std::vector<Row>& stamps, const RowKey& key) {
  const auto found = std::ranges::find(stamps, key, &Row::key);
  return found == stamps.end() ? 0 : found->up;
}

void add_beginnings(std::set<uint64_t>& ids, const std::vector<Row>& rows) {
  for (const Row& row : rows) {
    if (is_beginning(row.key)) ids.insert(mark_of(row.key).serial);
  }
}

// A home may not have passed its own on yet.
void add_beginnings_of_every_home(std::set<uint64_t>& ids, const Layout& layout, Shard shard,
                                  const AskSite& ask) {
  add_beginnings(ids, read_from_every_home(layout, stamp_key(shard, kBeginnings), ask));
}

}  // namespace

Result<StampsSeen> StampsSeen::load(const std::filesystem::path& path, std::optional<uint32_t> reader) {
  StampsSeen seen;
  seen.reader_ = reader;
  std::error_code error;
  seen.path_ = std::filesystem::is_symlink(path, error) ? std::filesystem::canonical(path, error) : path;
  if (seen.path_.empty())
    return fail("{}: it is a link that leads to no file: {}", path.string(), error.message());
  seen.random_ = SystemEntropy().next();
  if (const Result<> read = seen.read_file(); !read) return fail(read.error());
  seen.machine_ = seen.random_ ^ hash_of_place(path);
  if (std::ranges::all_of(seen.shards_, is_stamped)) return seen;
  return OldSums::load(path.parent_path() / "bills-seen.txt").map([&](OldSums sums) {
    seen.old_sums_ = std::move(sums);
    return std::move(seen);
  });
}

bool StampsSeen::is_stamped(const Seen& shard) {
  return shard.stamps.size() > shard.stamps.count(kNeverWritten);
}

Result<> StampsSeen::read_file() {
  if (is_absent(path_)) return {};
  const Result<std::string> content = sidelink::read_file(path_);
  if (!content) return fail(content.error());
  const ByteView all = bytes_of(*content);
  const ByteView body = all.first(all.size() - std::min(all.size(), kChecksumBytes));
  const bool current = content->starts_with(kHeading);
  if (!(current || content->starts_with(kHeadingOfFormat1)) ||
      !std::ranges::equal(wire::sha256(body), all.subspan(body.size())))
    return fail("{}: it is damaged", path_.string());
  ByteReader in(body);
  in.get_bytes(kHeading.size());
  random_ = in.get<uint64_t>();
  for (Seen& shard : shards_) {
    for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
      Count& stamp = shard.stamps[in.get<uint32_t>()];
      stamp.count = in.get_varint();
      if (current) get_set(in, stamp.homes);
    }
    get_set(in, shard.statements);
    get_set(in, shard.events);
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
    auto& [stamps, statements, events] = all.shards_[shard];
    const auto& [added, given_up] = changes_[shard];
    // Another command has recorded the loss of the stamps that this one missed.
    const bool outdated = next_giving_up(events) > next_giving_up(shards_[shard].events);
    for (const auto& [name, stamp] : given_up.stamps) stamps.erase(name);
    for (const StreamId statement : given_up.statements) statements.erase(statement);
    for (const auto& [name, stamp] : added.stamps) {
      if (name == kNeverWritten && outdated) continue;
      if (stamp.count > stamps[name].count) stamps[name] = stamp;
    }
    statements.insert(added.statements.begin(), added.statements.end());
    events.insert(added.events.begin(), added.events.end());
    out.put_varint(stamps.size());
    for (const auto& [name, stamp] : stamps) {
      out.put(name);
      out.put_varint(stamp.count);
      put_set(out, stamp.homes);
    }
    put_set(out, statements);
    put_set(out, events);
  }
  out.put_bytes(wire::sha256(bytes));
  return write_file_atomically(path_, std::string(bytes.begin(), bytes.end()));
}

Result<bool> StampsSeen::compare_with_the_file(const Layout& layout, const AskSite& ask, size_t threads) {
  StampsSeen file;
  file.path_ = path_;
  if (Result<> read = file.read_file(); !read) return fail(read.error());
  std::vector<Result<bool>> lost(kShards, false);
  std::ignore = for_each_shard({}, threads, [&](Shard shard) -> Result<> {
    auto& [added, given_up] = changes_[shard];
    const Seen& theirs = file.shards_[shard];
    Seen ours = added;
    ours.events.insert(shards_[shard].events.begin(), shards_[shard].events.end());
    const bool recorded =
        !given_up.stamps.empty() || next_giving_up(theirs.events) != next_giving_up(ours.events);
    if (!is_stamped(added) || recorded || theirs.stamps == shards_[shard].stamps ||
        theirs.events == ours.events)
      return {};
    lost[shard] = read_stamps(layout, shard, ask).map([&](const std::vector<Row>& rows) {
      return !signs_in(theirs, shard, rows).lacking_starts.empty() ||
             !signs_in(ours, shard, rows).lacking_starts.empty();
    });
    if (lost[shard] != false) added = {};
    if (lost[shard] == true) added.stamps[kNeverWritten] = {kStampsStayed};
    return {};
  });
  if (std::ranges::any_of(lost, [](const Result<bool>& each) { return each == true; })) return true;
  const auto unread = std::ranges::find_if(lost, [](const Result<bool>& each) { return !each.has_value(); });
  return unread == lost.end() ? false : *unread;
}

Result<std::vector<Row>> StampsSeen::read_stamps(const Layout& layout, Shard shard, const AskSite& ask,
                                                 std::set<RowKey> keys) const {
  keys.insert(stamp_key(shard, kBeginnings));
  for (const auto& [name, count] : shards_[shard].stamps) keys.insert(stamp_key(shard, name));
  std::vector<Row> rows;
  std::vector<Row> not_written_back;  // a stamp must not reach a home ahead of what it stands for
  return merge_rows(layout, {layout.fingerprint(), shard}, std::vector(keys.begin(), keys.end()), ask,
                    append_to(rows), &not_written_back)
      .map([&] { return std::move(rows); });
}

StampsSeen::Signs StampsSeen::signs_in(const Seen& seen, Shard shard, const std::vector<Row>& stamps) {
  Signs signs;
  for (const auto& [name, stamp] : seen.stamps)
    signs.stamp_missing |= name != kNeverWritten && count_in(stamps, stamp_key(shard, name)) < stamp.count;
  for (const Row& row : stamps) {
    if (!is_beginning(row.key) || seen.events.contains(mark_of(row.key).serial)) continue;
    const ColdStart start(row);
    signs.new_starts.insert(start.id);
    for (const auto& [name, stamp] : seen.stamps) {
      const bool took_it = !start.home || stamp.homes.empty() || stamp.homes.contains(*start.home);
      if (name != kNeverWritten && took_it && start.lacked(name, stamp.count))
        signs.lacking_starts.insert(start.id);
    }
  }
  return signs;
}

bool StampsSeen::shows_a_loss(Shard shard, const std::vector<Row>& stamps) const {
  return shards_[shard].stamps.contains(kNeverWritten) || signs_in(shards_[shard], shard, stamps).any();
}

std::set<Loss> StampsSeen::new_among(Shard shard, const Losses& recorded) const {
  std::set<Loss> losses = recorded.all();
  std::erase_if(losses, [&](const Loss& loss) { return shards_[shard].events.contains(id_of(loss)); });
  return losses;
}

// A statement is sound if it was made before the loss: its closer found all our stamps, and no start that
// followed it. Where only other shards show the loss, any new start may have. If our stamps outlived a loss,
// a closer that came after it found them too, so no closer is believed.
Result<StampsSeen::Look> StampsSeen::with_loss(const Layout& layout, Look look, Day sound_before,
                                               const AskSite& ask) const {
  const Result<Losses> recorded = read_losses(layout, look.shard, ask);
  if (!recorded) return fail(recorded.error());
  look.unnoticed = new_among(look.shard, *recorded).empty();
  look.on_record = recorded->await_a_last_day(layout);
  const Result<std::vector<Row>> stamps = read_stamps(layout, look.shard, ask);
  if (!stamps) return fail(stamps.error());
  const Seen& seen = shards_[look.shard];
  const Signs signs = signs_in(seen, look.shard, *stamps);
  const std::set<uint64_t>& after_loss = signs.any() ? signs.lacking_starts : signs.new_starts;
  const bool stayed =
      seen.stamps.contains(kNeverWritten) && seen.stamps.at(kNeverWritten).count == kStampsStayed;
  Result<std::map<StreamId, FoundStamps>> all_found;
  if (!stayed && (is_stamped(seen) || old_sums_.empty()) && (signs.stamp_missing || !after_loss.empty()))
    all_found = read_found_stamps(layout, look.shard, ask);
  if (!all_found) return fail(all_found.error());
  look.lost = reported_loss(look.shard, SystemEntropy().next(), look.days, [&](const Proposal& statement) {
    if (statement.day < sound_before || seen.statements.contains(statement.id())) return true;
    if (!all_found->contains(statement.id())) return false;
    const FoundStamps& found = all_found->at(statement.id());
    // A close that overlapped our bill need not have found the stamp, if no loss can have come between.
    if (seen.statements.contains(as_begun(statement.id(), seen.events)) && found.is_whole() &&
        unknown_starts(found, seen.events).empty())
      return true;
    const auto was_found = [&](const auto& stamp) {
      return stamp.first == kNeverWritten || found.had(stamp.first, stamp.second.count);
    };
    return std::ranges::all_of(seen.stamps, was_found) &&
           (is_stamped(seen) || !found_a_suspect(found, seen.events)) &&
           std::ranges::all_of(after_loss, [&](uint64_t start) { return found.came_before(start); });
  });
  return look;
}

// The days are read first, so that stamps which are still there vouch for their statements.
Result<StampsSeen::Look> StampsSeen::look(const Layout& layout, Shard shard, const AskSite& ask,
                                          const std::function<void()>& have_days) const {
  std::mutex mutex;  // the homes may be asked at once
  std::set<SiteId> homes;
  Result<ClosedDays> days = read_closed_days(layout, shard, [&](SiteId home, const Question& question) {
    Result<Answer> answer = ask(home, question);
    const std::scoped_lock lock(mutex);
    if (answer && !answer->referral && !question.writes()) homes.insert(home);
    return answer;
  });
  if (!days) return fail(days.error());
  if (have_days) have_days();
  uint64_t sum = machine_;
  for (const SiteId home : homes) sum += mix(raw(home));
  const auto name = static_cast<uint32_t>(mix(sum));
  Look look{shard,
            std::move(*days),
            Losses(),
            {stamp_key(shard, reader_ ? name_for_reader(*reader_, name) : name_for_operator(name))}};

  const Seen& seen = shards_[shard];
  const AskSite ask_and_note = [&](SiteId home, const Question& question) {
    Result<Answer> answer = ask(home, question);
    const std::scoped_lock lock(mutex);
    if (answer && !answer->referral && homes.contains(home) &&
        std::ranges::any_of(question.car_days, is_beginning))
      look.homes[home] = life_of(home, *answer);
    return answer;
  };
  const Result<std::vector<Row>> rows = read_stamps(layout, shard, ask_and_note, {look.next_stamp.key});
  if (!rows) return fail(rows.error());
  // It passes a count that was lost too, or a copy from before that loss would seem to have it.
  const uint32_t next = stamp_name(look.next_stamp.key);
  look.next_stamp.up = 1 + std::max(count_in(*rows, look.next_stamp.key),
                                    seen.stamps.contains(next) ? seen.stamps.at(next).count : 0);

  add_beginnings(look.events, *rows);
  const bool missed = shows_a_loss(shard, *rows);
  if (is_stamped(seen)) return missed ? with_loss(layout, std::move(look), {}, ask) : look;
  const Result<std::optional<Day>> short_day = old_sums_.first_short_day(layout, shard, look.days, ask);
  if (!short_day) return fail(short_day.error());
  if (!missed && !*short_day) return look;
  return with_loss(layout, std::move(look),
                   std::min(short_day->value_or(kLastPlausibleDay), old_sums_.first_running_day()), ask);
}

Result<bool> StampsSeen::is_worth_a_look(const Layout& layout, Shard shard, const AskSite& ask) const {
  if (!is_stamped(shards_[shard]) && !old_sums_.empty()) return true;
  if (shards_[shard].stamps.empty()) return false;
  return read_stamps(layout, shard, ask).map([&](const std::vector<Row>& stamps) {
    return shows_a_loss(shard, stamps);
  });
}

bool StampsSeen::shows_a_loss_elsewhere(const Layout& layout, Shard shard, const AskSite& ask,
                                        size_t threads) const {
  return !for_each_shard({}, threads, [&](Shard other) -> Result<> {
    if (other == shard || is_worth_a_look(layout, other, ask) != true) return {};
    const Result<Look> closer = look(layout, other, ask);
    return closer && closer->unnoticed ? fail("one is enough") : Result<>();
  });
}

void StampsSeen::doubt_every_shard() {
  for (size_t shard = 0; shard < kShards; ++shard) {
    // Unless a look is noted, nothing shows that this shard's stamps went with the others.
    const bool is_new = shards_[shard].stamps.try_emplace(kNeverWritten, Count{1}).second;
    changes_[shard].added.stamps.try_emplace(kNeverWritten,
                                             Count{is_new && is_stamped(shards_[shard]) ? kStampsStayed : 1});
  }
}

// One old disk would bring the stamps back, and only the relays' own record can tell whether that is enough.
Result<> StampsSeen::note(const Layout& layout, const Look& look, const AskSite& ask) {
  if (look.lost.rows().empty()) return stamp(layout, look, ask);
  return read_losses(layout, look.shard, ask).map([&](const Losses& recorded) {
    const Result<std::vector<Row>> stamps = read_stamps(layout, look.shard, ask);
    const bool stayed = is_stamped(shards_[look.shard]) &&
                        !(stamps && signs_in(shards_[look.shard], look.shard, *stamps).stamp_missing);
    const Count mark{stayed ? kStampsStayed : 1};
    Seen& added = changes_[look.shard].added;
    if (added.stamps.contains(kNeverWritten)) added.stamps[kNeverWritten] = mark;
    if (recorded.await_a_last_day(layout)) return;
    // The relays may have made up the loss since the look.
    if (!look.unnoticed && !recorded.made_up(layout).empty()) {
      const Result<Look> again = this->look(layout, look.shard, ask);
      if (again && again->lost.rows().empty()) return;
    }
    added.stamps[kNeverWritten] = mark;
    for (const uint64_t start : look.events) {
      if (!shards_[look.shard].events.contains(start)) added.events.insert(as_suspect(start));
    }
    for (const Proposal& each : look.days.standing({}, kNoDay)) {
      if (!look.doubts(each.day, each.day) && !recorded.touch(layout, look.days, each.day, each.day))
        added.statements.insert(each.id());
    }
  });
}

Result<> StampsSeen::stamp(const Layout& layout, const Look& look, const AskSite& ask) {
  return raise(layout, look, look.lost.rows(), ask);
}

Result<> StampsSeen::stamp_once_named(const Layout& layout, const Look& look, Day last, const AskSite& ask) {
  return read_losses(layout, look.shard, ask).and_then([&](const Losses& recorded) -> Result<> {
    const bool named = recorded.named_as_far_as(layout, last);
    if (const auto spared = first_day_spared(layout, look.days, look.lost, recorded, last); spared && named)
      return fail(
          "this machine doubts {}, and the ledger does not. Only an operator's key can record that, so give "
          "one here, with --identity",
          to_string(*spared));
    if (look.lost.rows().empty() || named) return raise(layout, look, {}, ask);
    return fail(
        "no operator has named {} or a later day for the loss that this machine has seen. If theirs "
        "shows "
        "none, give an operator's key here, with --identity",
        to_string(last));
  });
}

// The homes that were read may make no majority: one takes no write, as on a full disk, or others answered a
// part of the look, or the shard has moved. It then looks again, for a stamp of another name.
Result<> StampsSeen::raise(const Layout& layout, const Look& look, const std::vector<Row>& with,
                           const AskSite& ask, int looks) {
  std::vector<Row> rows = with;
  rows.push_back(look.next_stamp);
  std::mutex mutex;
  std::set<SiteId> failed;
  std::set<SiteId> took_it;
  Result<> written =
      write_rows(layout, look.shard, rows, [&](SiteId home, const Question& question) -> Result<Answer> {
        if (!look.homes.contains(home)) return fail("it was not read");
        Result<Answer> answer = ask(home, question);
        if (answer ? answer->referral.has_value() : answer.error().message == kPassedOver) return answer;
        if (says_moving(answer)) return answer;
        // The look has not seen the start of a home that has restarted since.
        if (answer && life_of(home, *answer) != look.homes.at(home)) answer = fail("it has restarted");
        const std::scoped_lock lock(mutex);
        (answer ? took_it : failed).insert(home);
        return answer;
      });
  if (!written) {
    const AskSite ask_others = [&](SiteId home, const Question& question) {
      return failed.contains(home) ? Result<Answer>(fail("it took no write")) : ask(home, question);
    };
    Result<Look> again = this->look(layout, look.shard, ask_others);
    if (looks == kLooksMax || !again || (look.lost.rows().empty() && !again->lost.rows().empty()))
      return written;
    again->lost = look.lost;
    again->days = look.days;
    return raise(layout, *again, with, ask_others, looks + 1);
  }
  if (!with.empty()) written = mark_closes_meanwhile(layout, look.shard, look.lost, look.days, ask);
  if (!written) return written;
  Aside<Result<ClosedDays>> days_now(layout.asks_at_once,
                                     [&] { return read_closed_days(layout, look.shard, ask); });
  const Result<Losses> losses = read_losses(layout, look.shard, ask);
  if (!losses) return fail(losses.error());
  auto& [added, given_up] = changes_[look.shard];
  added.stamps.erase(kNeverWritten);
  added.stamps[stamp_name(look.next_stamp.key)] = {look.next_stamp.up, took_it};
  added.events = look.events;
  if (!look.lost.rows().empty()) {
    given_up.stamps = shards_[look.shard].stamps;
    given_up.stamps.try_emplace(kNeverWritten);
    added.events.insert(next_giving_up(shards_[look.shard].events));
  }
  // Stamps come and go while the disks of an accepted loss are being copied.
  const std::set<Loss> made_up = losses->made_up(layout);
  for (const Loss& loss : losses->all()) {
    if (!loss.accepted || made_up.contains(loss) || losses->last_day(loss)) added.events.insert(id_of(loss));
  }
  if (!look.lost.rows().empty() || shards_[look.shard].stamps.empty())
    add_beginnings_of_every_home(added.events, layout, look.shard, ask);
  // The record of a loss can be lost in its turn, and must not take its doubt with it.
  for (const Proposal& each : look.days.standing({}, kNoDay))
    (losses->touch(layout, look.days, each.day, each.day) ? given_up : added).statements.insert(each.id());
  if (!look.lost.rows().empty()) return {};
  if (const Result<ClosedDays> days = days_now.get())
    note_closes_under_way(layout, look, *losses, *days, ask);
  return {};
}

// A closer that began before the stamp was raised may not have found it. Its statement is known by its
// ballot, which is there by now. If that cannot be read, the statement is only doubted after a loss.
void StampsSeen::note_closes_under_way(const Layout& layout, const Look& look, const Losses& losses,
                                       const ClosedDays& days, const AskSite& ask) {
  std::set<StreamId> begun;
  for (const auto& [day, state] : days.begun()) {
    if (look.days.closed(day) || losses.touch(layout, days, day, day)) continue;
    if (state.statement != 0) begun.insert(days.statement(day));
    if (!days.closed(day) && layout.homes(look.shard).size() > 1)
      begun.insert(as_begun(statement_id(day, state.highest), shards_[look.shard].events));
  }
  const auto is_sound = [&](const std::vector<Row>& stamps) {
    return count_in(stamps, look.next_stamp.key) >= look.next_stamp.up && !shows_a_loss(look.shard, stamps);
  };
  if (!begun.empty() && read_stamps(layout, look.shard, ask, {look.next_stamp.key}).map(is_sound) == true)
    changes_[look.shard].added.statements.insert(begun.begin(), begun.end());
}

}  // namespace sidelink::ledger
