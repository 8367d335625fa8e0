// What cars tell their neighbours so that streams can share one radio channel.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace sidelink::wire {

// A stream's standing on the channel.
enum class Standing : uint8_t {
  kIdle,      // nobody wants it
  kWaiting,   // somebody does, but the channel is full
  kSending,   // it has a place
  kYielding,  // it will give its place up within seconds
};

inline constexpr std::array kStandingNames{"idle", "waiting", "sending", "yielding"};

// How much a viewer needs its view. A stream has the highest wish of its viewers.
enum class Wish : uint8_t {
  kIdle,  // as of a car that stands: it gives way to an urgent one
  kOrdinary,
  kUrgent,  // as at the indicator: it goes first
};

// What a stream needs of the channel. A load is a share of the channel's time, in units of 0.0001 on the
// wire. A stream that cannot narrow its picture has one load for both.
struct Need {
  double load_least = 0;  // of its smallest frames, at the lowest frame rate that it can take
  double load_most = 0;
  Duration period{};      // between its frames, in units of 4 us
  double load_small = 0;  // of its smallest frames with none skipped, if that is more. Sightings lack it

  bool halves() const { return load_small > load_least; }
  double unskipped_load() const { return std::max(load_least, load_small); }
  bool narrows() const { return load_least < load_most; }
};

// Part of an offer, and so signed.
struct Claim {
  Standing standing = Standing::kIdle;
  Duration age{};  // for which it has been waiting, or has had its place; in units of 0.1 s
  Need need;
  uint64_t neighbours = 0;  // the bits of the streams that its car knows to be on the air in its range
  Duration latency{};  // from socket to socket on an idle channel, in units of 0.05 ms; 0 if not measured
  Wish wish = Wish::kOrdinary;
  // The share of the channel's time that other traffic takes around its car, in units of 0.005.
  std::optional<double> foreign_load;
};
constexpr uint64_t bit_of(StreamId stream) { return uint64_t{1} << raw(stream) % 64; }
// A wish takes the top two bits of a byte that has room for them. An ordinary one leaves those clear.
uint8_t with_wish(uint8_t byte, Wish wish);
uint8_t get_without_wish(ByteReader& in, Wish& wish);
void put_claim(ByteWriter& out, const Claim& claim);
Claim get_claim(ByteReader& in);

// Where a video datagram stands in its frame's turn, as its sender reckons it. Each span is one byte, in
// units of 0.15 ms. Nothing authenticates it.
struct TurnMark {
  Duration waited{};   // from when the frame was ready until its turn began
  Duration elapsed{};  // from then until this datagram is off the air
  Duration left{};     // from then until the turn ends
};
void put_turn_mark(ByteWriter& out, const TurnMark& mark);
TurnMark get_turn_mark(ByteReader& in);

// A stream's newest turn, as a receiver heard it. Its sender may not hear that stream, and learns the radios'
// latency from the sighting of its own.
struct Sighting {
  StreamId stream{};
  Need need;
  Duration ago{};  // from when a datagram with that mark arrived, or would have, until the report was sent,
                   // in units of 0.05 ms
  TurnMark mark;
};
inline constexpr size_t kSightingsMax = 6;
void put_sightings(ByteWriter& out, const std::vector<Sighting>& sightings);
std::vector<Sighting> get_sightings(ByteReader& in);

}  // namespace sidelink::wire
