// Chooses which requests are worth their bytes, and whether a small frame is worth the budget that it does
// not earn. It grants and spends nothing.
//
// Of the receivers that miss parts of a frame, it picks the set that gains most at the market's price. They
// share the uploads, so a frame too dear for one may be worth it for three; and what is already granted is
// not counted again, so a frame half bought is finished first.
#pragma once

#include "car/common/pricing.h"
#include "car/path/sender_path.h"
#include "car/sending/budget.h"
#include "car/sending/market.h"
#include "car/sending/repair_pace.h"
#include "car/sending/sent_frame.h"

namespace sidelink::car {

class Buyer {
 public:
  // How one receiver is faring.
  struct Link {
    double burst_loss = 0;  // the share of packets that a burst is taking, or 0
    Duration since_shown{};
  };
  using Links = absl::InlinedVector<Link, kReceiversMax>;

  Buyer(Context& context, const Budget& budget, const SenderPath& path, bool can_shrink)
      : context_(context), budget_(budget), path_(path), can_shrink_(can_shrink) {}

  void set_links(Links links) { links_ = std::move(links); }

  // Whether the frames that would be seen, unaided or repaired, are worth the income of that interval.
  bool worth_shrinking(Duration interval, Instant now);

  // The others are refused, each with its reason.
  Asks choose(const SentFrame& frame, const Asks& asks, Instant now);

  // The frame is over. What it would have cost is one more price seen.
  void learn_from(const SentFrame& frame, Instant now);

  // Whether a request for a whole frame like this one would be refused, and so is not worth paying for.
  bool large_refused(const SentFrame& frame, bool shrinking, Instant now) const;

 private:
  struct Deal {
    Asks asks;
    double value = 0;   // in frames
    double chance = 0;  // of being in time, on average
    int64_t bytes = 0;

    double waste() const { return static_cast<double>(bytes) * (1 - chance); }  // expected
  };

  double market_price(Instant now);
  double price(const SentFrame& frame, const Asks& asks, Instant now);
  bool is_paced(Instant now) const { return can_shrink_ && context_.channel.is_crowded(now); }
  double paced_price(const Asks& asks, Instant now) const;
  int64_t room_for(const SentFrame& frame, const Deal& deal, Instant now) const;
  std::optional<Counter> objection(const SentFrame& frame, const Deal& deal, int64_t available) const;
  double draw(const SentFrame& frame) const;
  double leg_bytes() const;  // what one leg of a full packet's repair is billed
  double kept_against_freezes() const;
  double income(Duration span) const { return budget_.income_per_s() * to_seconds(span); }

  Context& context_;
  const Budget& budget_;
  const SenderPath& path_;
  bool can_shrink_;
  Links links_;
  Market market_;
  RepairPace pace_;
  double waste_left_ = 0;  // how many bytes may still be expected to come late
};

}  // namespace sidelink::car
