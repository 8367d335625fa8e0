// What relays say to each other. Past the header, all of it is encrypted.
#pragma once

#include "wire/cellular.h"

namespace sidelink::wire {

struct BackhaulDatagram {
  Kind kind{};
  SiteId from{};
  uint16_t link = 0;     // which of the handshakes from that site, in a sealed datagram
  uint32_t counter = 0;  // likewise
  ByteView header;
  ByteView body;  // with the tag
};
std::optional<BackhaulDatagram> parse_backhaul(ByteView datagram);
Bytes begin_backhaul(const BackhaulDatagram& header);

// What every sealed body begins with. The rest, if there is any, is one of the ledger's messages, or an
// introduction.
struct LinkStatus {
  uint16_t link_heard = 0;  // the receiver's own link, as the sender knows it; 0 for none
  bool answer_wanted = false;
};
inline constexpr size_t kLinkStatusBytes = 3;
LinkStatus get_link_status(ByteReader& in);
void put_link_status(ByteWriter& out, const LinkStatus& status);

// An introduction is this byte, with which no ledger message begins, and then cars' credentials.
inline constexpr uint8_t kIntroductionMark = 0;

}  // namespace sidelink::wire
