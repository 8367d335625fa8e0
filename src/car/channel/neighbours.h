// The other streams on the channel, as this car has overheard them or its receivers have reported them.
//
// Anyone can forge a video header, so a stream counts only if a signed offer says that it has a place. The
// offer also gives its period and its greatest load, which bound what its headers can claim.
// What the receivers of other streams report is only rumour:
// those turns are avoided, but the streams take no places.
#pragma once

#include <optional>
#include <span>

#include "wire/sharing.h"

namespace sidelink::car {

// One frame's time on the air. Its instants are those at which its sender hands datagrams to its socket, so a
// car that begins at another's end reaches the air just behind it.
struct Turn {
  Instant ready = kLongAgo;
  Instant start = kLongAgo;
  Instant end = kLongAgo;
  Duration length{};  // had nothing else been on the air

  Turn after(Duration span) const { return {ready + span, start + span, start + span + length, length}; }
};

// Cameras are regular, so a turn that was heard of only once is expected again for this long.
inline constexpr Duration kForeseenFor = 5s;

// A stream keeps its place through a break, or a silence, for this long. A sender that dies announces
// nothing, and within a second no car may still call its place taken.
inline constexpr Duration kUnusedMax = 600ms;

struct Neighbour {
  StreamId stream{};
  std::optional<CarId> car;  // none if we have not heard its offer
  wire::Standing standing = wire::Standing::kSending;
  wire::Need need;
  wire::Wish wish = wire::Wish::kOrdinary;
  std::optional<double> foreign_load;
  uint64_t neighbours = 0;
  bool repeated = false;          // its last offer came through one of its viewers
  Instant since = kNever;         // when it began to wait, or got its place
  Turn turn;                      // the newest known
  Instant vouched_at = kLongAgo;  // when we or our receivers last knew of a signed offer; never, for a rumour
  Instant offered_at = kLongAgo;
  Instant overheard_at = kLongAgo;
  Instant reported_at = kLongAgo;
  Instant rumoured_at = kLongAgo;  // when any car that we overhear last heard it
  Instant ended_at = kLongAgo;
  Instant kept_until = kLongAgo;  // its place, after that end
  Duration overheard_every = 1s;  // smoothed: a distant stream is decoded only now and then

  bool has_place() const { return standing >= wire::Standing::kSending; }
  bool keeps_place(Instant now) const;  // as of its last word, which may have announced a short break
  bool is_heard_well() const { return overheard_every < need.period * 3 / 2; }
  bool on_air(Instant now) const;       // it has a place, and has lately shown that it uses it
  bool is_foreseen(Instant now) const;  // its turns are still expected
  bool is_in_touch(Instant now) const;  // it is heard well, so it would hear our offers
  bool waits(Instant now) const { return standing == wire::Standing::kWaiting && is_in_touch(now); }
};

// Whose word is taken for a stream that we do not hear: only a neighbour's signed offer, or any report too.
enum class Hearsay : uint8_t { kSigned, kAny };

class Neighbours {
 public:
  // `signed_at` is when these bytes were first heard.
  void note_offer(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at, Instant arrived);
  // That of a waiting stream, as its viewer repeats it. A stream that is heard needs no such help.
  void note_repeated(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                     Instant arrived);
  // Whether the stream counts.
  bool note_video(StreamId stream, const wire::TurnMark& mark, Instant arrived);
  // Its sender was overheard telling its receivers so. If that was forged, its next packet puts it right.
  void note_ended(StreamId stream, CarId told, Instant arrived);
  // `sent` is when the report would have arrived, had nothing held it up. It is `vouched` if our own receiver
  // made it.
  void note_sighting(const wire::Sighting& sighting, Instant sent, bool vouched);
  // All that a car without a place needs of a report: a stream that we miss for a moment is still there.
  void note_alive(const wire::Sighting& sighting, Instant sent);

  // The watched stream and a few others, if the car overhears any. Each call moves on to the next few.
  std::vector<wire::Sighting> sightings(StreamId watched, Instant now);

  // From one car's socket to its radio, and from another's radio to its socket. A turn is heard that much
  // later.
  Duration latency() const { return latency_; }
  void set_latency(Duration latency) { latency_ = latency; }

  std::span<const Neighbour> all() const { return all_; }
  // For so long that its place is free. None is if we seem to have gone deaf.
  bool is_silent(const Neighbour& neighbour, Instant now) const;
  // The median of our own measure and those in fresh offers, since each radio errs, and all should agree.
  std::optional<double> foreign_load(std::optional<double> own, Instant now) const;
  bool is_deaf(Instant now) const;
  size_t count_on_air(Instant now) const;
  int count_strangers(Instant now) const;  // streams whose video is heard, but no offer of a place
  uint64_t bits_on_air(Instant now) const;
  uint64_t bits_off_air(Instant now) const;  // of streams that others may still name, though they have ended
  // Streams that only our neighbours hear. They are too far away to be decoded, and near enough to collide
  // with.
  int count_beyond(uint64_t own_bits, Hearsay hearsay, Instant now) const;

 private:
  Neighbour* find(StreamId stream);
  Neighbour& add(StreamId stream, Instant now);
  void forget_stranger(StreamId stream);

  std::vector<Neighbour> all_;
  std::vector<std::pair<StreamId, Instant>> strangers_;  // and when each was last heard
  Duration latency_ = 600us;
  size_t next_reported_ = 0;
};

}  // namespace sidelink::car
