// Whole queues of streams on one full channel, where each car knows the others only by their offers.
#include <fmt/format.h>

#include <list>

#include "car/sharing.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

struct Entrant {
  Duration begins{};
  StreamId name{};
  double fixed_mbps = 0;  // 0 if it can narrow
  double drift = 0;       // of its clock
};

// Every stream is wanted from its beginning on, and every car is in range of every other.
class FullChannel {
 public:
  FullChannel(double share, const std::vector<Entrant>& entrants, double loss, uint64_t seed)
      : share_(share), loss_(loss), entropy_(seed) {
    for (const Entrant& entrant : entrants) {
      Member& member = members_.emplace_back(entrant, CarId(members_.size() + 1), share);
      member.channel.set_source(entrant.fixed_mbps > 0 ? entrant.fixed_mbps * 1e6 / 8 : kFullRate,
                                entrant.fixed_mbps == 0);
    }
  }

  // Says which stream waited for longer than promised, if one did.
  std::string first_starved(Duration span) {
    for (const Duration until = time_ + span; time_ < until; time_ += kPeriod) {
      for (Member& member : members_) {
        if (time_ >= member.entrant.begins) take_picture(member);
      }
      for (const std::function<void()>& arrival : std::exchange(in_flight_, {})) arrival();
      const int waiting = std::ranges::count_if(members_, &Member::waits);
      for (Member& member : members_) {
        if (!member.waits()) continue;
        Duration& longest = member.entrant.fixed_mbps == 0 ? longest_wait_ : longest_fixed_wait_;
        longest = std::max(longest, time_ - member.since);
        member.rounds = std::max(member.rounds, (waiting + places() - 1) / places());
        if (time_ - member.since > member.rounds * 60s)
          return fmt::format("car {} has waited from {} s to {} s", raw(member.car), member.since / 1s,
                             time_ / 1s);
      }
    }
    return "";
  }

  Duration longest_wait() const { return longest_wait_; }  // of the streams that can narrow
  Duration longest_fixed_wait() const { return longest_fixed_wait_; }

 private:
  struct Member {
    Member(const Entrant& who, CarId id, double share)
        : entrant(who), car(id), channel({.share = share}, 1) {}
    bool waits() const { return channel.standing() == Standing::kWaiting; }
    Instant clock(Duration time) const {
      return Instant{1h} + std::chrono::round<Duration>(time * (1 + entrant.drift));
    }

    Entrant entrant;
    CarId car;
    SharedChannel channel;
    StreamId stream = entrant.name;
    Standing offered = Standing::kIdle;
    Duration offered_at = -1s;
    int copies_left = 0;
    Duration since{};  // it waits
    int rounds = 0;    // the most that the queue has called for since
  };

  // For streams of the largest size that there is.
  int places() const {
    double load = 0;
    for (const Member& member : members_)
      load = std::max(load, member.channel.claim(member.clock(time_)).need.load_least);
    return std::max(1, static_cast<int>(share_ / load));
  }

  void take_picture(Member& member) {
    const Instant now = member.clock(time_);
    const bool had_place = member.channel.has_place();
    const bool waited = member.waits();
    member.channel.note_picture(now, now);
    if (had_place && !member.channel.has_place()) member.stream = StreamId{entropy_.next()};
    member.channel.note_offered(member.stream);
    member.channel.note_wanted(now);
    if (!waited && member.waits()) {
      member.since = time_;
      member.rounds = 0;
    }
    if (member.channel.standing() != member.offered) member.copies_left = 3;
    if (member.copies_left > 0 || time_ - member.offered_at >= 480ms) offer(member);
    if (member.channel.has_place()) send_frame(member);
  }

  void offer(Member& member) {
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_claim(out, member.channel.claim(member.clock(time_)));
    ByteReader in(bytes);
    const wire::Claim claim = wire::get_claim(in);
    member.offered = claim.standing;
    member.offered_at = time_;
    --member.copies_left;
    broadcast(member, [&member, claim](SharedChannel& other, Instant arrived) {
      other.note_offer(member.car, member.stream, claim, arrived, arrived);
    });
  }

  void send_frame(Member& member) {
    std::vector<Bytes> out{video_packet(member.stream)};
    member.channel.pass(out, 0, member.clock(time_));
    broadcast(member, [&](SharedChannel& other, Instant arrived) {
      other.overhear({.kind = wire::Kind::kVideo, .stream = member.stream}, arrived);
    });
  }

  void broadcast(const Member& from, const std::function<void(SharedChannel&, Instant)>& hear) {
    for (Member& other : members_) {
      if (&other != &from && static_cast<double>(entropy_.next() % 100) >= 100 * loss_)
        in_flight_.emplace_back([this, hear, &other] { hear(other.channel, other.clock(time_)); });
    }
  }

  double share_;
  double loss_;
  SeededEntropy entropy_;
  std::list<Member> members_;
  std::vector<std::function<void()>>
      in_flight_;  // cars that act at the same picture do not know of each other
  Duration time_{};
  Duration longest_wait_{};
  Duration longest_fixed_wait_{};
};

// Each is as old as the next, as near as cars can tell, but the first is surely older than the third.
std::vector<Entrant> three_in_a_row(Duration from) {
  return {{from, StreamId{30}}, {from + 95ms, StreamId{20}}, {from + 195ms, StreamId{10}}};
}

TEST(FairQueue, ThreeStreamsThatBeganATenthOfASecondApartYield) {
  std::vector<Entrant> entrants = three_in_a_row(0s);
  for (uint64_t more = 1; more <= 5; ++more) entrants.push_back({more * 2s, StreamId{40 + more}});
  EXPECT_EQ(FullChannel(0.7, entrants, 0, 1).first_starved(2min), "");
}

TEST(FairQueue, ThreeStreamsThatBeganToWaitATenthOfASecondApartGetTheOnePlace) {
  std::vector<Entrant> entrants = three_in_a_row(2s);
  entrants.push_back({0s, StreamId{40}});
  EXPECT_EQ(FullChannel(0.12, entrants, 0, 1).first_starved(5min), "");
}

// Each clock is the faster at which the other stream seems to have begun ever sooner.
TEST(FairQueue, StreamsYieldThoughEachTakesTheOtherForTheOlder) {
  const std::vector<Entrant> entrants{
      {0s, StreamId{20}, 0, -200e-6}, {1s, StreamId{10}, 0, 200e-6}, {60min, StreamId{30}}};
  EXPECT_EQ(FullChannel(0.2, entrants, 0, 1).first_starved(62min), "");
}

// The fixed stream needs the whole channel, so the others must all be off it at once.
TEST(FairQueue, OrdinaryStreamsWaitForUnderAMinuteBesideALargeFixedOne) {
  for (const uint64_t ordinary : {2, 6}) {
    for (const Duration fixed_begins : {0s, 3s, 10s, 20s, 31s, 45s}) {
      for (const Duration last_begins : {1s, 14s, 29s, 44s}) {
        std::vector<Entrant> entrants{{fixed_begins, StreamId{9}, 8}, {last_begins, StreamId{8}}};
        for (uint64_t name = 1; name < ordinary; ++name) entrants.push_back({name * 500ms, StreamId{name}});
        FullChannel channel(0.7, entrants, 0.05, 1);
        SCOPED_TRACE(fmt::format("{} streams, {} s, {} s", ordinary, fixed_begins / 1s, last_begins / 1s));
        EXPECT_EQ(channel.first_starved(150s), "");
        EXPECT_LT(to_seconds(channel.longest_wait()), 60);
      }
    }
  }
}

TEST(FairQueue, ALargeStreamAtTheHeadOfTheQueueIsNotOvertakenBySmallOnes) {
  for (const double mbps : {5, 6, 7, 8}) {
    for (const uint64_t small : {1, 2, 4, 11}) {
      std::vector<Entrant> entrants{{0s, StreamId{100}, mbps}, {2s, StreamId{101}, mbps}};
      for (uint64_t name = 1; name <= small; ++name) entrants.push_back({21s + name * 333ms, StreamId{name}});
      FullChannel channel(0.7, entrants, 0, 1);
      EXPECT_EQ(channel.first_starved(55s), "");
      EXPECT_LT(to_seconds(channel.longest_fixed_wait()), 40) << mbps << " Mbps, " << small;
    }
  }
}

// At heavy loss there is time for a second warning, in case too few streams gave the first.
TEST(FairQueue, ThePlacesThatAreYieldedToALargeStreamAreLeftToIt) {
  for (const double loss : {0.0, 0.1, 0.3}) {
    for (uint64_t seed = 1; seed <= 40; ++seed) {
      SeededEntropy entropy(seed);
      std::vector<Entrant> entrants{{36s + seed * 33ms, StreamId{entropy.next()}, seed % 2 == 0 ? 2.0 : 3.0}};
      for (uint32_t place = 0; place < kPlaces; ++place)
        entrants.push_back({place * 510ms, StreamId{entropy.next()}});
      FullChannel channel(0.7, entrants, loss, seed);
      EXPECT_EQ(channel.first_starved(55s), "");
      EXPECT_LT(to_seconds(channel.longest_fixed_wait()), loss < 0.3 ? 8 : 13)
          << "loss " << loss << ", seed " << seed;
    }
  }
}

TEST(FairQueue, AStreamThatComesWellAfterALargeOneIsOverdueWaitsUnderAMinute) {
  FullChannel channel(0.7, {{0s, StreamId{1}}, {1s, StreamId{2}, 8}, {15s, StreamId{3}}, {17s, StreamId{4}}},
                      0, 1);
  EXPECT_EQ(channel.first_starved(150s), "");
  EXPECT_LT(to_seconds(channel.longest_wait()), 60);
}

// It waits for the tenure of the stream that began last, and then for that of the fixed one.
TEST(KnownBugOfTheQueue, AStreamThatComesJustAfterALargeOneIsOverdueWaitsForOverAMinute) {
  FullChannel channel(0.7, {{0s, StreamId{1}}, {1s, StreamId{2}, 8}, {14s, StreamId{3}}, {17s, StreamId{4}}},
                      0, 1);
  EXPECT_EQ(channel.first_starved(150s), "");
  EXPECT_LT(to_seconds(channel.longest_wait()), 75);
  known_bug([&] { EXPECT_LT(to_seconds(channel.longest_wait()), 60); });
}

TEST(FairQueue, NobodyStarves) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SeededEntropy entropy(seed);
    const auto pick = [&](const auto& choices) { return choices[entropy.next() % choices.size()]; };
    const double share = pick(std::array{0.12, 0.2, 0.3, 0.7, 0.7});
    const Duration spacing = pick(std::array<Duration, 4>{0s, 200ms, 2s, 30s});
    const bool mixed = pick(std::array{false, true});
    const double loss = pick(std::array{0.0, 0.05, 0.3});
    std::vector<Entrant> entrants(2 + entropy.next() % 11);
    Duration begins{};
    for (Entrant& entrant : entrants) {
      entrant.begins = begins += spacing * static_cast<int>(entropy.next() % 100) / 100;
      entrant.name = StreamId{entropy.next()};
      entrant.fixed_mbps = mixed ? pick(std::array{0, 0, 0, 2, 4, 8}) : 0;
      entrant.drift = pick(std::array{-100e-6, 0.0, 100e-6});
    }
    EXPECT_EQ(FullChannel(share, entrants, loss, seed).first_starved(4min), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace sidelink::car
