#include "fleet/month_totals.h"

#include <set>

#include "ledger/query/read.h"

namespace sidelink::fleet {
namespace {

using ledger::kShards;
using ledger::Shard;
using ledger::ShardSet;

constexpr uint8_t kVerb = 128;  // which no request to a depot has
enum class Told : uint8_t { kTotals, kSumming, kRefused };

constexpr Duration kVouchingLasts = 3s;
constexpr size_t kMonthsMax = 4;
constexpr size_t kAnswerBytesEnough = 512 << 10;
constexpr const char* kMalformed = "the message is damaged, or from another release";

Bytes encode(const relay::CarTotals& totals) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_varint(totals.size());
  for (uint32_t last = 0; const auto& [car, spent] : totals) {
    out.put_varint(raw(car) - std::exchange(last, raw(car)));
    out.put_varint(spent);
  }
  return bytes;
}

// A home may speak only of its shard's cars.
relay::CarTotals get_totals(ByteReader& in, Shard shard) {
  relay::CarTotals totals;
  uint32_t car = 0;
  for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    car += static_cast<uint32_t>(in.get_varint());
    totals.emplace_back(CarId{car}, wire::get_amount(in));
    if (ledger::shard_of(CarId{car}) != shard) in.reject();
  }
  return totals;
}

using ByShard = std::map<Shard, relay::CarTotals>;

// Gives those that the site vouches for, or nothing if it does not answer.
std::optional<ByShard> ask_site(const DepotCall& call, std::set<Shard> shards,
                                const TotalsQuestion& question) {
  ByShard found;
  while (!shards.empty()) {
    Bytes request{kVerb};
    ByteWriter out(request);
    out.put(question.month);
    out.put_varint(question.age_max() / 1ms);
    for (const Shard shard : shards) out.put_varint(shard);
    const Result<std::string> reply = call({request.begin(), request.end()});
    if (!reply) return {};
    ByteReader in(bytes_of(*reply));
    std::set<Shard> summing;
    for (const Shard shard : shards) {
      const auto told = in.get<Told>();
      if (told == Told::kTotals) found[shard] = get_totals(in, shard);
      if (told == Told::kSumming) summing.insert(shard);
    }
    shards = std::move(summing);
    if (!in.finished() || (!shards.empty() && !question.wait())) return {};
  }
  return found;
}

// All relays ask the same home first, so that only one sums each shard. Once the homes are used up, any site
// may have become one.
std::vector<SiteId> whom_to_ask(const ledger::Layout& layout, Shard shard, size_t attempt) {
  const std::span<const SiteId> homes = layout.homes(shard);
  if (attempt < homes.size()) return {homes[(shard + attempt) % homes.size()]};
  return attempt == homes.size() ? layout.sites() : std::vector<SiteId>();
}

}  // namespace

Result<relay::CarTotals> sum_month(const ledger::RowSource& store, Shard shard, wire::Month month) {
  const ledger::Layout& lone = ledger::lone_layout();
  const ledger::Question question{
      .layout = lone.fingerprint(),
      .shard = shard,
      .filter = {.day_first = first_day(month), .day_last = first_day(after(month)) - std::chrono::days{1}},
      .grouping = {.stream = false, .site = false, .day = false}};
  return read_shard_bill(lone, question, ledger::ignoring_undecided(ledger::ask_store(store)))
      .map([](const std::vector<ledger::BillLine>& lines) {
        relay::CarTotals totals;
        for (const ledger::BillLine& line : lines) totals.emplace_back(line.car, line.billed.total());
        return totals;
      });
}

bool asks_for_totals(std::string_view request) {
  return ByteReader(bytes_of(request)).get<uint8_t>() == kVerb;
}

void TotalsDesk::vouch_for(const ShardSet& shards, Instant now) {
  const std::scoped_lock lock(mutex_);
  vouched_ = shards;
  vouched_at_ = now;
  std::erase_if(sums_, [&](const auto& each) { return !shards[each.first]; });
}

Result<std::string> TotalsDesk::answer(std::string_view request, Instant now) {
  ByteReader in(bytes_of(request).subspan(1));
  const auto month = in.get<wire::Month>();
  const Duration age_max = static_cast<int64_t>(std::min<uint64_t>(in.get_varint(), UINT32_MAX)) * 1ms;
  if (!in.ok() || in.remaining() > 2 * kShards) return fail("{}", kMalformed);
  Bytes reply;
  ByteWriter out(reply);
  const std::scoped_lock lock(mutex_);
  while (in.remaining() > 0) {
    const uint64_t number = in.get_varint();
    if (!in.ok() || number >= kShards) return fail("{}", kMalformed);
    const auto shard = static_cast<Shard>(number);
    static const Sum kNone;
    const Sum& sum = sums_[shard].contains(month) ? sums_[shard].at(month) : kNone;
    const bool fresh = sum.began != kLongAgo && now - sum.began <= age_max;
    if (!vouched_[shard] || now - vouched_at_ > kVouchingLasts || (fresh && !sum.encoded)) {
      out.put(Told::kRefused);
    } else if (fresh && reply.size() < kAnswerBytesEnough) {
      out.put(Told::kTotals);
      out.put_bytes(*sum.encoded);
    } else {
      out.put(Told::kSumming);
      const Job job{shard, month};
      if (!fresh && jobs_.size() < kMonthsMax * kShards && std::ranges::count(jobs_, job) == 0)
        jobs_.push_back(job);
    }
  }
  changed_.notify_all();
  return std::string(reply.begin(), reply.end());
}

std::optional<TotalsDesk::Job> TotalsDesk::await_job(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [&] { return !jobs_.empty(); });
  return stop.stop_requested() ? std::nullopt : std::optional(jobs_.front());
}

void TotalsDesk::note_summed(const Job& job, Instant began, const Result<relay::CarTotals>& totals) {
  Sum sum{began, totals ? std::optional(encode(*totals)) : std::nullopt};
  const std::scoped_lock lock(mutex_);
  auto& months = sums_[job.shard];
  months[job.month] = std::move(sum);
  if (months.size() > kMonthsMax)
    months.erase(std::ranges::min_element(months, {}, [](const auto& each) { return each.second.began; }));
  jobs_.pop_front();
}

Result<relay::CarTotals> gather_totals(const ledger::Layout& layout, const TotalsQuestion& question) {
  ByShard found;
  std::set<SiteId> silent;
  for (size_t attempt = 0; found.size() < kShards; ++attempt) {
    std::map<SiteId, std::set<Shard>> wanted;
    for (size_t number = 0; number < kShards; ++number) {
      const auto shard = static_cast<Shard>(number);
      if (found.contains(shard)) continue;
      const std::vector<SiteId> sites = whom_to_ask(layout, shard, attempt);
      if (sites.empty())
        return fail("{} shards have no home in reach that has caught up and reaches a majority",
                    kShards - found.size());
      for (const SiteId site : sites) {
        if (!silent.contains(site)) wanted[site].insert(shard);
      }
    }
    std::map<SiteId, std::future<std::optional<ByShard>>> answers;
    for (const auto& [site, shards] : wanted)
      answers[site] =
          std::async(ledger::kAsideIfPossible, ask_site, question.call(site), shards, std::cref(question));
    for (auto& [site, answer] : answers) {
      if (std::optional<ByShard> told = answer.get())
        found.merge(*told);
      else
        silent.insert(site);
    }
  }
  relay::CarTotals all;
  for (const auto& [shard, totals] : found) all.insert(all.end(), totals.begin(), totals.end());
  std::ranges::sort(all);
  return all;
}

}  // namespace sidelink::fleet
