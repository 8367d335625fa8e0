#include "node/io/fingerprint.h"

#include <algorithm>
#include <cstring>

#include "base/tariff.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr size_t kPortBeforeEnd = 6;  // of a UDP header

const uint8_t* find(ByteView part, ByteView whole) {
  return static_cast<const uint8_t*>(memmem(whole.data(), whole.size(), part.data(), part.size()));
}

}  // namespace

Fingerprint::Fingerprint(ByteView datagram) : size_(datagram.size()) {
  std::ranges::copy(datagram.first(std::min<size_t>(size_, kHeadBytes)), head_.begin());
  std::ranges::copy(datagram.last(std::min<size_t>(size_, kTailBytes)), tail_.begin());
}

// An ICMP error quotes a datagram without its headers, so it matches none.
Fingerprint::Match Fingerprint::match(ByteView copy, const Address& to) const {
  constexpr size_t kHeadEndsBy = 192;
  if (size_ == 0 || copy.size() <= kIpv4HeaderBytes) return Match::kNone;
  const ByteView head = ByteView(head_).first(std::min<size_t>(size_, kHeadBytes));
  const ByteView tail = ByteView(tail_).first(std::min<size_t>(size_, kTailBytes));
  const uint8_t* const begins =
      find(head, copy.first(std::min(copy.size(), kHeadEndsBy)).subspan(kIpv4HeaderBytes));
  if (begins == nullptr) return Match::kNone;
  const ByteView headers = copy.first(begins - copy.data());
  if (const ByteView body = copy.subspan(headers.size()); body.size() >= size_)
    return std::ranges::equal(body.first(size_).last(tail.size()), tail) ? Match::kSure : Match::kNone;
  const bool goes_there = ByteReader(headers.last(kPortBeforeEnd)).get<uint16_t>() == to.port &&
                          find(ip_of(to), headers) != nullptr;
  return goes_there ? Match::kSure : Match::kBeginning;
}

}  // namespace sidelink::node
