#include "console/bills.h"

#include <absl/container/flat_hash_map.h>

#include "base/file.h"
#include "base/random.h"
#include "ledger/billing/bill_spool.h"
#include "ledger/billing/sliced_bill.h"
#include "wire/usage.h"

namespace sidelink::console {
namespace {

using ledger::BillLine;

constexpr uint64_t kBlockLines = 1000;
constexpr std::chrono::seconds kSharedFor = 10s;
constexpr std::chrono::seconds kHeldFor = 15min;  // after its last use

// A stream whose sender has not reported is left out, and so is the time for which a view had no stream.
Result<ledger::BillSpool> under_senders(ledger::BillSpool& by_stream) {
  absl::flat_hash_map<StreamId, CarId> senders;
  const auto note = [&](const BillLine& line) {
    if (line.video.stream_bytes > 0 && !wire::is_no_stream(line.stream))
      senders[on_day(line.stream, {})] = line.car;
    return Result<>();
  };
  ledger::BillSpool sums({.stream = false, .site = false, .day = false});
  const auto add = [&](BillLine line) {
    const auto sender = senders.find(on_day(line.stream, {}));
    if (sender == senders.end()) return Result<>();
    line.car = sender->second;
    return sums.add({&line, 1});
  };
  return by_stream.for_each(note).and_then([&] { return by_stream.for_each(add); }).map([&] {
    return std::move(sums);
  });
}

}  // namespace

Result<HeldBill> HeldBill::read(const Sources& sources, ledger::Filter filter,
                                const ledger::Grouping& grouping, bool by_sender) {
  filter.lines_max = kBillLinesMax;
  std::optional<ledger::BillSpool> spool;
  const Result<std::string> warning = sources.read_ledger(filter, [&](const OpenLedger& ledger) {
    spool.emplace(grouping);
    const auto keep = [&](const std::vector<BillLine>& lines) { return spool->add(lines); };
    // Weighing it for slices would take six more round trips.
    if (filter.car && filter.day_last - filter.day_first < kTimelineMax)
      return read_bill(ledger.layout, ledger.filter, grouping, ledger.ask, ledger.threads).and_then(keep);
    return read_bill_in_slices(ledger.layout, ledger.filter, grouping, ledger.ask, keep, ledger.threads);
  });
  if (!warning) return fail(warning.error());
  if (by_sender) {
    Result<ledger::BillSpool> senders = under_senders(spool.value());
    if (!senders) return fail(senders.error());
    spool.emplace(std::move(*senders));
  }
  Result<Descriptor> file = ledger::temporary_file();
  if (!file) return fail(file.error());
  HeldBill bill;
  bill.file_ = std::move(*file);
  bill.warning_ = *warning;
  bill.total_ = spool.value().total();
  Bytes block;
  const auto flush = [&]() -> Result<> {
    if (!write_all(bill.file_.get(), std::string(block.begin(), block.end())))
      return fail("cannot write the bill's temporary file: {}; TMPDIR names its folder", last_error());
    bill.blocks_.push_back(bill.blocks_.back() + std::ssize(std::exchange(block, {})));
    return {};
  };
  const auto keep = [&](const BillLine& line) {
    ByteWriter out(block);
    put_line(out, line);
    return ++bill.size_ % kBlockLines == 0 ? flush() : Result<>();
  };
  return spool->for_each(keep).and_then(flush).map([&] { return std::move(bill); });
}

Result<std::vector<BillLine>> HeldBill::lines(uint64_t first, uint64_t count) const {
  std::vector<BillLine> lines;
  if (first >= size_) return lines;
  const uint64_t end = first + std::min(count, size_ - first);
  const off_t offset = blocks_.at(first / kBlockLines);
  Bytes bytes(blocks_.at((end - 1) / kBlockLines + 1) - offset);
  if (pread(file_.get(), bytes.data(), bytes.size(), offset) != std::ssize(bytes))
    return fail("cannot read the bill's temporary file: {}", last_error());
  ByteReader in(bytes);
  for (uint64_t at = first - first % kBlockLines; at < end; ++at) {
    const BillLine line = ledger::get_line(in);
    if (at >= first) lines.push_back(line);
  }
  return lines;
}

Bills::Bills(const Sources& sources) : sources_(sources), next_id_(SystemEntropy().next()) {}

void Bills::forget_old(WallTime now) {
  std::ranges::stable_sort(held_, {}, &Held::used);
  size_t count = held_.size();
  std::erase_if(held_, [&](const Held& each) {
    const bool goes = each.job.await(0s) && (count > kHeldMax || now - each.used > kHeldFor);
    count -= goes ? 1 : 0;
    return goes;
  });
}

std::optional<Bills::Job> Bills::begin(Job job) {
  const std::scoped_lock lock(mutex_);
  forget_old(job.as_of);
  size_t reading = 0;
  for (const auto& [other, used] : held_) {
    const bool is_read = other.await(0s);
    if (other.question == job.question &&
        (!is_read || std::chrono::abs(job.as_of - other.as_of) < kSharedFor))
      return other;
    reading += !is_read && other.filter.car.has_value() == job.filter.car.has_value() ? 1 : 0;
  }
  if (reading >= (job.filter.car ? kCarsReadingMax : kReadingMax)) return {};
  job.id = next_id_++;
  job.bill = std::async(std::launch::async, HeldBill::read, std::cref(sources_), job.filter, job.grouping,
                        job.by_sender);
  held_.push_back({job, job.as_of});
  return job;
}

std::optional<Bills::Job> Bills::find(uint64_t id, WallTime now) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(held_, id, [](const Held& each) { return each.job.id; });
  if (found == held_.end()) return {};
  found->used = now;
  return found->job;
}

}  // namespace sidelink::console
