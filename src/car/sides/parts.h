// The state behind a car's sides. Only they and car.cpp include this.
#pragma once

#include <list>

#include "car/receiving/watch.h"
#include "car/sending/piece_order.h"
#include "car/sending/sender.h"
#include "car/sides/watching.h"
#include "car/usage/depositor.h"
#include "car/usage/frame_counter.h"
#include "car/usage/view_timer.h"
#include "car/usage/wait_counter.h"
#include "wire/veil.h"

namespace sidelink::car {

// In sending.cpp.
struct Outbound {
  Parts& parts;
  std::optional<SourceInfo> source;
  PieceOrder piece_order;
  std::optional<Sender> sender;
  Instant newest_capture = kLongAgo;  // of a frame that the source has given
  uint64_t stream_bytes_counted = 0;
  Instant radio_dead_since = kNever;
  Instant softening_paid_until = kLongAgo;  // as the last stream left its ration
  FrameNumber first_number = 0;             // the source's, of the frame that is 0 on the wire
  bool renumbers = false;                   // the next frame is to be that one

  void count_skipped(const SourceFrame& frame);
  void count_stream_bytes(Instant now);
  void end_stream(Instant now);
  Sender& open_stream();
  void note_picture(Instant capture, Instant now);
  void send_piece(const SourceFrame& piece, uint8_t index, Instant now);
  void send_held_pieces(Instant now, bool at_once = false);
};

// In watching.cpp.
struct Inbound {
  Parts& parts;
  FrameCounter frames;
  WaitCounter waits;
  ViewTimer views;
  std::list<Watch> watches;

  Watch* find_watch(CarId car);
  Receiver* find_receiver(CarId car);
  void note_joined(const Watch& watch, Instant at);
  ViewTimer::Sight sight_of(const Watch& watch, Instant now) const;
  void tick_watch(Watch& watch, Instant now);
  void tick(Instant now);
  void on_offer(ByteView datagram, Instant arrived);
};

// In fleet.cpp.
struct Membership {
  Parts& parts;
  Context& context;
  // This is empty when the credentials in use must be checked again.
  std::optional<size_t> trust_version_enforced;
  Instant dealings_reviewed_at = kLongAgo;
  const Policy own_policy = context.policy();
  wire::Settings settings_given;
  wire::Settings settings;  // in force
  uint32_t slip_changes_followed = 0;
  uint32_t slip_changes_limiting = 0;
  std::vector<wire::FleetKey> slips_checked_under = context.trust.keys();
  std::optional<Position> asked_for_sites_at;

  wire::Settings settings_in_slips() const;
  void follow_limits();
  void follow_settings(Instant now);
  void declare_source();
  void review_slips();
  void enforce_trust(Instant now);
};

// In privacy.cpp.
struct Privacy {
  Context& context;
  std::optional<wire::Veil> veil;
  std::optional<wire::Signature> veil_from;  // that of the credential
  Bytes lifted;
  Instant reviewed_at = kNever;
  Instant guise_held_at = kNever;  // when it was new, or a stream last needed it

  wire::Veil* current_veil();
};

struct Parts {
  Context context;
  UsageLog usage{context};
  Depositor depositor{context, usage};
  RelayLink link{context, usage};
  OfferBoard offers{context};
  OfferBoard repeated_offers{context, true};
  Outbound outbound{*this};
  Inbound inbound{*this, FrameCounter(context, usage), WaitCounter(usage), ViewTimer(usage)};
  Membership membership{*this, context};
  Privacy privacy{context};
  Instant ticked_at;

  Parts(Config config, Entropy& entropy, WallTime wall);

  void leave_streams(Instant now);  // those that it watches it joins anew

  // Whatever the work sends on the direct link waits for its moment on the channel.
  template <typename Work>
  void through_channel(Instant now, Work work) {
    const size_t before = context.output.direct.size();
    work();
    context.channel.pass(context.output.direct, before, now);
    for (const Bytes& datagram : std::span(context.output.direct).subspan(before))
      count_airtime(datagram, now);
  }

  void count_airtime(ByteView datagram, Instant now) { context.air.note_datagram(datagram.size(), now); }

  // In cellular.cpp.
  void review_headers();
  PathStatus worst_path() const;

  // In usage.cpp.
  void note_serving(StreamId stream, const PathStatus& path);
  absl::InlinedVector<StreamId, 1 + kWatchesMax> streams() const;
  void tick_depositor(Instant now);
  void note_peers_runs();
};

}  // namespace sidelink::car
