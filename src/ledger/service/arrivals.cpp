#include "ledger/service/arrivals.h"

#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kKeptFor = 30s;
constexpr uint64_t kBytesMax = 2 * kDayFileBytesMax;

}  // namespace

// Two senders of one file send the same bytes, so their pieces may be mixed. The store checks the whole.
Result<bool> Arrivals::join(Question& question, Instant now) {
  const auto [offset, size] = question.extent;
  const Bytes& piece = *question.content;
  if (offset == 0 && piece.size() >= size) return true;
  const std::pair name(question.shard, question.filter.closed.front());
  const std::scoped_lock lock(mutex_);
  std::erase_if(begun_, [&](const auto& each) { return now - each.second.last > kKeptFor; });
  uint64_t promised = size;
  for (const auto& [its, other] : begun_) promised += its == name ? 0 : other.size;
  if (promised > kBytesMax) return fail("too many files are on their way to it");
  Begun& begun = begun_[name];
  if (offset > begun.bytes.size() || offset + piece.size() > size)
    return fail("it lacks the file's earlier pieces");
  begun.size = size;
  begun.last = now;
  begun.bytes.resize(std::max<uint64_t>(begun.bytes.size(), offset + piece.size()));
  std::ranges::copy(piece, begun.bytes.begin() + static_cast<ptrdiff_t>(offset));
  if (offset + piece.size() < size) return false;
  question.content = std::make_shared<const Bytes>(std::move(begun.bytes));
  begun_.erase(name);
  return true;
}

}  // namespace sidelink::ledger
