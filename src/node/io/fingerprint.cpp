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
  const ByteView head = datagram.first(std::min(size_, kHeadBytes));
  const ByteView tail = datagram.last(std::min(size_, kTailBytes));
  head_.assign(head.begin(), head.end());
  tail_.assign(tail.begin(), tail.end());
}

// An ICMP error quotes a datagram without its headers, so it matches none.
Fingerprint::Match Fingerprint::match(ByteView stamp, const Address& to) const {
  constexpr size_t kHeadEndsBy = 192;
  if (empty() || stamp.size() <= kIpv4HeaderBytes) return Match::kNone;
  const uint8_t* const begins =
      find(head_, stamp.first(std::min(stamp.size(), kHeadEndsBy)).subspan(kIpv4HeaderBytes));
  if (begins == nullptr) return Match::kNone;
  const ByteView headers = stamp.first(begins - stamp.data());
  if (const ByteView body = stamp.subspan(headers.size()); body.size() >= size_)
    return std::ranges::equal(body.first(size_).last(tail_.size()), tail_) ? Match::kSure : Match::kNone;
  const bool goes_there = ByteReader(headers.last(kPortBeforeEnd)).get<uint16_t>() == to.port &&
                          find(ip_of(to), headers) != nullptr;
  return goes_there ? Match::kSure : Match::kBeginning;
}

}  // namespace sidelink::node
