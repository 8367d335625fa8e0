// The cars in range that offer video, as far as their signatures show.
#pragma once

#include <deque>
#include <map>

#include "car/common/context.h"
#include "wire/joining.h"
#include "wire/record_exchange.h"

namespace sidelink::car {

class OfferBoard {
 public:
  struct Run {
    WriterId writer{};
    uint32_t number = 0;  // of its newest offer
  };
  struct Entry {
    wire::Offer offer;
    Bytes datagram;  // a sender repeats the same bytes for a while, which need no second check
    Instant first_heard;
    Instant last_heard;
    std::vector<Run> earlier_runs;
  };

  // Offers that viewers have `repeated` are on a board of their own, since their cars may be out of range.
  explicit OfferBoard(Context& context, bool repeated = false)
      : context_(context), repeated_(repeated), exchange_(context.id(), context.trust, context.dealings) {}

  // The car that made it, if the offer is genuine and current. Among many cars, not every offer that only
  // brings a new position is checked and taken in, unless its car is one of those `watched`. The car of
  // a stream that is `live` has not restarted, so no other run of it is believed.
  std::optional<CarId> on_offer(ByteView datagram, Instant arrived, std::span<const CarId> watched = {},
                                std::span<const StreamId> live = {});
  void on_records(ByteView datagram, Instant now) { send(exchange_.on_datagram(datagram), now); }
  bool has_asked(StreamId stream, Instant now) const;  // lately, about records, in that stream's name
  // A viewer of a revoked car may have no other way to hear of that.
  void on_viewer(StreamId stream, CarId viewer, Instant now);

  const wire::RecordExchange& exchange() const { return exchange_; }
  const Entry* find(CarId car) const;
  std::optional<CarId> car_of(StreamId stream) const;
  std::vector<HeardOffer> list(Instant now) const;
  void drop_invalid();

 private:
  Duration check_gap(Instant now);
  void note_heard(const Entry& entry);
  void compare_records(const wire::Offer& offer, bool close, Instant now);
  void ask(StreamId stream, CarId peer, bool close, Instant now);
  void send(const std::optional<Bytes>& datagram, Instant now);

  Context& context_;
  bool repeated_;
  wire::RecordExchange exchange_;
  std::map<CarId, Entry> entries_;
  std::deque<StreamId> revoked_streams_;  // the last few that were offered
  std::map<StreamId, Instant> asked_at_;
  Duration check_gap_{};
  Instant counted_at_ = kLongAgo;
};

}  // namespace sidelink::car
