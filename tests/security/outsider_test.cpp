// An outsider hears everything and can send anything, but has no key of this fleet. Each test runs one street
// with it and one without, and demands the same frames, repairs and ledger.
#include <gtest/gtest.h>
#include <malloc.h>

#include <set>

#include "car/common/config.h"
#include "support/street.h"

#ifdef __SANITIZE_ADDRESS__
extern "C" size_t __sanitizer_get_current_allocated_bytes();  // NOLINT
#endif

namespace sidelink::test {
namespace {

using wire::Kind;

constexpr Duration kSpan = 4s;
const Address kElsewhere = loopback_address(9);

size_t heap_bytes() {
#ifdef __SANITIZE_ADDRESS__
  return __sanitizer_get_current_allocated_bytes();
#else
  return mallinfo2().uordblks + mallinfo2().hblkhd;
#endif
}

std::vector<Datagram> record(Street& street, Duration span) {
  std::vector<Datagram> heard;
  street.after_delivery = [&](const Datagram& datagram) { heard.push_back(datagram); };
  street.run(span);
  street.after_delivery = [](const Datagram&) {};
  return heard;
}

struct Outsider : testing::Test {
  // Its bytes, and what it causes, as an outsider would send them.
  size_t bytes_answering(Datagram datagram) {
    if (datagram.path != Datagram::Path::kDirect) datagram.from = kElsewhere;
    kinds.insert(datagram.kind());
    size_t bytes = 0;
    for (const Datagram& answer : street.inject(datagram)) bytes += answer.bytes.size();
    return bytes;
  }

  // The first few of each kind get the full treatment, since video would otherwise take all the time.
  bool is_early(const Datagram& datagram) { return seen[datagram.kind()]++ < 2; }

  // Both streets are ticked alike, so that only the outsider's datagrams can make a difference.
  void run_both(Duration span) {
    street.run(span);
    control.run(span);
  }

  void expect_no_effect() {
    const Outcome expected = control.outcome();
    const Outcome actual = street.outcome();
    ASSERT_GT(expected.repairs, 10);
    ASSERT_GE(expected.ledger.size(), 6);
    EXPECT_EQ(actual.frames_wrong, 0);
    EXPECT_EQ(actual.frames, expected.frames);
    EXPECT_EQ(actual.uploads, expected.uploads);
    EXPECT_EQ(actual.repairs, expected.repairs);
    EXPECT_EQ(actual.ledger, expected.ledger);
    for (const Kind kind : {Kind::kOffer, Kind::kJoin, Kind::kWelcome, Kind::kVideo, Kind::kFeedback,
                            Kind::kNotice, Kind::kAttach, Kind::kHeartbeat, Kind::kUpload, Kind::kProbeUp,
                            Kind::kAnswerUp, Kind::kAttached, Kind::kReply, Kind::kRepair, Kind::kProbeDown,
                            Kind::kAnswerDown, Kind::kLink, Kind::kLinked, Kind::kBackhaul})
      EXPECT_TRUE(kinds.contains(kind)) << "never tried kind " << +raw(kind);
  }

  Street street{Plan{.ticks_between_datagrams = true}};
  Street control{Plan{.ticks_between_datagrams = true}};
  SeededEntropy random{7};
  std::set<Kind> kinds;
  std::map<Kind, int> seen;
};

// Each forgery arrives ahead of its original, where it could also use up the original's number.
TEST_F(Outsider, ForgeriesDoNothingAndGetNoAnswer) {
  constexpr size_t kMarkStart = 1 + sizeof(StreamId);
  constexpr size_t kMarkEnd = kMarkStart + 3;
  street.before_delivery = [&](const Datagram& genuine) {
    const size_t size = genuine.bytes.size();
    const size_t tries = is_early(genuine) ? size : 1;
    for (size_t i = 0; i < tries; ++i) {
      // The turn mark comes last, because the forgeries after it would be refused as mere repeats.
      const size_t place = (tries == size ? kMarkEnd + i : random.next()) % size;
      Datagram forged = genuine;
      forged.bytes[place] ^= 1 << random.next() % 8;
      const size_t answer = bytes_answering(forged);
      // No tag covers a turn mark, so with another mark it is still the sender's own packet. It draws
      // whatever its original would have, and then the original must draw nothing.
      const bool only_mark = genuine.kind() == Kind::kVideo && place >= kMarkStart && place < kMarkEnd;
      EXPECT_LT(answer, size);
      EXPECT_EQ(only_mark ? bytes_answering(genuine) : answer, 0)
          << "kind " << +raw(genuine.kind()) << ", byte " << place;
    }
  };
  run_both(kSpan);
  expect_no_effect();
}

TEST_F(Outsider, DatagramsCutShortOrPaddedDoNothingAndGetNoAnswer) {
  street.before_delivery = [&](const Datagram& genuine) {
    const size_t size = genuine.bytes.size();
    const size_t tries = is_early(genuine) ? size + 20 : 1;
    for (size_t i = 0; i < tries; ++i) {
      Datagram changed = genuine;
      changed.bytes.resize(tries > 1 ? i : random.next() % 1500);
      if (changed.bytes.size() == size) continue;
      EXPECT_EQ(bytes_answering(changed), 0)
          << "kind " << +raw(genuine.kind()) << ", size " << changed.bytes.size();
    }
  };
  run_both(kSpan);
  expect_no_effect();
}

// A sender that listens to the channel first keeps its receivers waiting, so they repeat their joins. With
// the welcomes lost, they go on after it has begun.
TEST_F(Outsider, OnlyAJoinsOwnCarCanRepeatIt) {
  street.hears = [](CarId, const Datagram& datagram) { return datagram.kind() != Kind::kWelcome; };
  size_t joins = 0, welcomes = 0;
  street.before_delivery = [&](const Datagram& genuine) {
    welcomes += genuine.kind() == Kind::kWelcome ? 1 : 0;
    if (genuine.kind() != Kind::kJoin) return;
    ++joins;
    for (size_t place = 0; place <= genuine.bytes.size(); ++place) {
      Datagram altered = genuine;
      altered.bytes.resize(std::max(place + 1, genuine.bytes.size()));
      altered.bytes[place] ^= 0x80;
      ASSERT_EQ(bytes_answering(altered), 0) << "byte " << place;
    }
  };
  street.after_delivery = [&](const Datagram& genuine) {
    if (genuine.kind() != Kind::kJoin) return;
    EXPECT_EQ(bytes_answering(genuine), 0);
  };
  street.run(250ms);
  EXPECT_GT(joins, 20);
  EXPECT_GT(welcomes, 10);
}

TEST_F(Outsider, ReplaysDoNothingAndGetNoLargerAnswer) {
  std::vector<Datagram> heard;
  street.after_delivery = [&](const Datagram& genuine) {
    if (genuine.kind() != Kind::kVideo || random.next() % 8 == 0) heard.push_back(genuine);
    EXPECT_LE(bytes_answering(genuine), genuine.bytes.size()) << "kind " << +raw(genuine.kind());
    const Datagram& old = heard[random.next() % heard.size()];
    EXPECT_LE(bytes_answering(old), old.bytes.size()) << "old kind " << +raw(old.kind());
  };
  run_both(kSpan);
  expect_no_effect();
}

// A restart forgets every replay window, and a datagram may also be sent to a party that it was not for.
TEST_F(Outsider, ReplaysAfterRestartsAndAtOtherPartiesDoNothing) {
  const std::vector<Datagram> heard = record(street, 2s);
  control.run(2s);
  for (Street* each : {&street, &control}) {
    each->start_relay(SiteId{0});
    for (const CarId id : {kSender, kFar}) each->start_car(each->car_identities.at(id));
  }
  run_both(1s);
  for (Datagram old : heard) {
    EXPECT_LE(bytes_answering(old), old.bytes.size()) << "kind " << +raw(old.kind());
    if (old.path == Datagram::Path::kToRelay)
      old.to = Street::address_of(SiteId(old.to == Street::address_of(SiteId{0})));
    if (old.path == Datagram::Path::kToCar)
      old.to = Street::address_of(old.to == Street::address_of(kNear) ? kSender : kNear);
    EXPECT_LE(bytes_answering(old), old.bytes.size()) << "misdirected kind " << +raw(old.kind());
  }
  run_both(kSpan);
  expect_no_effect();
}

// On a second visit to a relay, a car's attach is billed in the account that its stream already has there.
TEST_F(Outsider, AReplayedAttachOfASecondVisitIsNotBilledAgainAfterARestart) {
  std::vector<Datagram> heard;
  run_both(1s);
  for (const SiteId site : {SiteId{1}, SiteId{0}}) {
    for (Street* each : {&street, &control}) each->hand_off(kSender, site);
    for (Street* each : {&street, &control}) each->start_relay(site);  // or the sender keeps its session
    heard = record(street, 2s);
    control.run(2s);
  }
  std::erase_if(heard, [](const Datagram& datagram) { return datagram.kind() != Kind::kAttach; });
  ASSERT_FALSE(heard.empty());
  for (Street* each : {&street, &control}) each->start_relay(SiteId{0});
  run_both(4s);  // by when the sender has come back, so that the relay knows it again
  size_t answers = 0;
  for (const Datagram& old : heard) {
    if (const size_t bytes = bytes_answering(old)) answers += bytes + car::Policy{}.overhead_bytes;
  }
  run_both(2s);
  ASSERT_GT(answers, 0);
  auto expected = control.outcome().ledger;
  size_t extra_down = 0;
  for (const auto& [row, bytes] : street.outcome().ledger) {
    EXPECT_EQ(bytes.first, expected[row].first);
    extra_down += bytes.second - expected[row].second;
  }
  EXPECT_LE(extra_down, answers) << "only the new answers, which the relay did send";
}

TEST_F(Outsider, AnOldRecordingShowsNoFrameToACarThatIsWaitingForThatSender) {
  const std::vector<Datagram> heard = record(control, 2s);
  ASSERT_GT(control.frames_shown(kNear), 30);
  SeededEntropy fresh(99);
  car::Car waiting({control.car_identities.at(kNear), std::make_shared<wire::City>(control.city)}, fresh,
                   kStart, Instant{});
  ASSERT_TRUE(waiting.watch(kSender, Instant{}));
  Instant now{};
  for (const Datagram& old : heard) {
    now += 1ms;
    old.path == Datagram::Path::kDirect ? waiting.on_direct(old.bytes, now, now)
                                        : waiting.on_cellular(old.bytes, now, now);
    waiting.tick(now);
  }
  EXPECT_TRUE(waiting.output().frames.empty());
  EXPECT_TRUE(waiting.output().cellular.empty());
}

// The other fleet uses the same car numbers, site numbers and addresses.
TEST_F(Outsider, AnotherFleetsTrafficDoesNothingAndGetsNoAnswer) {
  Street foreign(2);
  foreign.after_delivery = [&](const Datagram& datagram) {
    EXPECT_EQ(bytes_answering(datagram), 0) << "kind " << +raw(datagram.kind());
  };
  for (Duration done{}; done < kSpan; done += 1ms) {
    foreign.run(1ms);
    run_both(1ms);
  }
  expect_no_effect();
}

// Its software believes in our city, so its handshakes are well made and only the signature is wrong.
TEST_F(Outsider, ACarWithAnotherFleetsCredentialCannotWatch) {
  const CarId stranger{4};
  street.start_car(wire::Fleet(random).issue(wire::Role::kCar, raw(stranger), random));
  int joins = 0;
  street.after_delivery = [&](const Datagram& datagram) {
    kinds.insert(datagram.kind());
    if (datagram.kind() == Kind::kJoin && datagram.from == Street::address_of(stranger)) ++joins;
  };
  run_both(kSpan);
  EXPECT_GT(joins, 0);
  expect_no_effect();
}

TEST_F(Outsider, AFloodGrowsNoMemory) {
  std::vector<Datagram> samples;
  for (const Datagram& datagram : record(street, 2s)) {
    if (is_early(datagram)) samples.push_back(datagram);
  }
  const size_t before = heap_bytes();
  for (size_t i = 0; i < 30'000; ++i) {
    Datagram forged = samples[i % samples.size()];
    // New streams, cars, sessions and ephemeral keys: whatever might be given a place in a table.
    const size_t place = 1 + random.next() % std::min<size_t>(forged.bytes.size() - 4, 24);
    for (size_t j = 0; j < 3; ++j) forged.bytes[place + j] ^= 1 + random.next() % 255;
    ASSERT_EQ(bytes_answering(forged), 0);
  }
  EXPECT_LT(heap_bytes(), before + 30'000);  // a byte a datagram
}

}  // namespace
}  // namespace sidelink::test
