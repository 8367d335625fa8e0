// A sender's receivers: letting them in, what they last said, and the credit that each holds. It does not
// know about packets or repairs.
//
// A welcome may be lost, so a car takes no place until feedback under its keys proves that it has one, and
// all that are unproved share a little credit.
#pragma once

#include <map>

#include "car/common/context.h"
#include "car/path/sender_path.h"
#include "car/sending/advertiser.h"
#include "car/sending/budget.h"
#include "car/sending/lag.h"
#include "car/sending/packetizer.h"
#include "wire/channel.h"
#include "wire/joining.h"

namespace sidelink::car {

// One receiver, as its sender knows it.
struct Watcher {
  CarId car{};
  wire::Channel channel;
  wire::ClockBound clock;  // from ours to its
  uint64_t join_name = 0;
  Instant last_heard;
  Instant last_direct;
  Instant last_in_range;  // it was heard on the direct link, or said over cellular that it hears us
  Instant welcomed;
  bool proved = false;
  Instant last_notice = kLongAgo;
  bool notice_waits = false;  // for a gap on the direct link
  bool wants_notice = false;  // with its next answer
  wire::Credential credential;
  WriterId writer{};
  size_t header_bytes = 0;   // as it said on joining
  bool key_changed = false;  // since its welcome

  wire::Feedback state;  // the newest, without its requests
  std::optional<wire::Feedback::Decoded> decoded;
  Instant decoded_heard_at = kLongAgo;
  Instant key_wanted_at = kLongAgo;
  Lag lag;

  int64_t credit = 0;  // granted in all
  int64_t spent = 0;
  int64_t returned = 0;
  bool funded = false;  // it has held all that it should for a search
  double renewable =
      0;  // how much more may be lent for requests: a bad link must not drain the others' share
  Instant renewed_at;
  Duration clock_gain{};  // from a shared clock

  // As its deadlines have it.
  wire::Timestamp its_time(Instant ours) const {
    return clock.to_peer(wire::timestamp_of(ours)) + clock_gain;
  }
  bool blind(Instant now) const { return now - last_direct > kBlindAfter; }
  bool deaf() const { return state.burst_loss > kOutageLoss; }  // though we may hear it
  int64_t held() const { return credit - spent - returned; }
  bool lacks_first_credit() const { return !funded; }
};

class Audience {
 public:
  Audience(Context& context, StreamId stream, Budget& budget, const SenderPath& path)
      : context_(context), stream_(stream), budget_(budget), path_(path) {}

  // A genuine join waits for answer_joins(), because a welcome tells of a frame and lends from its earnings.
  // False for a forgery, and for a copy that is no newer than one that was heard.
  bool on_join(const wire::DirectDatagram& join, const Advertiser& advertiser, Instant arrived, Instant now);
  // `welcome` has the stream's codec and its newest frame.
  void answer_joins(const wire::Welcome& welcome, Packetizer& packetizer, Instant now);
  void repeat_welcomes(Instant now);  // with each frame

  // The watcher that sealed it, unless it is forged or a copy. Takes in its news, but not its requests.
  Watcher* open(CarId car, ByteView sealed, const wire::Feedback& feedback, Instant arrived, Instant now);

  // A car whose feedback has just proved its join, but after others had taken the last place.
  Watcher* take_loser();

  void note_probe(Watcher& watcher, const wire::Probe& probe, Instant arrived);

  void note_wish(CarId car, wire::Wish wish);
  wire::Wish wish(Instant now) const;    // the highest, of those that watch or ask to
  bool is_asked_for(Instant now) const;  // by a car that has not withdrawn its join
  bool is_short_of_credit(const Watcher& watcher, Instant now) const;
  void renew_credit(Watcher& watcher, Instant now);
  // Lends it a try or two beyond what it seems to hold, since it cannot report what it has spent.
  bool advance_credit(Watcher& watcher, Instant now);
  void leave(CarId car, Instant now);
  void note_new_key(Instant now);  // drops those that may not have it
  void expire(Instant now);
  const std::vector<wire::Credential>& key_holders() const { return key_holders_; }
  bool has_invalid() const;  // someone who was given the key has since been revoked, or has expired

  bool empty() const { return watchers_.empty() && pending_.empty() && applicants_.empty(); }
  bool has_absentee() const { return !absent_.empty(); }
  std::vector<CarId> recipients(Instant now);  // those that the next frame is for
  Watcher* find(CarId car);
  std::vector<Watcher>& watchers() { return watchers_; }
  const std::vector<Watcher>& watchers() const { return watchers_; }
  // Cars that were welcomed and still have room, but have not been heard since, each by its newest join.
  std::vector<Watcher*> unproved(Instant now);
  std::vector<Watcher*> welcomed(Instant now);  // the unproved, and each watcher's latest run
  Vacancy vacancy(Instant now) const;

 private:
  // What tells the next copy of a join from an altered or recorded one, at the cost of one tag.
  struct Copies {
    Bytes message;
    wire::Key key{};
    wire::Timestamp newest{};

    bool take(ByteView body);
  };
  struct Applicant {
    wire::Responder handshake;
    uint64_t join_name = 0;
    wire::ClockSample clock;
    Instant arrived;
    bool refused_before = false;
    wire::Join said;
    Copies copies;
  };
  struct Answered {
    uint64_t join_name = 0;
    bool refused = false;
  };
  struct Pending {
    Watcher watcher;
    Bytes welcome;
    Copies copies;
    bool lost_race = false;
  };
  // Credit whose holder is gone, but may still spend it.
  struct Debt {
    int64_t bytes = 0;
    Instant lapses;
    bool proved = false;
  };

  Watcher& latest_run(Watcher& seated, Instant now);
  bool has_room_for(CarId car, Instant now) const;
  bool was_out_of_range(CarId car, WriterId run, Instant now);
  void answer(const Applicant& applicant, wire::Welcome welcome, Packetizer& packetizer, Instant now);
  Watcher* admit(CarId car, ByteView sealed, uint32_t counter, Instant now);
  void review_headers();
  void note_key_holder(const wire::Credential& holder);
  int64_t search_credit_max(int64_t seats) const;
  int64_t search_credit(int64_t seats) const;
  int64_t credit_due(const Watcher& watcher, Instant now) const;
  int64_t credit_max(const Watcher& watcher, Instant now) const;
  int64_t seats_taken() const;
  void note_spent(Watcher& watcher, uint64_t spent);
  int64_t left_for_unproved() const;
  void remove(CarId car, Instant now);
  void drop_silent(CarId car, Instant now);
  void remember(const Answered& answered);
  void drop_oldest_pending(Instant now);
  void write_off(const Watcher& watcher, Instant now);
  void take_in(Watcher& watcher, const wire::Feedback& feedback, Instant arrived);

  Context& context_;
  StreamId stream_;
  Budget& budget_;
  const SenderPath& path_;
  std::vector<Watcher> watchers_;
  std::vector<Pending> pending_;
  std::vector<Applicant> applicants_;
  struct Asking {
    Instant at;
    wire::Wish wish{};  // by its last word on the direct link
  };
  std::map<CarId, Asking> asked_;     // when each car last asked to join
  std::map<CarId, WriterId> absent_;  // they were dropped for their silence, and may still want the stream
  std::deque<Answered> answered_;
  std::vector<wire::Credential> key_holders_;
  std::vector<Debt> debts_;
};

}  // namespace sidelink::car
