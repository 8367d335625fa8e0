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

// The first byte of a sealed body. An unknown one is ignored.
enum class Topic : uint8_t { kPing = 1, kWhereabouts = 2, kForward = 3, kRelease = 4, kLedger = 5 };

struct Ping {
  Stamp sent{};
  uint32_t number = 0;
  uint32_t echo = 0;  // the newest number heard from the other side
};
std::optional<Ping> parse_ping(ByteView body);
void put_ping(ByteWriter& out, const Ping& ping);

// Where one car of one stream is attached. A message holds any number of these.
struct Whereabouts {
  StreamId stream{};
  CarId car{};
  CarId sender{};
  SiteId site{};
  WriterId writer{};
  uint32_t move = 0;
  Duration age{};  // of the binding: it tells a restarted car from its earlier run
  bool reply_wanted = false;
};
inline constexpr size_t kWhereaboutsPerMessage = 32;
Whereabouts get_whereabouts(ByteReader& in);
void put_whereabouts(ByteWriter& out, const Whereabouts& whereabouts);

// A repair, feedback or a notice on its way to the relay of the cars that it is for.
struct Forward {
  Kind kind{};  // as it will go down
  uint8_t hops = 0;
  StreamId stream{};
  CarId from{};     // not sent with a repair, which has no room for it and no need
  Stamp send_by{};  // on the clock of the relay that it goes to
  Receivers cars;
  ByteView payload;
};
std::optional<Forward> parse_forward(ByteView body);
void put_forward(ByteWriter& out, const Forward& forward);

}  // namespace sidelink::wire
