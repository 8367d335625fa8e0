#include "relay/cache.h"

#include "base/frame.h"
#include "base/prefetch.h"

namespace sidelink::relay {
namespace {

// The most memory that one entry takes in a table.
constexpr size_t kEntryBytes = 200;

// The block was last touched a generation ago, and all that follows a write to it would wait for main memory.
void warm_next(const Bytes& block) {
  prefetch(block.data() + block.size(), std::min(block.capacity() - block.size(), wire::kDatagramBytesMax));
}

}  // namespace

size_t Cache::Generation::bytes() const {
  return packets.size() + (places.size() + waiting.size()) * kEntryBytes;
}

bool Cache::has_room() {
  if (young_.bytes() < context_.config.cache_bytes_max / 2) return true;
  context_.counters.add(Counter::kCacheFull);
  return false;
}

Cache::Claims Cache::put(const Key& key, ByteView packet) {
  if (has_room() &&
      young_.places.try_emplace(key, Generation::Place{young_.packets.size(), packet.size()}).second) {
    ByteWriter(young_.packets).put_bytes(packet);
    warm_next(young_.packets);
  }

  Claims claims;
  for (Generation* generation : {&old_, &young_}) {
    if (generation->waiting.empty()) continue;
    if (const auto found = generation->waiting.extract(key))
      claims.insert(claims.end(), found.mapped().begin(), found.mapped().end());
  }
  context_.counters.add(Counter::kCacheHits, claims.size());
  return claims;
}

std::optional<ByteView> Cache::claim(const Key& key, const Claim& claim) {
  for (const Generation* generation : {&young_, &old_}) {
    const auto found = generation->places.find(key);
    if (found == generation->places.end()) continue;
    context_.counters.add(Counter::kCacheHits);
    return ByteView(generation->packets).subspan(found->second.offset, found->second.size);
  }
  if (!has_room()) return {};
  Claims& claims = young_.waiting[key];
  if (claims.size() < kReceiversMax) claims.push_back(claim);
  return {};
}

// A packet is uploaded after its capture, so one deadline later it is of no use to anyone.
void Cache::expire(Instant now) {
  if (now - young_since_ <= kFrameDeadline) return;
  young_since_ = now;
  for (const auto& [key, claims] : old_.waiting) context_.counters.add(Counter::kCacheMisses, claims.size());
  old_.waiting.clear();
  old_.packets.clear();
  old_.places.clear();
  old_.places.reserve(young_.places.size());
  std::swap(young_, old_);
}

}  // namespace sidelink::relay
